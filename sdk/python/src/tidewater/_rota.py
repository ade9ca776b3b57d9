"""Chooses the follower at which to read a part of the feed."""

import asyncio
from collections.abc import Awaitable, Callable

from ._bytes import T
from ._clock import stopwatch
from ._errors import TidewaterError
from ._link import Link
from ._nodes import Nodes

IDLE_PAUSE_S, _ROUND_PAUSE_S = 0.1, 1
_LASTING = {"pruned", "not_found", "bad_proof", "bad_signature"}  # asking the same node again would not help


class Rota:
    """Asks one follower at a time, and stays with one that answers."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes, self._turn, self.since = nodes, 0, stopwatch()

    def leave(self) -> None:
        self._turn, self.since = (self._turn + 1) % len(self._nodes.links), stopwatch()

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
