"""Reads the feed, and moves between nodes as they fail. The cursor only moves past what was verified."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import aclosing, closing
from functools import partial
from math import inf

from ._bytes import STAMPS_PER_MS
from ._clock import stopwatch
from ._doors import Connection
from ._errors import TidewaterError
from ._frames import Kind, Proof, follow_frame
from ._link import HEARTBEAT_MS, Link
from ._nodes import Nodes
from ._page import Page, open_page
from ._progress import Dues, Progress
from ._seam import PATH_S

_TRIAL_MS = 1500  # the reader judges a node after each trial, which is this much waiting
# The trial doubles with each node that times out, up to the first limit. The second applies once more than f nodes have
# fallen silent: one of them is honest, so the reader's own line is slow.
_LONG_TRIAL_MS, _SLOW_LINE_TRIAL_MS = 2 * _TRIAL_MS, 128 * _TRIAL_MS
_LEAST_PROGRESS = 500  # entries that a node must give in a trial, if it is still behind after it
_TRIALS_A_STINT = 4  # after this many trials behind, try another node, since this one may be slow on purpose
_MAX_PAUSE_MS = 1000  # the pause between two rounds of the nodes doubles up to this, while they all fail at once
_PRUNED_PATIENCE_MS = 30_000  # a node that still has a pruned position may be restarting


class Feed:
    def __init__(self, nodes: Nodes, cursor: int, settled: bool, check_signatures: bool) -> None:
        self._nodes, self._cursor, self._settled, self._check_signatures = nodes, cursor, settled, check_signatures
        self._trial_ms, self._dues = _TRIAL_MS, Dues(nodes)
        self._height, self._time_ms = -1, 0.0 if settled else inf  # of the last block that the reader has had whole
        self._tried: set[Link] = set()  # nodes that were read since the feed was last current
        # The nodes that fell silent at the next position, and those that have pruned it or sent a badly signed copy.
        self._silent: set[Link] = set()
        self._lacking: dict[Link, TidewaterError] = {}
        self._doomed_at = inf

    async def pages(self) -> AsyncGenerator[Page, None]:
        pause_ms, began = HEARTBEAT_MS / 2, stopwatch()
        while True:
            self._nodes.check_open()
            self._check_hope()
            link = next((link for link in self._nodes.ranked() if link not in self._tried), None)
            if link is None:
                self._tried.clear()
                pause_ms = HEARTBEAT_MS if stopwatch() - began > _MAX_PAUSE_MS else min(2 * pause_ms, _MAX_PAUSE_MS)
                await asyncio.sleep(pause_ms / 1000)
                began = stopwatch()
                continue
            try:
                with closing(self._dues):
                    async with aclosing(self._stint(link)) as stint:
                        async for page in stint:
                            yield page
            except TimeoutError:  # on a slow line, a long page looks like silence
                self._silent.add(link)
                self._allow_more(_SLOW_LINE_TRIAL_MS if len(self._silent) > self._nodes.faulty else _LONG_TRIAL_MS)
                self._blame(link, TidewaterError("timeout", "no page in time"))
            except TidewaterError as error:
                self._blame(link, error)

    def _check_hope(self) -> None:
        count, faulty, errors = len(self._nodes.links), self._nodes.faulty, list(self._lacking.values())
        codes = [error.code for error in errors]
        if len(codes) >= count - faulty:
            self._doomed_at = min(self._doomed_at, stopwatch())
        if len(codes) == count or stopwatch() - self._doomed_at > _PRUNED_PATIENCE_MS:
            code = "bad_signature" if codes.count("bad_signature") > faulty else "pruned"
            raise TidewaterError(code, f"no node that answers has a valid copy of position {self._cursor}") from errors[-1]

    def _blame(self, link: Link, error: TidewaterError) -> None:
        self._tried.add(link)
        if error.code in ("pruned", "bad_signature"):
            self._lacking[link] = error
        if error.code != "pruned":
            link.avoid()

    def _allow_more(self, limit_ms: int) -> None:
        self._trial_ms = min(2 * self._trial_ms, max(self._trial_ms, limit_ms))

    async def _stint(self, link: Link) -> AsyncGenerator[Page, None]:
        """Reads from one node, on a separate connection so that pages never hold up receipts."""
        nodes = self._nodes
        async with asyncio.timeout(2 * self._trial_ms / 1000):
            connection = await link.doors.connect(self._settled)
        try:
            await connection.send(follow_frame(self._cursor))
            trials_behind = 0
            while trials_behind < _TRIALS_A_STINT or len(nodes.links) == 1:
                trial = _Trial(self._dues, link, self._cursor, self._time_ms)
                while trial.waited_ms < self._trial_ms:
                    began = stopwatch()
                    page = await self._next_page(link, connection)
                    trial.waited_ms += (waited_ms := stopwatch() - began)  # leaves out the time that the caller spends on a page
                    if page:
                        if waited_ms < self._trial_ms / 4:
                            self._trial_ms = max(self._trial_ms // 2, _TRIAL_MS)
                        yield page
                    if trial.waited_ms > self._trial_ms / 2:
                        nodes.refresh()  # an idle client hears no Heads unasked
                        self._dues.check(link, trial.claimed, Progress(self._cursor, self._time_ms))
                trials_behind = trials_behind + 1 if self._judge(link, trial) else 0
            self._tried.add(link)
            if len(self._tried) > max(nodes.faulty, 1):  # take turns among the nearest f+1, one of which is honest
                self._tried.clear()
        finally:
            await connection.close()

    def _judge(self, link: Link, trial: "_Trial") -> bool:
        """Reports whether the feed is behind, and raises if the node holds pages back or trickles them."""
        size, short = self._dues.owed(link).size, self._cursor < trial.size
        if not short and (self._cursor != size or self._time_ms >= trial.final_ms):
            self._tried.clear()
            self._silent.clear()
            self._trial_ms = max(self._trial_ms // 2, _TRIAL_MS)
            return False
        # If no position is missing, only empty blocks are. The reader must then gain on the clock.
        if self._cursor - trial.cursor >= max(_LEAST_PROGRESS, size - trial.size) if short else self._time_ms - trial.time_ms > trial.waited_ms:
            return True
        self._allow_more(_LONG_TRIAL_MS)
        raise TidewaterError("behind", f"the node gave the feed up to {self._cursor} of {size}")

    async def _next_page(self, link: Link, connection: Connection) -> Page | None:
        self._nodes.check_open()
        async with asyncio.timeout(2 * self._trial_ms / 1000):
            frame = await connection.next()
            if isinstance(frame, TidewaterError):
                raise frame
            if not isinstance(frame, Proof) or (frame.kind == Kind.CAUGHT_UP and (not self._settled or frame.certificate.height <= self._height)):
                return None
            page = await self._nodes.verified(link, partial(open_page, self._nodes.genesis, frame, self._cursor, self._check_signatures))
        async with asyncio.timeout(limit_s := PATH_S + self._trial_ms / 1000):  # a late path lengthens the trial, as a late page does
            await self._nodes.seams.anchor(link, page.certificate, limit_s)
        self._cursor, self._doomed_at = page.next, inf
        self._silent.clear()
        self._lacking.clear()
        if self._settled and page.next == page.certificate.size:
            self._height, self._time_ms = page.certificate.height, page.certificate.time / STAMPS_PER_MS
        return page


class _Trial:
    """Where the reader was as a trial began, what the node owed then, and what all nodes claimed."""

    def __init__(self, dues: Dues, link: Link, cursor: int, time_ms: float) -> None:
        self.cursor, self.time_ms, self.claimed = cursor, time_ms, dues.claimed()
        self.size, self.final_ms = dues.owed(link)
        self.waited_ms = 0.0
