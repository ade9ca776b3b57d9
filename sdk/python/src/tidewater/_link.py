"""What the client knows of one node, and what it has yet to write to it."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from math import inf
from random import uniform
from typing import Protocol

from ._clock import BREAK_MS, Reading, stopwatch
from ._doors import Connection, Doors
from ._errors import SHEDDING, TidewaterError
from ._frames import MAX_ITEMS, Advice, Allowance, Counted, DoorList, Frame, Head, Refusals, watch_frame
from ._passes import Passes
from ._urgent import REDIAL_MS, SIDE_REST_MS

_FIRST_REDIAL_MS, _BUSY_REDIAL_MS, _IDLE_REDIAL_MS = 20, 400, 10_000
HEARTBEAT_MS, _LATE_MS = 250, 100
# A probe goes with a write after so many with no word from the node, or so long.
_PROBE_FRAMES, _PROBE_AFTER_MS = 16, 30_000
_BUSY_GAP_MS, _IDLE_GAP_MS = 125, 1000
# How long a probe's answer may take if a busy client has another door, and if not.
_MOVE_MS, _DEAD_MS = 300, 3000
_MAX_TRIP_MS = 1000  # a node cannot delay receipts by seeming further away
# Silence is counted at beats, so that a program that blocks its loop does not blame the node. What a beat is late by counts
# only at the next, when the socket has been read in between.
BEAT_MS = 50
ADVICE_LIFE_MS = 3000
_FIRST_PENALTY_MS, _LAST_PENALTY_MS = 5000, 300_000


class Listener(Protocol):
    def next_frame(self, link: "Link") -> bytes | None:
        """Returns what to write now."""

    async def take(self, link: "Link", frame: Frame) -> None:
        """An error ends the connection, and counts against the node."""

    def lost(self, link: "Link") -> None: ...


class Pace:
    """Tracks whether the client sends often. Other clients must react gently to a late call, as thousands do so at
    once."""

    _gap_ms, _sent_at = float(_IDLE_GAP_MS), -inf

    def note(self) -> None:
        now = stopwatch()
        self._gap_ms += (min(now - self._sent_at, _IDLE_GAP_MS) - self._gap_ms) / 4
        self._sent_at = now

    @property
    def busy(self) -> bool:
        return self._gap_ms < _BUSY_GAP_MS


@dataclass(slots=True, eq=False)
class Tally:
    """Counts the bundles of one connection."""

    offered: bool = False  # the node sends Tallies
    written: int = 0
    probed: int = 0  # how many were written before the last probe, which makes the node count them
    counted: int = 0  # how many the node has admitted or refused


@dataclass(slots=True, eq=False)
class Copy:
    """A bundle's frame, by its number on one connection."""

    link: "Link"
    tally: Tally
    number: int

    @property
    def counted(self) -> bool:
        return self.tally.counted >= self.number

    @property
    def stands(self) -> bool:
        """A Tally of its frame may still come."""
        return self.tally.offered and self.link.tally is self.tally


