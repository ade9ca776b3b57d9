"""Makes bundles, which docs/wire-format.md specifies."""

from collections.abc import Sequence
from dataclasses import dataclass
from random import getrandbits
from struct import Struct
from time import time_ns

from ._bytes import digest, tag
from ._errors import TidewaterError, malformed
from ._genesis import Genesis
from ._keys import Key
from ._tree import root_of

MAX_CALLS, MAX_BYTES = 1024, 256 << 10
FORMAT_BIT = 1 << 47
HEADER = Struct(">BB8s6sHHI32s32s")
CALL = Struct(">HQI")
ACCOUNT_BYTES = 32 + 64
NO_ID = bytes(32)
_TAG_CALL = tag("call")


@dataclass(slots=True)
class Call:
    """One transaction for a `Stream`. The nonce only tells otherwise equal calls apart, and by default rises with each call."""

    key: Key
    payload: bytes | str
    nonce: int | None = None


Checked = tuple[Key, int, bytes]

_last_nonce = 0


def _next_nonce() -> int:
    """Returns a rising nonce: the time in milliseconds, then random bits that keep two processes with one account
    apart."""
    global _last_nonce
    least = time_ns() // 1_000_000 << 22
    _last_nonce = least + getrandbits(22) if _last_nonce < least else _last_nonce + 1
    return _last_nonce


def check_call(genesis: Genesis, call: Call) -> Checked:
    if not isinstance(call, Call) or not isinstance(call.key, Key) or not isinstance(call.payload, bytes | str):
        raise malformed("each call must be a Call, with a Key and a payload of bytes or text")
    payload = call.payload.encode() if isinstance(call.payload, str) else call.payload
    nonce = _next_nonce() if call.nonce is None else call.nonce
    if not isinstance(nonce, int) or not 0 <= nonce < 2**64:
        raise malformed("a nonce must be a whole number from 0 to 2^64 - 1")
    check_payload(genesis, len(payload))
    return call.key, nonce, payload


def check_payload(genesis: Genesis, length: int) -> None:
    if length > genesis.max_payload:
        raise TidewaterError("too_large", f"a payload has {length} bytes, and this network takes {genesis.max_payload}")


def fits(calls: int, size: int) -> bool:
    """Reports whether a bundle can hold this many calls, taking `size` bytes after its header."""
    return calls <= MAX_CALLS and HEADER.size + size <= MAX_BYTES


def too_large() -> TidewaterError:
    return TidewaterError("too_large", f"a bundle has at most {MAX_CALLS} calls and {MAX_BYTES} bytes")


def check_id(id: bytes) -> bytes:
    if not isinstance(id, bytes) or len(id) != 32:
        raise malformed("an ID must be 32 bytes, which bytes.fromhex makes of its hex")
    return id


def expiry_of(id: bytes) -> int:
    """Returns the expiry of an ID of either format, in Unix milliseconds."""
    return int.from_bytes(id[:6]) % FORMAT_BIT


def bundle_id(expiry: int, header: bytes) -> bytes:
    return (expiry | FORMAT_BIT).to_bytes(6) + digest(tag("id2"), header)[:26]


def call_id(bundle: bytes, index: int) -> bytes:
    return bundle[:6] + digest(_TAG_CALL, bundle, index.to_bytes(2))[:26] if index else bundle


def call_leaf(account: bytes, nonce: int, payload: bytes) -> bytes:
    return digest(b"\2", account, nonce.to_bytes(8), payload)


def signed_text(genesis: Genesis, bundle: bytes) -> bytes:
    return tag("tx2") + genesis.network + bundle


def sign_bundle(genesis: Genesis, calls: Sequence[Checked], expiry: int, after: bytes) -> tuple[bytes, bytes]:
    """Returns a bundle's ID and bytes."""
    keys = sorted({key.public: key for key, _, _ in calls}.items())
    indexes = {account: index for index, (account, _) in enumerate(keys)}
    packed = b"".join(CALL.pack(indexes[key.public], nonce, len(payload)) + payload for key, nonce, payload in calls)
    root = root_of([call_leaf(key.public, nonce, payload) for key, nonce, payload in calls])
    header = HEADER.pack(2, 1, genesis.network[:8], expiry.to_bytes(6), len(calls), len(keys), len(packed), root, after)
    id = bundle_id(expiry, header)
    text = signed_text(genesis, id)
    return id, b"".join([header, *indexes, packed, *(key.sign(text) for _, key in keys)])
