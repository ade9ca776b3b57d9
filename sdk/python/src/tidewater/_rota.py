"""Chooses the follower at which to read a part of the feed."""

import asyncio
from collections.abc import Awaitable, Callable
from math import inf
from time import time

from ._bytes import T
from ._clock import stopwatch
from ._errors import TidewaterError
from ._link import Link
from ._nodes import Nodes
from ._progress import Dues, Progress

IDLE_PAUSE_S, _ROUND_PAUSE_S = 0.1, 1
# A reader leaves a follower that has had it for _STALE_MS, and whose last selection is older than that,
# unless the feed's time has passed _LEAST_PACE times as fast as the clock. The next follower may hang for longer.
_STALE_MS, _LEAST_PACE = 3000, 1.25
_LASTING = {"pruned", "not_found", "bad_proof", "bad_signature"}  # asking the same node again would not help


class Rota:
    """Asks one follower at a time, and stays with one that answers."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes, self._turn, self._dues = nodes, 0, Dues(nodes)
        # The follower has been judged from _since, when the reader was at the feed's time _mark. It is now at _reached.
        self._since, self._mark, self._reached = stopwatch(), 0.0, 0.0

    def leave(self) -> None:
        self._turn, self._since, self._mark = (self._turn + 1) % len(self._nodes.links), stopwatch(), self._reached

    def reach(self, at_ms: float) -> None:
        """Notes the time up to which a selection reaches, and leaves a follower that keeps the reader behind."""
        self._reached, self._mark, spent = at_ms, self._mark or at_ms, stopwatch() - self._since
        if min(spent, time() * 1000 - at_ms) <= _STALE_MS:
            return
        if at_ms - self._mark < _LEAST_PACE * spent:
            self.leave()
        else:
            self._since, self._mark = stopwatch(), at_ms

    def idle(self, start: int) -> None:
        """Notes that a follower gave nothing from a position on, and leaves it if the feed has grown."""
        link = self._nodes.links[self._turn]
        self._nodes.refresh()
        if self._dues.owed(link).size > start:
            self.leave()
        else:
            self._dues.check(link, self._dues.claimed(), Progress(start, inf))

    def close(self) -> None:
        self._dues.close()

    async def ask(self, request: Callable[[Link], Awaitable[T]], ending: str = "") -> T:
        """Gives up after a round in which no node could ever do better, and after one in which any gave the code `ending`."""
        while True:
            failures: dict[str, TidewaterError] = {}
            for _ in self._nodes.links:
                self._nodes.check_open()
                try:
                    return await request(self._nodes.links[self._turn])
                except TidewaterError as error:
                    failures[error.code] = last = error
                    self.leave()
            if ending in failures or failures.keys() <= _LASTING:
                raise failures.get(ending, last)
            await asyncio.sleep(_ROUND_PAUSE_S)
