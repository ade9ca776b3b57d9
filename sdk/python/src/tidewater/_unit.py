"""Reads the units of the feed: bundles, and transactions of format 1."""

from typing import NamedTuple

from . import _bundle as bundle
from ._bytes import Reader, digest, tag
from ._errors import TidewaterError, bad_proof, malformed
from ._genesis import Genesis
from ._keys import signed_by
from ._receipt import Entry
from ._tree import fold_path, root_of


class Transaction(NamedTuple):
    """What an account signed, in either format."""

    account: bytes
    nonce: int
    payload: bytes
    expiry_ms: int


class Unit(NamedTuple):
    id: bytes
    ref: bytes
    calls: list[Transaction]
    signed_text: bytes
    signatures: list[tuple[bytes, bytes]]

    def check_signatures(self) -> None:
        for account, signature in self.signatures:
            if not signed_by(account, signature, self.signed_text):
                raise TidewaterError("bad_signature", f"account {account.hex()} did not sign this copy")


def _check_preamble(genesis: Genesis, format: int, start: bytes) -> None:
    if start[:2] != bytes([format, 1]):
        raise TidewaterError("unsupported_version", f"format {start[0]} with scheme {start[1]} is unknown")
    if start[2:10] != genesis.network[:8]:
        raise TidewaterError("wrong_network", "it was signed for another network")


def read_transaction(genesis: Genesis, reader: Reader) -> Unit:
    start = reader.take(60)
    _check_preamble(genesis, 1, start)
    account, nonce, expiry = start[10:42], int.from_bytes(start[42:50]), start[50:56]
    payload, signature = reader.take(int.from_bytes(start[56:])), reader.take(64)
    bundle.check_payload(genesis, len(payload))
    id = expiry + digest(tag("id"), genesis.network, start, payload)[:26]
    ref = expiry + digest(tag("ref"), id, signature)[:26]
    return Unit(id, ref, [Transaction(account, nonce, payload, int.from_bytes(expiry))], tag("tx") + genesis.network + id, [(account, signature)])


def _read_header(genesis: Genesis, reader: Reader) -> tuple[bytes, int]:
    """Returns a valid header of a bundle, and its expiry."""
    header = reader.take(bundle.HEADER.size)
    _check_preamble(genesis, 2, header)
    *_, count, account_count, length, _, after = bundle.HEADER.unpack(header)
    expiry = int.from_bytes(header[10:16])
    if not bundle.fits(count, account_count * bundle.ACCOUNT_BYTES + length):
        raise bundle.too_large()
    if count == 0 or expiry >= bundle.FORMAT_BIT:
        raise malformed("a bundle needs a call, and an expiry below 2^47")
    if after != bundle.NO_ID and (after[0] < 0x80 or bundle.expiry_of(after) > expiry):
        raise malformed("a bundle can only come after a bundle that expires no later")
    return header, expiry


def verify_call(genesis: Genesis, proof: bytes, entry: Entry) -> Transaction:
    """Checks that one call of a bundle is the one that a verified entry names, and that its account signed it."""
    reader = Reader(proof)
    header, expiry = _read_header(genesis, reader)
    *_, count, _, _, root, _ = bundle.HEADER.unpack(header)
    index, call = reader.number(2), Transaction(reader.take(32), reader.number(8), reader.take(reader.number(4)), expiry)
    signature, path, id = reader.take(64), reader.hashes(), bundle.bundle_id(expiry, header)
    reader.finish()
    if (entry.id, entry.ref) != (bundle.call_id(id, index), id) or fold_path(index, bundle.call_leaf(*call[:3]), count, path) != root:
        raise bad_proof(f"the call is not the one at position {entry.position}")
    Unit(id, id, [call], bundle.signed_text(genesis, id), [(call.account, signature)]).check_signatures()
    return call


def read_bundle(genesis: Genesis, reader: Reader) -> Unit:
    """Reads a bundle. It accepts only one encoding of any list of calls, so that the ID binds every byte but the
    signatures."""
    header, expiry = _read_header(genesis, reader)
    *_, count, account_count, length, root, _ = bundle.HEADER.unpack(header)
    accounts = [reader.take(32) for _ in range(account_count)]
    packed, calls = Reader(reader.take(length)), []
    for _ in range(count):
        index, nonce, size = bundle.CALL.unpack(packed.take(bundle.CALL.size))
        if index >= account_count:
            raise malformed("a call's account is not listed")
        calls.append(Transaction(accounts[index], nonce, packed.take(size), expiry))
        bundle.check_payload(genesis, size)
    packed.finish()
    if accounts != sorted({call.account for call in calls}):
        raise malformed("a bundle must list the accounts of its calls, and no others, once each and in rising order")
    if root != root_of([bundle.call_leaf(*call[:3]) for call in calls]):
        raise malformed("the calls do not lead to the root in the bundle's header")
    id = bundle.bundle_id(expiry, header)
    return Unit(id, id, calls, bundle.signed_text(genesis, id), [(account, reader.take(64)) for account in accounts])


def read_unit(genesis: Genesis, reader: Reader) -> Unit:
    if reader.peek(1) == b"\2":
        return read_bundle(genesis, reader)
    unit = read_transaction(genesis, reader)
    if unit.id[0] >= 0x80:
        raise malformed("a format 1 transaction may not have a bundle's format bit in its ID")
    return unit
