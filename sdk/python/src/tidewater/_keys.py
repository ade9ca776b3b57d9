import re
from base64 import b64decode
from hashlib import sha512
from secrets import token_bytes

from nacl import bindings as sodium
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey

from ._errors import malformed

_ORDER = 2**252 + 27742317777372353535851937790883648493
_IDENTITY = (1).to_bytes(32, "little")
_PKCS8_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


class Key:
    """An account's Ed25519 key, from a seed of 32 bytes. Printing it shows only the public half."""

    def __init__(self, seed: bytes) -> None:
        if not isinstance(seed, bytes) or len(seed) != 32:
            raise malformed("a key's seed must be 32 bytes")
        self._secret = SigningKey(seed)
        self.public = bytes(self._secret.verify_key)

    @staticmethod
    def generate() -> "Key":
        return Key(token_bytes(32))

    @staticmethod
    def from_pem(text: str | bytes) -> "Key":
        """Reads a file that `tidewater keygen` wrote."""
        text = text.decode(errors="replace") if isinstance(text, bytes) else text
        found = re.search(r"-----BEGIN PRIVATE KEY-----\s+([A-Za-z0-9+/]{64})\s+-----END", text)
        data = b64decode(found[1]) if found else b""
        if not data.startswith(_PKCS8_PREFIX):
            raise malformed("a key file must hold an unencrypted Ed25519 key, as PKCS #8 in PEM")
        return Key(data[-32:])

    def sign(self, message: bytes) -> bytes:
        return self._secret.sign(message).signature

    def __repr__(self) -> str:
        return f"<private key of {self.public.hex()}>"


def signed_by(key: bytes, signature: bytes, message: bytes) -> bool:
    """Checks a signature by the network's rule. libsodium is stricter, so a signature that it refuses is checked again
    with the cofactor."""
    try:
        sodium.crypto_sign_open(signature + message, key)
    except CryptoError:
        a, r, s = _times_eight(key), _times_eight(signature[:32]), int.from_bytes(signature[32:], "little")
        if a is None or a == _IDENTITY or r is None or s >= _ORDER:
            return False
        k = int.from_bytes(sha512(signature[:32] + key + message).digest(), "little")
        left = sodium.crypto_scalarmult_ed25519_base_noclamp(_scalar(8 * s)) if s else _IDENTITY
        return left == sodium.crypto_core_ed25519_add(r, sodium.crypto_scalarmult_ed25519_noclamp(_scalar(k), a))
    return True


def sound_key(key: bytes) -> bool:
    """Reports whether some seed could give a public key."""
    return sodium.crypto_core_ed25519_is_valid_point(key)


def _scalar(number: int) -> bytes:
    return (number % _ORDER).to_bytes(32, "little")


def _times_eight(point: bytes) -> bytes | None:
    """Returns None unless the point is on the curve, and canonical."""
    try:
        if sodium.crypto_core_ed25519_add(point, _IDENTITY) != point:
            return None
    except CryptoError:
        return None
    for _ in range(3):
        point = sodium.crypto_core_ed25519_add(point, point)
    return point
