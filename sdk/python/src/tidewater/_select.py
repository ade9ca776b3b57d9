"""Reads the calls of one account or topic, from one follower at a time."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import aclosing, closing
from functools import partial

from ._bytes import STAMPS_PER_MS
from ._clock import stopwatch
from ._errors import TidewaterError
from ._feed import Feed
from ._link import Link
from ._nodes import Nodes
from ._rota import IDLE_PAUSE_S, Rota
from ._selection import Selection, Selector, open_selection

_TIMEOUT_S = 10  # a follower answers within 5 s
_WHOLE_STINT_MS = 5000  # how long a reader takes the whole feed before it asks for a selection again
_UNSIGNED = "not_enabled"  # the follower can get no signatures, or knows of none


async def _fetch(nodes: Nodes, selector: Selector, start: int, link: Link) -> Selection:
    answer = await link.doors.get_bytes("v1/selection", {**selector.query, "from": str(start)}, _TIMEOUT_S)
    return await nodes.verified(link, partial(open_selection, nodes.genesis, answer, selector, start))


async def select(nodes: Nodes, selector: Selector, start: int) -> AsyncGenerator[Selection, None]:
    with closing(Rota(nodes)) as followers:
        while True:
            try:
                selection = await followers.ask(partial(_fetch, nodes, selector, start), _UNSIGNED)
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
                followers.idle(start)
                await asyncio.sleep(IDLE_PAUSE_S)
                continue
            followers.reach(selection.time / STAMPS_PER_MS)
            start = selection.next
            yield selection
