from dataclasses import dataclass
from functools import lru_cache

from ._bytes import counted, digest, tag
from ._certificate import MAX_OPERATORS, Certificate, parse_certificate
from ._errors import TidewaterError, bad_proof, malformed
from ._json import Value, parse
from ._keys import signed_by, sound_key

_MAX_HANDOVERS = 1000
_PURPOSE_COMMIT = 3
# The default, the least and the most of each.
_PARAMS = {
    "tick_ms": (20, 1, 1000),
    "hold_ms": (200, 1, 60_000),
    "deadline_ms": (300, 1, 60_000),
    "max_expiry_ms": (30_000, 1000, 600_000),
    "max_payload": (4096, 1, 65_536),
}

# Nodes prove one block with different votes, so verdicts are kept by vote and not by block.
_remembered_verdict = lru_cache(4096)(signed_by)


@dataclass(frozen=True)
class Committee:
    keys: list[bytes]
    urls: list[str]
    seam: Certificate | None = None  # the previous committee's last certificate


class Genesis:
    """A network's definition, from the text of its file: the only thing that a client trusts. It learns later committees as a client meets them."""

    def __init__(self, text: str | bytes) -> None:
        file = parse(text, "the genesis", 64 << 20).versioned().only(("version", "name", "epoch", "operators", "leaders", "params", "handovers"))
        operators = [item.only(("name", "key", "peer_address", "client_url")) for item in file["operators"].items(MAX_OPERATORS)]
        count, keys = len(operators), [item["key"].hex() for item in operators]
        if count < 5 or count % 4 != 1:
            raise malformed("operators must be 4f+1 in number (5, 9, 13 and so on)")
        if len(set(keys)) < count or not all(map(sound_key, keys)):
            raise malformed("the operators' keys must be distinct, usable Ed25519 keys")
        leaders = [item.whole() for item in file.get("leaders", []).items(count)] or list(range(count))
        if sorted(leaders) != list(range(count)):
            raise malformed("leaders must list each operator once")
        params = _read_params(file.get("params", {}))

        self.name = file.get("name", "").text()
        self.epoch = file.get("epoch", 0).whole()
        self.faulty, self.quorum = (count - 1) // 4, 2 * count // 3 + 1
        self.tick_ms, self.max_expiry_ms, self.max_payload = params["tick_ms"], params["max_expiry_ms"], params["max_payload"]
        self.deadline_ms = params["deadline_ms"]
        self.network = digest(
            tag("net") + counted(self.name) + self.epoch.to_bytes(8) + count.to_bytes(1),
            *(counted(item.get("name", "").text()) + item["key"].hex() for item in operators),
            bytes(leaders),
            *(value.to_bytes(4) for value in params.values()),
        )
        """The network ID. Compare it with one from a source that you trust."""
        self.committees = [Committee(keys, [item.get("client_url", "").text() for item in operators])]
        for handover in file.get("handovers", []).items(_MAX_HANDOVERS):
            self.learn(handover)

    @property
    def latest_epoch(self) -> int:
        return self.epoch + len(self.committees) - 1

    def end_of(self, epoch: int) -> Certificate | None:
        """Returns the last certificate of an epoch, if it is known to be over."""
        return self.committees[epoch - self.epoch + 1].seam if self.epoch <= epoch < self.latest_epoch else None

    def check_signed(self, epoch: int, operator: int, signature: bytes, purpose: int, message: bytes) -> None:
        if epoch > self.latest_epoch:
            raise TidewaterError("unknown_committee", f"it is of epoch {epoch}; tidewater committee fetch adds later committees to a genesis file")
        keys = self.committees[epoch - self.epoch].keys if epoch >= self.epoch else []
        statement = tag("op") + purpose.to_bytes(1) + self.network + epoch.to_bytes(8) + message
        if operator >= len(keys) or not _remembered_verdict(keys[operator], signature, statement):
            raise bad_proof(f"the signature of operator {operator} does not verify")

    def retired(self, epoch: int, operator: int) -> bool:
        """Reports whether the key that made a verified signature has left the latest committee."""
        return self.committees[epoch - self.epoch].keys[operator] != self.committees[-1].keys[operator]

    def check_certificate(self, certificate: Certificate) -> None:
        epoch, votes, commit = self.epoch + certificate.term, certificate.votes, certificate.commit
        if (end := self.end_of(epoch)) and (certificate.height > end.height or certificate.size > end.size):
            raise bad_proof(f"the committee of epoch {epoch} ended at height {end.height} and size {end.size}")
        if end and not certificate.may_lead_to(end):
            raise bad_proof(f"the result cannot lead to the one with which epoch {epoch} ended")
        if not self.quorum <= len(votes) == len(dict(votes)):
            raise bad_proof(f"a certificate needs one vote each from at least {self.quorum} operators")
        for operator, signature in votes:
            self.check_signed(epoch, operator, signature, _PURPOSE_COMMIT, commit)

    def learn(self, handover: Value) -> None:
        """Adds the committee that a handover proves, which must follow one that is known."""
        given, seam = handover["committee"], parse_certificate(handover["certificate"])
        members, network, epoch = given["operators"].items(MAX_OPERATORS), given["network"].hex(), given["epoch"].whole()
        named = digest(
            tag("next") + network + epoch.to_bytes(8) + len(members).to_bytes(1),
            *(counted(m["name"].text()) + m["key"].hex() + counted(m["peer_address"].text()) + counted(m["client_url"].text()) for m in members),
            bytes(item.whole(0, 255) for item in given["leaders"].items(MAX_OPERATORS)),
            *(given["params"][name].whole(0, 2**32 - 1).to_bytes(4) for name in _PARAMS),
        )
        block = digest(tag("seam"), handover["block"].hex(), named)
        if (network, len(members), epoch, block) != (self.network, len(self.committees[0].keys), self.epoch + seam.term + 1, seam.block):
            raise bad_proof("a handover's certificate does not name its committee")
        self.check_certificate(seam)
        known = self.end_of(epoch - 1)
        if known is None:
            urls = [member["client_url"].text() or last for member, last in zip(members, self.committees[-1].urls, strict=True)]
            self.committees.append(Committee([member["key"].hex() for member in members], urls, seam))
            self.tick_ms, self.deadline_ms = given["params"]["tick_ms"].whole(), given["params"]["deadline_ms"].whole()
        elif known.block != block:
            raise bad_proof(f"another committee is known to have taken over in epoch {epoch}")


def _read_params(value: Value) -> dict[str, int]:
    value.only(_PARAMS)
    params = {name: Value(value.get(name, 0).whole() or default, name).whole(low, high) for name, (default, low, high) in _PARAMS.items()}
    if params["deadline_ms"] < params["hold_ms"]:
        raise malformed("deadline_ms must be at least hold_ms")
    return params
