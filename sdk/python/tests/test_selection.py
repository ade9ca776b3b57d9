"""The vectors of selections that Go makes."""

import json
from typing import Any
from unittest import TestCase

from tidewater import Genesis, Selection, TidewaterError
from tidewater._selection import Selector, open_selection

from .support import shared

VECTORS = shared("testdata/selections.json")
GENESIS = Genesis(json.dumps(VECTORS["genesis"]))


def opened(vector: dict[str, Any], answer: bytes, genesis: Genesis = GENESIS) -> Selection:
    account = bytes.fromhex(vector["account"]) if "account" in vector else None
    return open_selection(genesis, answer, Selector(account, vector.get("topic")), vector["from"])


def plain(selection: Selection) -> dict[str, Any]:
    calls = [
        {
            "entry": {**entry._asdict(), "time": str(entry.time), "id": entry.id.hex(), "ref": entry.ref.hex()},
            "account": call.account.hex(),
            "nonce": str(call.nonce),
            "payload": call.payload.hex(),
        }
        for entry, call in selection.calls
    ]
    return {"calls": calls, "next": selection.next, "time": str(selection.time)}


class Selections(TestCase):
    def test_they_verify_as_labelled(self) -> None:
        for vector in VECTORS["cases"]:
            with self.subTest(vector["name"]):
                answer = bytes.fromhex(vector["answer"])
                if "proves" in vector:
                    self.assertEqual(plain(opened(vector, answer)), vector["proves"])
                else:
                    self.assertRaisesRegex(TidewaterError, "^behind" if vector["name"] == "a retired key" else "^bad_proof", opened, vector, answer)

    def test_a_reader_without_the_handover_asks_for_it(self) -> None:
        vector, first = VECTORS["cases"][0], Genesis(json.dumps({**VECTORS["genesis"], "handovers": []}))
        self.assertRaisesRegex(TidewaterError, "^unknown_committee", opened, vector, bytes.fromhex(vector["answer"]), first)

    def test_any_changed_byte_or_cut_is_refused_with_a_code(self) -> None:
        vector = next(vector for vector in VECTORS["cases"] if vector["name"] == "only the first call")
        answer = bytes.fromhex(vector["answer"])
        for at, byte in enumerate(answer):
            self.assertRaises(TidewaterError, opened, vector, answer[:at] + bytes([byte ^ 1 << at % 8]) + answer[at + 1 :])
            self.assertRaises(TidewaterError, opened, vector, answer[:at])

    def test_a_selector_is_one_account_or_one_topic(self) -> None:
        for account, topic in (None, None), (bytes(32), 1), (bytes(31), None), (None, 65536), (None, -1), (None, True):
            self.assertRaisesRegex(TidewaterError, "^malformed", Selector, account, topic)
