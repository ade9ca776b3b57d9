"""Reads the calls of one account or topic, from one follower at a time."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing
from functools import partial
from time import time

from ._bytes import STAMPS_PER_MS, T
from ._clock import stopwatch
from ._errors import TidewaterError
from ._feed import Feed
from ._link import Link
from ._nodes import Nodes
from ._selection import Selection, Selector, open_selection

_TIMEOUT_S = 10  # a follower answers within 5 s
_IDLE_PAUSE_S, _ROUND_PAUSE_S = 0.1, 1
_STALE_MS = 3000  # a reader leaves a follower that has had it this long, and whose last selection is older than that
_WHOLE_STINT_MS = 5000  # how long a reader takes the whole feed before it asks for a selection again
_LASTING = {"pruned", "not_found", "bad_proof", "bad_signature"}  # asking the same node again would not help
_UNSIGNED = "not_enabled"  # the follower can get no signatures, or knows of none


class Rota:
    """Asks one follower at a time, and stays with one that answers."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes, self._turn, self.since = nodes, 0, stopwatch()

    def leave(self) -> None:
        self._turn, self.since = (self._turn + 1) % len(self._nodes.links), stopwatch()

    async def ask(self, request: Callable[[Link], Awaitable[T]]) -> T:
        """Gives up after a round in which no node could ever do better, and after one in which any had no signatures."""
        while True:
            failures: dict[str, TidewaterError] = {}
            for _ in self._nodes.links:
                self._nodes.check_open()
                try:
                    return await request(self._nodes.links[self._turn])
                except TidewaterError as error:
                    failures[error.code] = last = error
                    self.leave()
            if _UNSIGNED in failures or failures.keys() <= _LASTING:
                raise failures.get(_UNSIGNED, last)
            await asyncio.sleep(_ROUND_PAUSE_S)


async def _fetch(nodes: Nodes, selector: Selector, start: int, link: Link) -> Selection:
    answer = await link.doors.get_bytes("v1/selection", {**selector.query, "from": str(start)}, _TIMEOUT_S)
    return await nodes.verified(link, partial(open_selection, nodes.genesis, answer, selector, start))


async def select(nodes: Nodes, selector: Selector, start: int) -> AsyncGenerator[Selection, None]:
    followers = Rota(nodes)
    while True:
        try:
            selection = await followers.ask(partial(_fetch, nodes, selector, start))
        except TidewaterError as error:
            if error.code != _UNSIGNED:
                raise
            began = stopwatch()
            async with aclosing(Feed(nodes, start, settled=False, check_signatures=False).pages()) as pages:
                async for page in pages:
                    start = page.next
                    yield Selection([found for found in page.entries if selector.matches(found[1])], start, page.entries[-1][0].time)
                    if stopwatch() - began > _WHOLE_STINT_MS:
                        break
            continue
        if selection.next == start:
            nodes.refresh()
            if any(link.head and link.head.size > start for link in nodes.links):  # or the feed is only idle
                followers.leave()
            await asyncio.sleep(_IDLE_PAUSE_S)
            continue
        if min(stopwatch() - followers.since, time() * 1000 - selection.time / STAMPS_PER_MS) > _STALE_MS:
            followers.leave()
        start = selection.next
        yield selection
