"""Verifies that a follower's answer has every call of an account or topic."""

from hashlib import sha256
from struct import Struct
from typing import NamedTuple

from ._bundle import call_id, expiry_of
from ._bytes import Reader
from ._errors import TidewaterError, bad_proof, malformed
from ._genesis import Genesis
from ._receipt import Entry
from ._tree import fold_proof
from ._unit import Transaction

_PURPOSE_SECTION = 10
_MAX_EXCERPTS, _MAX_SECTION_CALLS, _LEAF_RECORDS = 64, 1 << 16, 8
_RECORD_SIZES = {0: 1, 1: 67, 2: 37, 3: 1}  # by kind
_OWN_ID = 0xFFFF  # in place of an index, in format 1
_HEAD, _PLACE, _BODY = Struct(">QQQI"), Struct(">HQQ32sH"), Struct(">32sQI")


class Selection(NamedTuple):
    """All the calls of one account or topic in a part of the feed. Save `next`, and resume there."""

    calls: list[tuple[Entry, Transaction]]
    next: int
    time: int
    """That of the position before `next`, in 100 ns since 1970. It shows how recent the selection is."""


class Selector:
    """Names one account or one topic."""

    def __init__(self, account: bytes | None, topic: int | None) -> None:
        if (account is None) == (topic is None):
            raise malformed("give either account or topic")
        if isinstance(account, bytes) and len(account) == 32:
            self.key, self.query = b"\1" + account, {"account": account.hex()}
        elif type(topic) is int and 0 <= topic < 1 << 16:
            self.key, self.query = b"\2" + topic.to_bytes(2), {"topic": str(topic)}
        else:
            raise malformed("an account must be 32 bytes, such as Key.public, and a topic a whole number from 0 to 65535")

    def matches(self, call: Transaction) -> bool:
        return self.key in (b"\1" + call.account, b"\2" + call.payload[:2])


def _neighbours(reader: Reader) -> list[bytes]:
    records = reader.items(lambda: reader.take(_RECORD_SIZES.get(reader.peek(1)[0], 0)), 1)
    if not 1 <= len(records) <= _LEAF_RECORDS or not all(records):
        raise malformed(f"the calls need 1 to {_LEAF_RECORDS} records of known kinds on each side")
    return records


def _read_call(reader: Reader, first: int, key: bytes) -> tuple[Entry, Transaction, bytes]:
    """Also returns the call's record."""
    place = reader.take(_PLACE.size)
    offset, batch, time, ref, index = _PLACE.unpack(place)
    own_id = reader.take(32) if index == _OWN_ID else b""
    body = reader.take(_BODY.size)
    account, nonce, size = _BODY.unpack(body)
    payload = reader.take(size)
    record = key + place[:2] + sha256(b"".join((b"\3", place, own_id, body, payload))).digest()
    return Entry(first + offset, batch, time, own_id or call_id(ref, index), ref), Transaction(account, nonce, payload, expiry_of(ref)), record


def _check_votes(genesis: Genesis, votes: list[tuple[int, int, bytes]], message: bytes) -> None:
    if not genesis.faulty + 1 == len(votes) == len({operator for _, operator, _ in votes}):
        raise bad_proof(f"a section needs one vote each from {genesis.faulty + 1} operators")
    for epoch, operator, signature in votes:
        genesis.check_signed(epoch, operator, signature, _PURPOSE_SECTION, message)
        if genesis.retired(epoch, operator):
            raise TidewaterError("behind", f"operator {operator}'s key of epoch {epoch} is retired")


def _open_excerpt(genesis: Genesis, reader: Reader, key: bytes, start: int) -> Selection:
    head = reader.take(_HEAD.size)
    first, end, time, size = _HEAD.unpack(head)
    votes = reader.items(lambda: (reader.number(8), reader.number(1), reader.take(64)), 1)
    first_leaf, before = reader.number(4), _neighbours(reader)
    read = reader.items(lambda: _read_call(reader, first, key))
    after, proof = _neighbours(reader), reader.hashes()
    if not first <= start < end <= first + _MAX_SECTION_CALLS:
        raise bad_proof("an excerpt does not go on where the last ended")
    # A signed tree is sorted, so the neighbours show that no selected call lies outside the run.
    if not before[-1] < key + (start - first).to_bytes(2) <= after[0] or (read and read[0][0].position < start):
        raise bad_proof("an excerpt does not begin at the first selected call")
    if after[0].startswith(key):
        if not read:
            raise bad_proof("an excerpt leaves out the next selected call")
        end, time = read[-1][0].position + 1, read[-1][0].time
    records = [*before, *(record for _, _, record in read), *after]
    leaves = [sha256(b"".join((b"\4", *records[at : at + _LEAF_RECORDS]))).digest() for at in range(0, len(records), _LEAF_RECORDS)]
    _check_votes(genesis, votes, head + fold_proof(range(first_leaf, first_leaf + len(leaves)), leaves, size, proof)[0])
    return Selection([(entry, call) for entry, call, _ in read], end, time)


def open_selection(genesis: Genesis, answer: bytes, selector: Selector, start: int) -> Selection:
    """Returns what an answer proves. If that is nothing yet, `next` is `start`."""
    reader, selection = Reader(answer), Selection([], start, 0)
    try:
        if (count := reader.number(4)) > _MAX_EXCERPTS:
            raise malformed(f"an answer has at most {_MAX_EXCERPTS} excerpts")
        for _ in range(count):
            excerpt = _open_excerpt(genesis, reader, selector.key, selection.next)
            selection = excerpt._replace(calls=selection.calls + excerpt.calls)
        reader.finish()
    except TidewaterError as error:
        raise (bad_proof(f"the selection is {error}") if error.code == "malformed" else error) from None
    return selection