class Link:
    def __init__(self, doors: Doors, pace: Pace, passes: Passes) -> None:
        self.doors, self._pace, self._passes = doors, pace, passes
        self.limit = "busy"  # the code of its last refusal that shed
        self.shed_at = -inf  # when it last said busy
        self.head: Head | None = None  # set while it is connected
        self.tally = Tally()  # each connection has its own
        self.clock = Reading(self.refresh)
        self.ready_at = self.avoided_until = self.rest_until = 0.0
        self.problem = "no answer"  # why the last connection ended
        self.asks: dict[bytes, None] = {}  # the IDs of the next Watch
        self.wake = asyncio.Event()  # there may be something to write
        self._advice, self.allowance = inf, 0.0
        self.head_at = self._heard_at = self._spoke_at = self._paused_at = 0.0
        self._penalty_ms = _FIRST_PENALTY_MS
        self._unanswered = self._misses = 0
        self._overdue_ms = 0.0
        self._moving = False  # its connection has ended, and another door is yet to be tried
        self._probe_due = False
        self._beat: asyncio.TimerHandle | None = None
        self._cut: asyncio.Timeout | None = None
        self._hurry = asyncio.Event()
        self._dialled_at = stopwatch()
        self._dials: set[asyncio.Task[None]] = set()  # those of `dial_aside`
        self._aside: Connection | None = None  # what one of them has opened in place of the link's dial
        self._side: asyncio.Task[object] | None = None  # the one that serves a side connection
        self.side_probed_at: float | None = None  # when that was sent a probe which it has not answered
        self.resting_by = self.resting_until = -inf  # it only watches the cancels that were made by the one time, until the other
        self._shared = False  # the line has carried one since the node last spoke, so an answer may take twice as long

    @property
    def ready(self) -> bool:
        return self.head is not None and self.head.ready

    @property
    def reachable(self) -> bool:
        """It is connected or moving, or its last failure is too old to refuse a call on. An idle client dials seldom."""
        return bool(self.head or self._side) or self._moving or stopwatch() - self._paused_at > 2 * _BUSY_REDIAL_MS

    @property
    def gone(self) -> bool:
        """It is behind, or has been tried and is down."""
        return not self.ready and (self.head is not None or self._paused_at > 0)

    @property
    def speaking(self) -> bool:
        """It answers when it should."""
        return self.head is not None and self._overdue_ms <= _LATE_MS + self.doors.connect_ms

    def number_copy(self) -> Copy:
        """Counts the bundle that is written next."""
        self.tally.written += 1
        return Copy(self, self.tally, self.tally.written)

    def ask_for_tally(self, number: int) -> None:
        """Asks the node to count the frame of that number. Unlike `probe`, it sets the connection no deadline."""
        if self.tally.offered and self.tally.probed < number:
            self._probe_due = True
            self.wake.set()

    @property
    def confirm_ms(self) -> float:
        """How long a receipt waits for that Tally."""
        return _MOVE_MS + min(self.doors.connect_ms, _MAX_TRIP_MS)

    def advice(self, now: float) -> float:
        """Advice lapses, or one that was lifted unheard would keep a client waiting as in an overload."""
        return self._advice if self._advice < inf and self.speaking and now - self._heard_at < ADVICE_LIFE_MS else inf

    @property
    def strained(self) -> bool:
        """It has lately said that it is overloaded, which would explain a delay."""
        return stopwatch() - max(self.shed_at, self._heard_at if self._advice < inf else -inf) < ADVICE_LIFE_MS

    def refresh(self) -> None:
        """Has a Head come soon, or a connection be tried soon."""
        now = stopwatch()
        if self.head is None:
            if now - self._paused_at >= _BUSY_REDIAL_MS << min(self._misses, 3):
                self._hurry.set()
        elif now - self._heard_at > HEARTBEAT_MS + _LATE_MS:
            self.probe()

    def probe(self) -> None:
        """Asks a connected node for a Head, unless one is on its way."""
        if self.head and not self._beat:
            self._probe_due, self._overdue_ms = True, -BEAT_MS
            self._count_silence()
            self.wake.set()

    def avoid(self) -> None:
        """Puts the node last among those asked for proofs, for longer each time. It still gets every bundle."""
        now = stopwatch()
        if now > self.avoided_until + _LAST_PENALTY_MS:
            self._penalty_ms = _FIRST_PENALTY_MS
        if now >= self.avoided_until:
            self.avoided_until, self._penalty_ms = now + self._penalty_ms, min(2 * self._penalty_ms, _LAST_PENALTY_MS)

    def redial(self) -> None:
        self._hurry.set()
        if self._cut and not self._cut.expired():
            self._cut.reschedule(0)

    def dial_aside(self, serve: Callable[["Link", Connection], Awaitable[None]]) -> None:
        """Seeks another way to a node that keeps a cancel waiting, beside a dial or connection that may be only slow. If the
        link is down it takes the new connection, and otherwise that goes to `serve`. The twin of client/sender/cancel.go."""
        self.refresh()
        if self._unheard and stopwatch() - self._dialled_at >= REDIAL_MS:
            self._dialled_at, dial = stopwatch(), asyncio.create_task(self._open_aside(serve))
            self._dials.add(dial)
            dial.add_done_callback(self._dials.discard)

    async def _open_aside(self, serve: Callable[["Link", Connection], Awaitable[None]]) -> None:
        with suppress(TidewaterError):
            connection, task = await self.doors.connect(), asyncio.current_task()
            if self.head is None and not self._aside:
                self._aside = connection
                self.redial()
                return
            try:
                if self.head and self._unheard:
                    if self._side:
                        self._side.cancel()
                    if self._side and self.side_probed_at and (now := stopwatch()) >= self.resting_until:
                        self.resting_by, self.resting_until, self._shared = now, self.side_probed_at + SIDE_REST_MS, True
                    self._side, self.side_probed_at = task, None
                    await serve(self, connection)
            finally:
                if self._side is task:
                    self._side = None
                await connection.close()

    @property
    def owes(self) -> bool:
        """It is down, or has yet to answer a probe."""
        return self.head is None or self._beat is not None

    @property
    def _unheard(self) -> bool:
        """No connection to the node has answered in time."""
        side_ms = stopwatch() - (self.side_probed_at or inf) if self._side else inf
        return self.head is None or min(self._overdue_ms, side_ms) >= REDIAL_MS

    async def keep(self, listener: Listener) -> None:
        """Keeps a connection up."""
        try:
            await self._keep(listener)
        finally:
            for dial in self._dials:
                dial.cancel()
            await asyncio.gather(*self._dials, *([self._aside.close()] if self._aside else []), return_exceptions=True)

    async def _connect(self) -> Connection:
        connection, self._aside, self._dialled_at = self._aside, None, stopwatch()
        try:
            async with asyncio.timeout(None) as self._cut:
                return connection or await self.doors.connect()
        finally:
            self._cut = None

    async def _keep(self, listener: Listener) -> None:
        pause_ms = _FIRST_REDIAL_MS
        while True:
            try:
                connection = await self._connect()
            except (TidewaterError, TimeoutError) as error:
                self.problem, self._moving = str(error) or self.problem, False
            else:
                if await self._serve(connection, listener) > _DEAD_MS:
                    pause_ms = _FIRST_REDIAL_MS
                self._moving = self.doors.several
                listener.lost(self)
            self._paused_at = stopwatch()
            if not self._aside:
                self._hurry.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(uniform(0.5, 1) * pause_ms / 1000):
                    await self._hurry.wait()
            pause_ms = min(2 * pause_ms, _IDLE_REDIAL_MS)

    @property
    def _patience_ms(self) -> float:
        """A probe waits behind large frames on a thin line, so each miss doubles this."""
        quick = self._pace.busy and self.doors.several
        limit_ms = _DEAD_MS if quick == self.strained else _MOVE_MS if quick else 3 * _DEAD_MS
        return (limit_ms + self.doors.connect_ms) * (1 << min(self._misses, 6))

    def _count_silence(self, beat_at: float = inf, late_ms: float = 0) -> None:
        now = stopwatch() if self._beat else inf  # the probe may not have left before the first beat
        self._overdue_ms += BEAT_MS + late_ms
        if self._overdue_ms >= self._patience_ms * (2 if self._shared else 1):
            self.redial()
        self._beat = asyncio.get_running_loop().call_later(
            BEAT_MS / 1000, self._count_silence, now, max(now - beat_at - BEAT_MS, 0) if beat_at < inf else 0
        )

    def _end_silence(self) -> None:
        if self._beat:
            self._beat.cancel()
        self._beat, self._unanswered, self._overdue_ms, self._shared = None, 0, 0, False

    async def _serve(self, connection: Connection, listener: Listener) -> float:
        """Returns how long the connection lived."""
        self.tally = Tally(connection.tallies)
        began, writer = stopwatch(), asyncio.create_task(self._write(connection, listener))
        frame: Frame = connection.head
        try:
            async with asyncio.timeout(None) as self._cut:
                while True:
                    self._hear(frame)
                    if frame is connection.head and self.doors.connect_ms > BREAK_MS:
                        self.probe()  # the first Head may have waited out a pause
                    await listener.take(self, frame)
                    frame = await connection.next()
        except (TidewaterError, TimeoutError) as error:
            self.problem = str(error) or "it left a probe unanswered, or has moved"
        finally:
            lived_ms, patience_ms = stopwatch() - began, self._patience_ms
            self._misses = self._misses + 1 if self._overdue_ms >= patience_ms and lived_ms < 4 * patience_ms else 0
            self.head, self._cut, self._advice, self.allowance = None, None, inf, 0
            self.tally = Tally()
            self.asks.clear()
            self.clock.end_doubt()
            self._end_silence()
            self.doors.fail()
            self.avoid()
            writer.cancel()
            await connection.close()
        return lived_ms

    def _hear(self, frame: Frame) -> None:
        self._end_silence()
        now = self._spoke_at = stopwatch()
        match frame:
            case Head():
                if not self.ready:
                    self.ready_at = now
                self.clock.hear(frame.clock_ms, frame.ready)
                self.head, self.head_at, self._heard_at = frame, now, now
            case Counted(submits):
                self.tally.counted = min(submits, self.tally.written)
            case Advice(rate):
                self._advice, self._heard_at = rate, now
            case Allowance(rate):
                self.allowance = rate
            case Refusals(items) if items and items[-1][1] in SHEDDING:
                self.limit = items[-1][1]
            case DoorList(urls):
                self.doors.learn(urls)

    async def _write(self, connection: Connection, listener: Listener) -> None:
        """What the socket has no room for stays with the listener, which skips what has ended meanwhile."""
        while True:
            if self.asks:
                ids = list(islice(self.asks, MAX_ITEMS))
                for id in ids:
                    del self.asks[id]
                await connection.send(watch_frame(ids))
            elif self._probe_due:
                self._probe_due, self.tally.probed = False, self.tally.written
                await connection.send(watch_frame([]))
            elif frame := listener.next_frame(self):
                self._unanswered += 1
                if self._unanswered >= _PROBE_FRAMES or stopwatch() - self._heard_at > _PROBE_AFTER_MS:
                    self.refresh()
                for show in connection.shown.due(self._passes):
                    await connection.send(show)
                await connection.send(frame)
            else:
                self.wake.clear()
                await self.wake.wait()
