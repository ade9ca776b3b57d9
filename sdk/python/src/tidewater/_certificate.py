from struct import Struct
from typing import NamedTuple

from ._bytes import STAMPS_PER_MS, Reader
from ._json import Value
from ._settled import settled_after

MAX_OPERATORS = 125
_COMMIT = Struct(">Q32sQQ32sQQQ32s")


class Certificate(NamedTuple):
    """A quorum's signatures on the state of the feed after a block. Times count 100 ns."""

    view: int
    block: bytes
    height: int
    size: int
    root: bytes
    batches: int
    time: int
    floor: int
    checkpoint: bytes
    votes: tuple[tuple[int, bytes], ...]

    @property
    def term(self) -> int:
        """Counts the handovers before the committee that signed."""
        return self.view >> 40

    @property
    def commit(self) -> bytes:
        return _COMMIT.pack(*self[:-1])

    @property
    def settled_ms(self) -> float:
        """The settled time after the block, in Unix milliseconds. It is 0 if the block takes a checkpoint, or holds takers after a long stall."""
        return 0 if any(self.checkpoint[8:]) else settled_after(int.from_bytes(self.checkpoint[:8]))

    @property
    def holds_takers(self) -> bool:
        """Says whether the block is of edition 8 or later, which holds takers through a stall of any length."""
        return self.checkpoint.endswith(b"holds8") if any(self.checkpoint[8:]) else int.from_bytes(self.checkpoint[:8]) % STAMPS_PER_MS != 0

    def may_lead_to(self, end: "Certificate") -> bool:
        """Says whether this one, which has no greater height or size than `end`, can be in one history with it."""
        if self.height == end.height:
            return self[2:-1] == end[2:-1]
        return self.time <= end.time and self.batches <= end.batches and (self.size < end.size or self.root == end.root)


def read_certificate(reader: Reader) -> Certificate:
    commit = _COMMIT.unpack(reader.take(_COMMIT.size))
    return Certificate._make((*commit, tuple(reader.items(lambda: (reader.number(1), reader.take(64)), 1))))


def parse_certificate(value: Value) -> Certificate:
    result = value["result"]
    return Certificate(
        value["view"].whole(),
        value["block"].hex(),
        result["height"].whole(),
        result["size"].whole(),
        result["root"].hex(),
        result["batches"].whole(),
        result["time"].stamp(),
        result["floor"].stamp(),
        result["checkpoint"].hex(),
        tuple((vote["operator"].whole(), vote["signature"].hex(64)) for vote in value["votes"].items(MAX_OPERATORS)),
    )


def certificate_fields(certificate: Certificate) -> dict[str, object]:
    """Returns the fields of a certificate's JSON. The caller must still encode the bytes as hex."""
    result = certificate._asdict() | {"time": str(certificate.time), "floor": str(certificate.floor)}
    votes = [{"operator": operator, "signature": signature} for operator, signature in certificate.votes]
    del result["votes"]
    return {"view": result.pop("view"), "block": result.pop("block"), "result": result, "votes": votes}
