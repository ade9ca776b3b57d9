"""Grants have the bytes of the shared vectors, which ethers signed."""

import json
from typing import Any
from unittest import TestCase
from unittest.mock import Mock

from eth_account import Account

from tidewater import TidewaterError, sign_grant, sign_revocation

from .support import ROOT

VECTORS = json.loads((ROOT / "grant/testdata/grants.json").read_text(encoding="utf-8"))
GRANT, REVOCATION = VECTORS["valid"][:2]
GENESIS, WALLET = Mock(network=bytes.fromhex(VECTORS["venue"]["network"])), Account.from_key(GRANT["secret"])
TERMS = {"venue": VECTORS["venue"]["name"], "key": bytes.fromhex(GRANT["key"])}


class Grants(TestCase):
    def test_a_wallet_signs_the_bytes_that_ethers_does(self) -> None:
        self.assertEqual(sign_grant(GENESIS, WALLET, expiry_ms=GRANT["expiry_ms"], **TERMS).hex(), GRANT["payload"])
        self.assertEqual(sign_revocation(GENESIS, WALLET, **TERMS).hex(), REVOCATION["payload"])

    def test_bad_terms_are_named(self) -> None:
        slips: list[tuple[str, Any]] = [("expiry_ms", 0), ("expiry_ms", 1_800_000_000), ("expiry_ms", 1.8e12), ("key", GRANT["key"]), ("venue", None)]
        for name, value in slips:
            with self.subTest(name), self.assertRaisesRegex(TidewaterError, name.removesuffix("_ms")):
                sign_grant(GENESIS, WALLET, **TERMS | {"expiry_ms": GRANT["expiry_ms"], name: value})
