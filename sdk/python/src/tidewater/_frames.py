"""The frames of a stream."""

import struct
from collections.abc import Collection
from dataclasses import dataclass
from enum import IntEnum
from math import inf

from ._bytes import STAMPS_PER_MS, Reader
from ._certificate import Certificate, read_certificate
from ._errors import TidewaterError, code_of, malformed
from ._never import Statement, read_statement

MAX_ITEMS = 4096
MAX_NODE_FRAME = (4 << 20) + (64 << 10)


class Kind(IntEnum):
    HELLO = 128
    CERTIFICATE = 129
    RECEIPTS = 130
    PAGE = 131
    REFUSALS = 132
    HEAD = 133
    ERROR = 134
    ADVICE = 135
    DOORS = 136
    MOVED = 137
    BUNDLE_RECEIPTS = 138
    BUNDLE_PAGE = 139
    NEVER = 140
    CAUGHT_UP = 141
    TALLY = 144
    LATE = 145
    ALLOWANCE = 146
    ISSUERS = 147


@dataclass
class Hello:
    version: int
    network: bytes


@dataclass
class Head:
    height: int
    size: int
    time_ms: float
    clock_ms: float
    ready: bool


@dataclass
class Proof:
    """Receipts or a page, not yet read, with the certificate that came last."""

    kind: int
    body: bytes
    certificate: Certificate


@dataclass
class Refusals:
    items: list[tuple[bytes, str]]


@dataclass
class Allowance:
    rate: float
    """The weight a second that the connection may send, or zero for no limit."""


@dataclass
class Counted:
    """A Tally: how many of the connection's bundles the node has admitted or refused."""

    submits: int


@dataclass
class Late:
    """The node read these after their expiry."""

    ids: list[bytes]


@dataclass
class Advice:
    rate: float


@dataclass
class DoorList:
    urls: list[str]


@dataclass
class Issuers:
    """The node takes passes, and has changed whose."""


@dataclass
class Moved:
    epoch: int


Frame = Hello | Head | Proof | Refusals | Counted | Late | Advice | Allowance | DoorList | Issuers | Moved | Statement | TidewaterError | None


def _read_rate(reader: Reader) -> float:
    rate: float = struct.unpack(">f", reader.take(4))[0]
    if not 0 <= rate < inf:
        raise malformed(f"a rate of {rate}")
    return rate


def submit_frame(bundle: bytes, receipts: bool) -> bytes:
    return (b"\5\1" if receipts else b"\5\0") + bundle


def show_pass_frame(data: bytes) -> bytes:
    return b"\6" + data


def watch_frame(ids: Collection[bytes]) -> bytes:
    return b"".join([b"\2", len(ids).to_bytes(4), *ids])


def follow_frame(position: int) -> bytes:
    return b"\3" + position.to_bytes(8)


class Decoder:
    """Reads one connection's frames. A certificate, and a kind that is unknown, give None."""

    certificate: Certificate | None = None

    def decode(self, data: bytes) -> Frame:
        reader = Reader(data)
        frame = self._read(reader.number(1), reader)
        reader.finish()
        return frame

    def _read(self, kind: int, reader: Reader) -> Frame:
        match kind:
            case Kind.CERTIFICATE:
                self.certificate = read_certificate(reader)
            case Kind.BUNDLE_RECEIPTS | Kind.BUNDLE_PAGE | Kind.RECEIPTS | Kind.PAGE | Kind.CAUGHT_UP:
                if not self.certificate:
                    raise malformed("a proof came before any certificate")
                return Proof(kind, reader.rest(), self.certificate)
            case Kind.HEAD:
                height, size, time, clock, flags = struct.unpack(">QQQQB", reader.take(33))
                return Head(height, size, time / STAMPS_PER_MS, clock / STAMPS_PER_MS, bool(flags & 1))
            case Kind.HELLO:
                return Hello(reader.number(1), reader.take(32))
            case Kind.REFUSALS:
                return Refusals(reader.items(lambda: (reader.take(32), code_of(reader.number(1)))))
            case Kind.ERROR:
                return TidewaterError(code_of(reader.number(1)), f"the node says {reader.rest()[:200].decode(errors='replace')!r}")
            case Kind.ADVICE:
                return Advice(_read_rate(reader) or inf)
            case Kind.ALLOWANCE:
                return Allowance(_read_rate(reader))
            case Kind.DOORS:
                return DoorList(reader.items(lambda: reader.take(reader.number(4)).decode(errors="replace")))
            case Kind.ISSUERS:
                reader.rest()
                return Issuers()
            case Kind.MOVED:
                return Moved(reader.number(8))
            case Kind.TALLY:
                return Counted(reader.number(8))
            case Kind.LATE:
                return Late(reader.items(lambda: reader.take(32)))
            case Kind.NEVER:
                return read_statement(reader)
            case _ if kind < Kind.HELLO:
                raise malformed(f"a node sent a frame of kind {kind}")
            case _:
                reader.rest()
        return None
