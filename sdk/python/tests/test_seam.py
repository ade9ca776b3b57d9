"""What retired keys cannot do to a client that knows the handover. Nothing is connected."""

import asyncio
import json
from contextlib import aclosing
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

    async def get(path: str, **_: float) -> Value:
        return Value({"receipt": given[int(path.rsplit("/", 1)[1])]}, "the answer")

    return Mock(doors=Mock(get=get))


async def believes(receipt: Any, given: list[Any]) -> bool:
    genesis = Genesis(json.dumps(VECTORS["genesis"]))
    try:
        await Seams(genesis).anchor(giving(given), verify_receipt(genesis, json.dumps(receipt)).certificate)
    except TidewaterError:
        return False
    return True


async def first_page(get: Any) -> Page:
    """Follows a retired epoch at one relay, whose HTTP answers `get` gives."""
    genesis = Genesis(json.dumps(VECTORS["genesis"]))
    certificate, connection = verify_receipt(genesis, json.dumps(VECTORS["receipts"][0])).certificate, AsyncMock()
    connection.next.return_value = Proof(Kind.PAGE, b"", certificate)
    link = Mock(doors=Mock(get=get, connect=AsyncMock(return_value=connection)))
    nodes = Mock(genesis=genesis, links=[link], faulty=0, seams=Seams(genesis), ranked=lambda: [link])
    nodes.verified = AsyncMock(return_value=Page([], 1, certificate))
    with patch("tidewater._feed.Dues", return_value=Mock(owed=lambda _: (0, 0))):
        async with asyncio.timeout(60), aclosing(Feed(nodes, 0, settled=False, check_signatures=True).pages()) as pages:
            return await anext(pages)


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

    async def test_a_reader_on_a_slow_line_waits_longer_for_the_path(self) -> None:
        async def get(path: str, limit_s: float = 5) -> Value:
            if limit_s < 7:
                await asyncio.sleep(limit_s + 0.01)
                raise TidewaterError("unreachable", "no answer in time")
            return Value({"receipt": VECTORS["receipts"][int(path.rsplit("/", 1)[1])]}, "the answer")

        self.assertEqual((await first_page(get)).next, 1)

    async def test_a_gap_on_the_path_ends_a_reader_and_is_named(self) -> None:
        with self.assertRaises(TidewaterError) as ended:
            await first_page(AsyncMock(side_effect=TidewaterError("pruned", "a gap")))
        self.assertEqual(ended.exception.code, "pruned")
        self.assertIn("no path", str(ended.exception.__cause__))
