import json
from collections.abc import Sequence
from dataclasses import dataclass, field
from struct import Struct
from typing import NamedTuple

from ._bundle import check_id
from ._bytes import Reader, digest
from ._certificate import Certificate, certificate_fields, parse_certificate
from ._errors import bad_proof
from ._genesis import Genesis
from ._json import Value, parse
from ._settled import entry_code, settled_before
from ._tree import fold_path, fold_proof

_ENTRY = Struct(">QQQ32s32s")


class Entry(NamedTuple):
    """One position of the feed. `time` counts 100 ns since 1970."""

    position: int
    batch: int
    time: int
    id: bytes
    ref: bytes

    @property
    def settled_ms(self) -> float:
        """The settled time before the entry's block, or 0 while takers are held after a long stall. Give it to a `Delay` with its fraction."""
        return settled_before(self.time, entry_code(self.time))


class EntryBeforeEdition8(Entry):
    """An entry whose long lag is no code."""

    __slots__ = ()

    @property
    def settled_ms(self) -> float:
        return settled_before(self.time, 0)


def read_entry(reader: Reader) -> Entry:
    return Entry._make(_ENTRY.unpack(reader.take(_ENTRY.size)))


def leaf_of(entry: Entry) -> bytes:
    return digest(b"\0", _ENTRY.pack(*entry))


@dataclass(slots=True)
class Receipt:
    """The proof of a final position."""

    entry: Entry
    path: list[bytes] = field(repr=False)
    certificate: Certificate = field(repr=False)
    reached_too_few: bool = field(default=False, compare=False)
    """This client failed to get the call to more than f operators. The position is final, but may not be fair."""

    def to_json(self) -> str:
        """Gives the text that `verify_receipt` and `tidewater verify` read."""
        entry = self.entry._asdict() | {"time": str(self.entry.time)}
        return json.dumps({"version": 1, "entry": entry, "path": self.path, "certificate": certificate_fields(self.certificate)}, default=bytes.hex)


def _check_root(genesis: Genesis, certificate: Certificate, root: bytes) -> None:
    if root != certificate.root:
        raise bad_proof("the proof does not lead to the certificate's root")
    genesis.check_certificate(certificate)


def prove(genesis: Genesis, certificate: Certificate, entries: Sequence[Entry], proof: Sequence[bytes]) -> list[Receipt]:
    """Verifies one proof of many entries, and returns the receipt of each."""
    positions = [entry.position for entry in entries]
    if max(positions, default=0) >= certificate.size:
        raise bad_proof("a position is past the certificate's size")
    root, paths = fold_proof(positions, [leaf_of(entry) for entry in entries], certificate.size, proof)
    _check_root(genesis, certificate, root)
    return [Receipt(entry, path, certificate) for entry, path in zip(entries, paths, strict=True)]


def verify_receipt(genesis: Genesis, text: str | bytes, id: bytes | None = None) -> Receipt:
    """Checks a receipt's JSON without the network. Pass the ID that you expect: without it, any call's receipt will do."""
    return open_receipt(genesis, parse(text, "the receipt"), id)


def parse_receipt(receipt: Value) -> Receipt:
    """Verifies nothing."""
    file = receipt.versioned()
    fields, path, certificate = file["entry"], file["path"].hashes(64), parse_certificate(file["certificate"])
    entry = Entry(fields["position"].whole(), fields["batch"].whole(), fields["time"].stamp(), fields["id"].hex(), fields["ref"].hex())
    return Receipt(entry, path, certificate)


def open_receipt(genesis: Genesis, value: Value, id: bytes | None = None) -> Receipt:
    receipt = parse_receipt(value)
    entry, certificate = receipt.entry, receipt.certificate
    if id is not None and check_id(id) != entry.id:
        raise bad_proof("the receipt is for another transaction")
    _check_root(genesis, certificate, fold_path(entry.position, leaf_of(entry), certificate.size, receipt.path))
    return receipt
