"""The operators' signed statements that an ID has no position, and can get none."""

import json
from collections.abc import Iterable
from dataclasses import asdict, dataclass

from ._bundle import check_id, expiry_of
from ._bytes import STAMPS_PER_MS, Reader, digest, tag
from ._certificate import MAX_OPERATORS
from ._errors import OF_PASSES, TidewaterError, bad_proof, malformed
from ._genesis import Genesis
from ._json import Value, parse
from ._tree import fold_path

_PURPOSE_NEVER = 8
_MAX_IDS, _MAX_PATH = 256, 32


@dataclass(frozen=True)
class Statement:
    """One operator's statement. The operator signs a Merkle tree of `lists` lists of IDs, and `ids` is leaf number
    `index`."""

    epoch: int
    operator: int
    signature: bytes
    ids: list[bytes]
    index: int
    lists: int
    path: list[bytes]

    def check(self, genesis: Genesis) -> None:
        leaf = digest(tag("never"), len(self.ids).to_bytes(4), *self.ids)
        genesis.check_signed(self.epoch, self.operator, self.signature, _PURPOSE_NEVER, fold_path(self.index, leaf, self.lists, self.path))

    def retired(self, genesis: Genesis) -> bool:
        """Reports whether its key has left the latest committee. Nobody need guard such a key, so its statement
        counts in a saved proof, but not if a node gives it now."""
        return genesis.retired(self.epoch, self.operator)


@dataclass(frozen=True)
class NeverProof:
    """Statements of f+1 operators of one committee, so that one is honest. A bundle's ID stands for all its calls."""

    id: bytes
    statements: list[Statement]

    def to_json(self) -> str:
        """Gives the text that `verify_never` and `tidewater verify --never` read."""
        return json.dumps(asdict(self), default=bytes.hex)


class NeverError(TidewaterError):
    """The calls have no position, and can get none. `refusal` is the operators' reason, if f+1 gave one."""

    def __init__(self, proof: NeverProof, refusal: str | None) -> None:
        reason = f"; operators refused it as {refusal}" if refusal else ""
        super().__init__("never", "it has expired, and will never be ordered" + reason + (f": {OF_PASSES[refusal]}" if refusal in OF_PASSES else ""))
        self.proof, self.refusal = proof, refusal


def read_statement(reader: Reader) -> Statement:
    statement = Statement(reader.number(8), reader.number(1), reader.take(64), reader.hashes(), reader.number(4), reader.number(4), reader.hashes())
    if len(statement.ids) > _MAX_IDS or len(statement.path) > _MAX_PATH:
        raise malformed(f"a statement has at most {_MAX_IDS} IDs, and a path of at most {_MAX_PATH}")
    return statement


def _parse_statement(value: Value) -> Statement:
    ids, path = value["ids"].hashes(_MAX_IDS), value.get("path", []).hashes(_MAX_PATH)
    index, lists = value["index"].whole(0, 2**32 - 1), value["lists"].whole(0, 2**32 - 1)
    return Statement(value["epoch"].whole(), value["operator"].whole(), value["signature"].hex(64), ids, index, lists, path)


def shortfall(genesis: Genesis, proof: NeverProof) -> str | None:
    """Returns why these verified statements are not enough for a proof, or None if they are."""
    if len({statement.operator for statement in proof.statements}) <= genesis.faulty:
        return f"a proof needs the statements of {genesis.faulty + 1} operators"
    epoch = proof.statements[0].epoch
    if any(statement.epoch != epoch or proof.id not in statement.ids for statement in proof.statements):
        return f"not all statements are of this ID in epoch {epoch}"
    # A committee may deny only IDs that expired before its end, so that stolen old keys cannot deny later calls.
    if (end := genesis.end_of(epoch)) and expiry_of(proof.id) * STAMPS_PER_MS >= end.time:
        return f"the committee of epoch {epoch} ended before the ID expired"
    return None


def assemble(genesis: Genesis, id: bytes, epoch: int, heard: Iterable[Statement]) -> NeverProof | None:
    """Returns the proof that the nodes' verified statements of an epoch make, if they are enough."""
    proof = NeverProof(id, [statement for statement in heard if statement.epoch == epoch and not statement.retired(genesis)])
    return None if shortfall(genesis, proof) else proof


def verify_never(genesis: Genesis, text: str | bytes, id: bytes | None = None) -> NeverProof:
    """Checks a proof's JSON without the network. Pass the ID that you expect: without it, any ID's proof will do."""
    file = parse(text, "the proof", 4 << 20)
    proof = NeverProof(file["id"].hex(), [_parse_statement(item) for item in file["statements"].items(MAX_OPERATORS)])
    if id is not None and check_id(id) != proof.id:
        raise bad_proof("the proof is for another ID")
    for statement in proof.statements:
        statement.check(genesis)
    if fault := shortfall(genesis, proof):
        raise bad_proof(fault)
    return proof
