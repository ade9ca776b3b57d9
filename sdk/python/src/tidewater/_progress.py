"""Any named node may claim a longer feed than there is. If that counted against the others, a reader would leave the honest ones.
So it owes only what it claims itself, and what a certificate proves. The twin of client/progress.go."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from ._bytes import STAMPS_PER_MS
from ._certificate import parse_certificate
from ._errors import TidewaterError
from ._link import Link
from ._nodes import Nodes

_SEEK_PAUSE_S = 1  # follows each request for a certificate, so that a liar causes few


class Progress(NamedTuple):
    """How far a feed has got."""

    size: int = 0
    time_ms: float = 0

    def furthest(self, other: "Progress") -> "Progress":
        return Progress(max(self.size, other.size), max(self.time_ms, other.time_ms))

    def short_of(self, other: "Progress") -> bool:
        return self.size < other.size or self.time_ms < other.time_ms


def _claim(link: Link) -> Progress:
    return Progress(link.head.size, link.head.time_ms) if link.head else Progress()


class Dues:
    """What one reader may ask of each node. The reader must close it."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes, self._proved = nodes, Progress()
        self._seeking: dict[Link, asyncio.Task[None]] = {}

    def claimed(self) -> Progress:
        """Returns what the nodes' Heads say together."""
        return Progress(self._nodes.size(), self._nodes.final_ms())

    def owed(self, link: Link) -> Progress:
        """Returns what a node can give by now, if it is honest and current."""
        return _claim(link).furthest(self._proved) if self._nodes.named else self.claimed()

    def check(self, source: Link, claimed: Progress, reader: Progress) -> None:
        """Asks the other named nodes, in the background, to prove their claim that the feed is past the reader."""
        if self._nodes.named and reader.short_of(claimed):
            for link in self._nodes.links:
                if link is not source and reader.short_of(_claim(link)) and (link not in self._seeking or self._seeking[link].done()):
                    self._seeking[link] = asyncio.create_task(self._seek(link))

    def close(self) -> None:
        for task in self._seeking.values():
            task.cancel()

    async def _seek(self, link: Link) -> None:
        with suppress(TidewaterError):
            self._nodes.check_open()
            certificate = parse_certificate(await link.doors.get("v1/certificate"))
            await self._nodes.verified(link, lambda: self._nodes.genesis.check_certificate(certificate))
            self._proved = self._proved.furthest(Progress(certificate.size, certificate.time / STAMPS_PER_MS))
        await asyncio.sleep(_SEEK_PAUSE_S)
