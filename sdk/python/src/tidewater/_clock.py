"""Every clock is kept as its lead over the stopwatch. The twin of client/sender/clock.go."""

import asyncio
import time
from collections.abc import Callable
from math import inf

MAX_SKEW_MS = 1000  # with a clock that is further off, calls would expire on the way, or live longer than their owner meant
# The program must run for _DOUBT_MS, with no break over BREAK_MS, before it believes that a node's clock has gone back.
_DOUBT_MS, BREAK_MS, _BEAT_MS = 2000, 500, 100
_SLEW_PARTS = 100  # a node's clock loses at most one part in so many against the stopwatch

_CLOCK: int | None = getattr(time, "CLOCK_BOOTTIME", getattr(time, "CLOCK_MONOTONIC", None))


def stopwatch() -> float:
    """Counts milliseconds. Nobody can set it, and unlike `time.monotonic` it runs while the machine sleeps."""
    return 1000 * (time.monotonic() if _CLOCK is None else time.clock_gettime(_CLOCK))


class Reading:
    """What the client knows of one node's clock."""

    def __init__(self, ask_again: Callable[[], None]) -> None:
        self.lead_ms = self._heard_at = 0.0
        self._ask_again = ask_again
        self._sure = False  # it is from a ready node; one that is not ready may have just woken, with an old clock
        self._doubted_at = self._awake_at = -inf  # while the node's Heads seem old, the program has run between these
        self._peak_ms = 0.0  # the highest lead since a Head that was surely new
        self._asked_at: float | None = None  # when the client last sought such a Head
        self._timer: asyncio.TimerHandle | None = None

    def hear(self, clock_ms: float, ready: bool) -> None:
        """A Head can be late but never early, so a clock that seems to have gone back is not believed at once. The Head may
        have waited out a pause of this program, which would then sign calls that have expired."""
        now = stopwatch()
        lead_ms, slew_ms, self._heard_at = clock_ms - now, (now - self._heard_at) / _SLEW_PARTS, now
        fell = self._sure and ready and lead_ms < self.lead_ms - MAX_SKEW_MS
        doubts = fell and not self._has_run()
        if not self._sure:
            self.lead_ms, self._peak_ms, self._sure = lead_ms, lead_ms, ready
        elif ready and not doubts:
            self.lead_ms = lead_ms if fell else max(lead_ms, self.lead_ms - slew_ms)
        if self.lead_ms > self._peak_ms or (self._asked_at is not None and now - self._asked_at < BREAK_MS):
            self._peak_ms = self.lead_ms
        self._asked_at = None
        if not doubts:
            self.end_doubt()
        # On a slow line every Head is late, so the client goes on asking until the line is quick again.
        if not self._timer and (doubts or self._peak_ms - self.lead_ms > BREAK_MS):
            self._beat()

    def end_doubt(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer, self._awake_at = None, -inf

    def _has_run(self) -> bool:
        """Notes that the program is running. It reports whether it has run for long enough to have read every old Head."""
        now = stopwatch()
        if now - self._awake_at > BREAK_MS:
            self._doubted_at = now
        self._awake_at = now
        return now - self._doubted_at >= _DOUBT_MS

    def _beat(self) -> None:
        now, self._timer = stopwatch(), asyncio.get_running_loop().call_later(_BEAT_MS / 1000, self._beat)
        # After a silence no earlier Head is on its way, so a quick answer is new.
        if (silent := now - self._heard_at >= _DOUBT_MS) and self._asked_at is None:
            self._asked_at = now
        if (self._awake_at > -inf and self._has_run()) or silent:
            self._ask_again()
