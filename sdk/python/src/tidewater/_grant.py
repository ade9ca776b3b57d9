"""Grants let an Ed25519 key trade for an Ethereum key. The Go package `grant` specifies and verifies them."""

from typing import Any, Protocol

from ._bytes import tag
from ._errors import malformed
from ._genesis import Genesis

_WALLET = b"\1"


class Wallet(Protocol):
    """An Ethereum key, such as eth-account's `Account.from_key(secret)`."""

    @property
    def address(self) -> str: ...

    def sign_typed_data(self, domain_data: dict[str, Any], message_types: dict[str, Any], message_data: dict[str, Any], /) -> Any:
        """Signs by EIP-712. The result's `signature` is r, s and v."""


def sign_grant(genesis: Genesis, wallet: Wallet, *, venue: str, key: bytes, expiry_ms: int) -> bytes:
    """Returns the payload that lets a public key trade at a venue. That key must send it, before its orders."""
    if not isinstance(expiry_ms, int) or not 10**12 <= expiry_ms < 2**47:  # the lower bound catches seconds, and lengths of time
        raise malformed("a grant's expiry is a whole time in Unix milliseconds, such as time.time_ns() // 10**6 + 60_000")
    return _sign(genesis, wallet, venue, key, expiry_ms)


def sign_revocation(genesis: Genesis, wallet: Wallet, *, venue: str, key: bytes) -> bytes:
    """Returns the payload that ends a key's grants for good. Any key may send it."""
    return _sign(genesis, wallet, venue, key, 0)


def _sign(genesis: Genesis, wallet: Wallet, venue: str, key: bytes, expiry_ms: int) -> bytes:
    if not isinstance(key, bytes) or len(key) != 32:
        raise malformed("a grant's key is a public key of 32 bytes, such as Key.public")
    if not isinstance(venue, str):
        raise malformed("a grant needs the name of its venue")
    fields = [("venue", "string", venue), ("key", "bytes32", key), *([("expiryMs", "uint64", expiry_ms)] if expiry_ms else [])]
    signed = wallet.sign_typed_data(
        {"name": "Tidewater", "version": "1", "salt": genesis.network},
        {"Grant" if expiry_ms else "Revocation": [{"name": name, "type": kind} for name, kind, _ in fields]},
        {name: value for name, _, value in fields},
    )
    signature = bytes(signed.signature)
    if len(signature) != 65 or signature[64] not in (0, 1, 27, 28):
        raise malformed("the wallet gave no plain signature of 65 bytes")
    v = 27 + signature[64] % 27  # some wallets count from 0
    return tag("grant") + key + expiry_ms.to_bytes(8) + _WALLET + bytes.fromhex(wallet.address[2:]) + signature[:64] + bytes([v])
