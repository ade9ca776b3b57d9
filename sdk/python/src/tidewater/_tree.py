"""The Merkle tree of RFC 6962."""

from bisect import bisect_left
from collections.abc import Sequence
from functools import reduce
from itertools import pairwise

from ._bytes import digest
from ._errors import bad_proof


def _split(low: int, high: int) -> int:
    return low + (1 << (high - low - 1).bit_length() - 1)


def root_of(leaves: Sequence[bytes]) -> bytes:
    return fold_proof(range(len(leaves)), leaves, len(leaves), [])[0]


def fold_proof(positions: Sequence[int], leaves: Sequence[bytes], size: int, proof: Sequence[bytes]) -> tuple[bytes, list[list[bytes]]]:
    """Returns the root that a proof of many leaves leads to, and the audit path of each."""
    if not positions or positions[-1] >= size or any(a >= b for a, b in pairwise(positions)):
        raise bad_proof("the positions do not rise, or are not in the tree")
    unused = list(reversed(proof))
    paths: list[list[bytes]] = [[] for _ in positions]

    def subtree(low: int, high: int, first: int, end: int) -> bytes:
        if first == end:
            if not unused:
                raise bad_proof("the proof is too short")
            return unused.pop()
        if high - low == 1:
            return leaves[first]
        middle = _split(low, high)
        cut = bisect_left(positions, middle, first, end)
        left, right = subtree(low, middle, first, cut), subtree(middle, high, cut, end)
        for index in range(first, end):
            paths[index].append(right if index < cut else left)
        return digest(b"\1", left, right)

    root = subtree(0, size, 0, len(positions))
    if unused:
        raise bad_proof("the proof is too long")
    return root, paths


def _sides(position: int, size: int, path: Sequence[bytes]) -> list[tuple[bool, bytes]]:
    """Returns an audit path from the leaf up, and for each sibling whether it is on the right."""
    low, high, lefts = 0, size, []
    while high - low > 1:
        middle = _split(low, high)
        lefts.append(position < middle)
        low, high = (low, middle) if position < middle else (middle, high)
    if position >= size or len(path) != len(lefts):
        raise bad_proof("the path does not fit its position")
    return list(zip(reversed(lefts), path, strict=True))


def fold_path(position: int, leaf: bytes, size: int, path: Sequence[bytes]) -> bytes:
    """Returns the root that an audit path leads to."""
    for on_the_right, sibling in _sides(position, size, path):
        leaf = digest(b"\1", leaf, sibling) if on_the_right else digest(b"\1", sibling, leaf)
    return leaf


def peaks_before(position: int, size: int, path: Sequence[bytes]) -> list[bytes]:
    """Returns the largest full subtrees before a position, from left to right. They are the left siblings on its audit path."""
    return [sibling for on_the_right, sibling in reversed(_sides(position, size, path)) if not on_the_right]


def join_peaks(peaks: Sequence[bytes]) -> bytes:
    """Returns the root of the tree that has them."""
    return reduce(lambda right, left: digest(b"\1", left, right), reversed(peaks))
