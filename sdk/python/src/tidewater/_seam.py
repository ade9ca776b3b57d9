"""Retired keys can sign any tree that is smaller than their epoch's last. So a node must show that the tree begins the seam's,
by the receipts of a few later positions. The twin of protocol/prefix.go."""

import asyncio
from typing import NamedTuple

from ._certificate import Certificate
from ._errors import TidewaterError, bad_proof
from ._genesis import Genesis
from ._link import Link
from ._receipt import leaf_of, parse_receipt
from ._tree import join_peaks, peaks_before

_MAX_WAYMARKS = 256
PATH_S = 5.0  # how long a path may take, unless the line is slow


class _Waymark(NamedTuple):
    """The edge of the tree before a position, and the root once that is added."""

    peaks: list[bytes]
    root: bytes


def doubted(genesis: Genesis, certificate: Certificate) -> Certificate | None:
    """Returns the seam that a verified certificate must lead to, if its retired keys and f faulty operators could have forged it."""
    seam = genesis.end_of(epoch := genesis.epoch + certificate.term)
    if not seam or not 0 < certificate.size < seam.size:
        return None
    faulty = genesis.faulty + sum(genesis.retired(epoch, operator) for operator, _ in certificate.votes)
    return seam if faulty >= 2 * genesis.quorum - len(genesis.committees[0].keys) else None


def _peak_end(size: int, prefix: int) -> int:
    """Returns where the peak that holds the last of `prefix` positions ends, in a tree of at least that size."""
    below = (size ^ (prefix - 1)).bit_length() - 1
    return size >> below << below


class Seams:
    """Checks certificates of retired keys against their seams."""

    def __init__(self, genesis: Genesis) -> None:
        self._genesis = genesis
        self._waymarks: dict[int, _Waymark] = {}  # those that have led to a seam. Near certificates share most.

    async def anchor(self, link: Link, certificate: Certificate, limit_s: float = PATH_S) -> None:
        """Raises unless a verified certificate is beyond doubt, or the node shows it to be in the true history."""
        if not (seam := doubted(self._genesis, certificate)):
            return
        positions = [seam.size - 1]
        while (end := _peak_end(positions[-1], certificate.size)) > certificate.size:
            positions.append(end - 1)
        try:
            waymarks = dict(zip(positions, await asyncio.gather(*(self._waymark(link, at, limit_s) for at in positions)), strict=True))
        except TidewaterError as error:
            code = "pruned" if error.code == "pruned" else "unreachable"
            raise TidewaterError(code, f"retired keys signed its certificate, and it shows no path to their epoch's end: {error}") from error
        proven = seam.root
        for position, (peaks, root) in waymarks.items():
            if root != proven:
                raise bad_proof(f"the receipt of position {position} does not lead to the root with which its epoch ended")
            proven = join_peaks(peaks[: _peak_end(position, certificate.size).bit_count()])
        if proven != certificate.root:
            raise bad_proof("retired keys signed it, and its tree does not begin the one with which their epoch ended")
        self._waymarks = waymarks if len(self._waymarks) + len(waymarks) > _MAX_WAYMARKS else self._waymarks | waymarks

    async def _waymark(self, link: Link, position: int, limit_s: float) -> _Waymark:
        if known := self._waymarks.get(position):
            return known
        receipt = parse_receipt((await link.doors.get(f"v1/positions/{position}", limit_s=limit_s))["receipt"])
        peaks = peaks_before(position, receipt.certificate.size, receipt.path)
        return _Waymark(peaks, join_peaks([*peaks, leaf_of(receipt.entry)]))
