"""Verifies what a stream proves: pages of the feed, and receipts."""

from collections import deque
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Generic

from ._bundle import MAX_CALLS, call_id
from ._bytes import Reader, T
from ._certificate import Certificate
from ._errors import bad_proof, malformed
from ._frames import Kind, Proof
from ._genesis import Genesis
from ._receipt import Entry, EntryBeforeEdition8, Receipt, prove, read_entry
from ._seam import doubted
from ._settled import entry_code, releases
from ._unit import Transaction, Unit, read_transaction, read_unit

_MAX_ENTRIES = 47_662


@dataclass(frozen=True)
class Page:
    """Verified positions of the feed. Save `next`, and resume there."""

    entries: list[tuple[Entry, Transaction]]
    next: int
    certificate: Certificate
    _doubted: bool = field(default=False, repr=False)  # a path to the seam proves only the tree, and no settled time

    @property
    def settled_ms(self) -> float:
        """The settled time after the last entry, in Unix milliseconds, or 0 if the page does not give one."""
        return self.certificate.settled_ms if self.next == self.certificate.size and not self._doubted else 0


class Delay(Generic[T]):
    """Holds what a venue defers until the settled time is `length_ms` past its entry's time.

    Apply `due(entry.settled_ms)` before each entry, and `due(page.settled_ms)` after each page. Save `held` with your position.
    """

    def __init__(self, length_ms: int, held: Iterable[tuple[int, T]] = ()) -> None:
        self.length_ms, self.held = length_ms, deque(held)

    def add(self, entry: Entry, item: T) -> None:
        self.held.append((entry.time, item))

    def due(self, settled_ms: float) -> Iterator[T]:
        while self.held and releases(settled_ms, self.held[0][0], self.length_ms):
            yield self.held.popleft()[1]


def open_receipts(genesis: Genesis, frame: Proof, wanted: Container[bytes]) -> list[Receipt]:
    """Returns nothing if no ID in the frame is wanted: a client that asked two nodes needs only the first answer."""
    reader = Reader(frame.body)
    if frame.kind == Kind.BUNDLE_RECEIPTS:
        placements = reader.items(lambda: (reader.number(8), reader.number(8), reader.number(8), reader.take(32), reader.number(2)))
        if any(id[0] < 0x80 or not 1 <= calls <= MAX_CALLS for *_, id, calls in placements):
            raise malformed(f"a placement needs a bundle's ID, and 1 to {MAX_CALLS} calls")
        _check_count(sum(calls for *_, calls in placements))
        if not any(id in wanted for *_, id, _ in placements):
            return []
        entries = [Entry(first + at, batch, time, call_id(id, at), id) for first, batch, time, id, calls in placements for at in range(calls)]
        proof = reader.hashes()
    else:
        entries, proof, _ = _read_proven(genesis, reader)
        if not any(entry.id in wanted for entry in entries):
            return []
    reader.finish()
    return prove(genesis, frame.certificate, entries, proof)


def open_page(genesis: Genesis, frame: Proof, start: int, check_signatures: bool = True) -> Page:
    """Verifies a page that must begin at `start`. CaughtUp is a page with no entries."""
    reader, certificate = Reader(frame.body), frame.certificate
    if frame.kind == Kind.CAUGHT_UP:
        reader.finish()
        if certificate.size != start:
            raise bad_proof(f"the pages reach {start}, and not {certificate.size}")
        genesis.check_certificate(certificate)
        return Page([], start, certificate, bool(doubted(genesis, certificate)))
    if frame.kind == Kind.BUNDLE_PAGE:
        rows, proof, units = _read_bundle_page(genesis, reader)
    else:
        entries, proof, units = _read_proven(genesis, reader)
        if [(entry.id, entry.ref) for entry in entries] != [(unit.id, unit.ref) for unit in units]:
            raise bad_proof("a page's transactions are not those of its entries")
        rows = [(entry, unit.calls[0]) for entry, unit in zip(entries, units, strict=True)]
    reader.finish()
    if any(entry.position != position for position, (entry, _) in enumerate(rows, start)):
        raise bad_proof(f"a page does not go on from position {start} without a gap")
    prove(genesis, certificate, [entry for entry, _ in rows], proof)
    for unit in units:
        if check_signatures and unit.ref == unit.id:  # in format 1, the ref vouches for the signature
            unit.check_signatures()
    rows = [(note_edition(genesis, entry, certificate), call) for entry, call in rows]
    return Page(rows, start + len(rows), certificate, bool(doubted(genesis, certificate)))


def note_edition(genesis: Genesis, entry: Entry, certificate: Certificate) -> Entry:
    """Gives a verified entry's long lag the meaning that it had in its edition. That changes only with the committee."""
    if not entry_code(entry.time):
        return entry
    seams = (committee.seam for committee in genesis.committees)
    of_its_term = next((seam for seam in seams if seam and entry.position < seam.size), certificate)
    return entry if of_its_term.holds_takers else EntryBeforeEdition8(*entry)


def _read_proven(genesis: Genesis, reader: Reader) -> tuple[list[Entry], list[bytes], list[Unit]]:
    return reader.items(lambda: read_entry(reader)), reader.hashes(), reader.items(lambda: read_transaction(genesis, reader))


def _read_bundle_page(genesis: Genesis, reader: Reader) -> tuple[list[tuple[Entry, Transaction]], list[bytes], list[Unit]]:
    start, count, skip = reader.number(8), reader.number(4), reader.number(2)
    placed = reader.items(lambda: (reader.number(8), reader.number(8), read_unit(genesis, reader)))
    _check_count(count)
    units = [unit for *_, unit in placed]
    rows: list[tuple[Entry, Transaction]] = []
    for batch, time, unit in placed:
        for index, call in enumerate(unit.calls):
            rows.append((Entry(start - skip + len(rows), batch, time, call_id(unit.id, index), unit.ref), call))
    if not units or skip >= len(units[0].calls) or not 0 <= len(rows) - skip - count < len(units[-1].calls):
        raise malformed("a page's positions must begin in its first unit and end in its last")
    return rows[skip : skip + count], reader.hashes(), units


def _check_count(count: int) -> None:
    if not 1 <= count <= _MAX_ENTRIES:
        raise malformed(f"a frame proves {count} positions, not 1 to {_MAX_ENTRIES}")
