"""What retired keys cannot do to a client that knows the handover. Nothing is connected."""

import json
from typing import Any
from unittest import IsolatedAsyncioTestCase
from unittest.mock import AsyncMock, Mock, patch

from tidewater import Genesis, TidewaterError, verify_receipt
from tidewater._feed import Feed
from tidewater._frames import Kind, Proof
from tidewater._json import Value
from tidewater._nodes import Nodes
from tidewater._page import Page
from tidewater._seam import Seams

from .support import shared

VECTORS = shared("testdata/prefixes.json")


def giving(given: list[Any]) -> Mock:
    """Returns the link to a node that has these receipts."""

    async def get(path: str) -> Value:
        return Value({"receipt": given[int(path.rsplit("/", 1)[1])]}, "the answer")

    return Mock(doors=Mock(get=get))


async def believes(receipt: Any, given: list[Any]) -> bool:
    genesis = Genesis(json.dumps(VECTORS["genesis"]))
    try:
        await Seams(genesis).anchor(giving(given), verify_receipt(genesis, json.dumps(receipt)).certificate)
    except TidewaterError:
        return False
    return True


class SeamTest(IsolatedAsyncioTestCase):
    async def test_only_a_true_tree_leads_to_the_seam(self) -> None:
        receipts, forgeries = VECTORS["receipts"], VECTORS["forged"]
        for true, forged in zip(receipts, forgeries, strict=True):
            verdicts = [await believes(true, receipts), await believes(forged, receipts), await believes(forged, forgeries)]
            self.assertEqual(verdicts, [True, False, False], true["entry"])

    async def test_a_reader_moves_past_no_forged_page(self) -> None:
        genesis = Genesis(json.dumps(VECTORS["genesis"]))
        forged = verify_receipt(genesis, json.dumps(VECTORS["forged"][0])).certificate
        feed, connection = Feed(Nodes(genesis, Mock(), []), 0, settled=False, check_signatures=True), AsyncMock()
        connection.next.return_value = Proof(Kind.PAGE, b"", forged)
        with patch("tidewater._feed.open_page", return_value=Page([], 1, forged)), self.assertRaisesRegex(TidewaterError, "retired keys signed it,"):
            await feed._next_page(giving(VECTORS["receipts"]), connection)
        self.assertEqual(feed._cursor, 0)
