"""A node says nothing while it reads a frame, so a silent connection may be hung or only slow. To replace a slow one would begin its
frame again. So it stays, and a side connection carries only the cancels, and brings their outcomes. The twin of client/sender/side.go."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress

from ._clock import stopwatch
from ._doors import Connection
from ._errors import TidewaterError
from ._flight import Flight
from ._frames import MAX_ITEMS, Frame, Proof, submit_frame, watch_frame
from ._link import BEAT_MS, Link
from ._never import Statement
from ._nodes import Nodes

_ROUND_MS = 400  # the node may have refused some, so all are offered again this often
_IDLE_MS = 2000  # it ends after so long with no cancel to carry, which is the time to place another


async def serve_side(nodes: Nodes, flights: Collection[Flight], take: Callable[[Link, Frame], Awaitable[None]], link: Link, side: Connection) -> None:
    """Runs a link's side connection until it fails or is no longer needed."""

    async def hear() -> None:
        with suppress(TidewaterError):
            while True:
                frame = await side.next()
                link.side_probed_at = None
                if isinstance(frame, Proof | Statement):  # only what proves itself counts, since the rest is of one connection
                    await take(link, frame)

    reader, offered = asyncio.create_task(hear()), set[Flight]()
    round_at = written_at = stopwatch()
    try:
        while link.owes and not reader.done() and (now := stopwatch()) - written_at <= _IDLE_MS:
            if link.side_probed_at is None and now - round_at >= _ROUND_MS:
                offered, round_at = set(), now
            if due := [flight for flight in flights if flight.urgent and flight not in offered]:
                offered.update(due)
                link.side_probed_at, written_at = link.side_probed_at or now, now
                await _offer(nodes, link, side, due)
            await asyncio.sleep(BEAT_MS / 1000)
    finally:
        reader.cancel()


async def _offer(nodes: Nodes, link: Link, side: Connection, cancels: list[Flight]) -> None:
    clock, frames = nodes.clock_ms(), side.shown.due(nodes.passes)
    watched, resting = list[bytes](), stopwatch() < link.resting_until
    for flight in cancels:
        if flight.expiry < clock or (resting and flight.made_at <= link.resting_by):
            watched.append(flight.id)
        else:
            flight.wrote.add(link)
            frames.append(submit_frame(flight.data, True))
    frames += [watch_frame(watched[start : start + MAX_ITEMS]) for start in range(0, len(watched), MAX_ITEMS)]
    for frame in (*frames, watch_frame([])):
        await side.send(frame)
