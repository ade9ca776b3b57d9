"""The twins of protocol/advice's window and budget, which play the same scenarios. Times are milliseconds on one stopwatch."""

from math import exp, inf

from ._throttle import HEADROOM, MEMORY_MS

FLOOR = 64  # calls that a client may always have open
_LAG_LIMIT_MS = 500  # this and two ticks are how much longer than usual a receipt may take
_MANY_REFUSALS = 0.25  # for each receipt
_FLOOD_FACTOR = 2  # a client floods if it offers more than usual, and so many times what gets receipts


class _Offer:
    """Measures the rate of a client's calls, sent or not."""

    def __init__(self, now: float) -> None:
        self._at = now
        self._lately = self._calm = self._covered = 0.0

    def add(self, now: float, calls: int, calm: bool) -> None:
        elapsed, self._at = now - self._at, now
        self._lately = self._lately * exp(-elapsed / 1000) + calls
        if calm:
            kept = exp(-elapsed / MEMORY_MS)
            self._calm, self._covered = self._calm * kept + calls, self._covered * kept + MEMORY_MS * (1 - kept)

    def exceeds(self, per_second: float) -> bool:
        """Reports whether it is over both its usual rate and that one."""
        return self._lately > max(per_second, HEADROOM * 1000 * self._calm / max(self._covered, MEMORY_MS / 4))


class Window:
    """Bounds a client's open calls in an overload, to as many as lately got receipts in one horizon: its usual wait and a limit on lag."""

    def __init__(self, now: float, tick_ms: int) -> None:
        self._lag = _LAG_LIMIT_MS + 2 * tick_ms
        self._offer = _Offer(now)
        self._usual = 2.0 * self._lag  # the shortest recent wait
        self._least, self._most = inf, 0.0  # of the waits in this sample
        self._rate = self._refused = 0.0  # receipts and refusals a millisecond
        self._sampled_at = self._answered_at = self._roomy_at = now
        self._receipt_at = -inf
        self._full_at = self._queued_at = self._wary_until = 0.0
        self.overloaded = self._stalled = self._held = False

    @property
    def _horizon(self) -> float:
        return self._usual + self._lag

    @property
    def refusing(self) -> bool:
        """Operators have lately refused over one call for ten receipts."""
        return self.overloaded and 10 * self._refused > self._rate

    @property
    def _blamed(self) -> bool:
        return self.overloaded and (self._offer.exceeds(0) or self._refused > _MANY_REFUSALS * self._rate)

    @property
    def _reach(self) -> float:
        """The wait for which the window has room."""
        return (1 if self._blamed else 2) * self._horizon

    def admit(self, now: float, calls: int, open: int, oldest_ms: float) -> bool:
        """Reports whether to send so many calls, while `open` others await an outcome and the oldest has waited so long."""
        self._offer.add(now, calls, not self.overloaded)
        if oldest_ms > self._usual + self._lag / 2:
            self._queued_at = now
        if now - min(self._full_at, self._queued_at) > self._horizon:
            self._stalled = self.overloaded = False
        if open < max(self._rate * self._reach, FLOOR):
            self._roomy_at = now
            return True
        self._full_at = now
        if oldest_ms > self._reach and now - self._roomy_at > self._horizon:
            self._stalled = True
        return not self._stalled and not self._blamed

    def behind(self, now: float, open: int, own: int, first_ms: float, slack_ms: float) -> bool:
        """Reports whether a chain's new call would wait longer than usual by over the slack. It has `own` calls, and its first has waited so long."""
        limit, horizon = self._usual + max(self._lag, slack_ms), self._horizon
        if first_ms > max(limit, 4 * horizon):
            return True  # an outage says nothing of a queue after it
        queued = first_ms > self._usual + self._lag / 2
        if queued:
            self._wary_until = now + horizon
        # A standing queue must not pass for a longer way. So it is shortened in the second half of each sample.
        flooding = self._offer.exceeds(_FLOOD_FACTOR * self._rate * 1000)
        testing = self._held and (flooding or (queued and self._least > self._usual)) and now - self._sampled_at > 2 * horizon
        room = max(self._rate * (limit - self._lag if testing else limit), FLOOR)
        behind = first_ms > limit or (now < self._wary_until and (queued or own >= FLOOR) and open >= room)
        self._held |= behind
        if behind and flooding:
            self._wary_until = now + horizon
        return behind

    def receipt(self, now: float, wait_ms: float, calls: int) -> None:
        # The first receipts after an outage are all late, and say nothing of the way.
        if now - max(self._receipt_at, self._sampled_at) > 4 * self._horizon:
            self._sampled_at = now
        self._receipt_at = now
        self._count(now, calls, 0)
        self._least, self._most, self._usual = min(self._least, wait_ms), max(self._most, wait_ms), min(self._usual, wait_ms)
        if now - self._sampled_at < 4 * self._horizon:
            return
        # A full window keeps waits near its reach, which must not pass for usual. If all are beyond it, the way has grown longer.
        calm = not self._stalled and not self.overloaded and (not self._held or self._most - self._least < self._lag / 2)
        if calm or self._least > self._reach:
            self._usual = self._least
        self._least, self._most, self._sampled_at, self._held = inf, 0.0, now, False

    def busy(self, now: float, calls: int) -> None:
        """Notes that more operators than can lie refused calls as busy."""
        self._count(now, 0, calls)
        self.overloaded, self._full_at, self._queued_at = True, now, now

    def _count(self, now: float, receipts: int, refusals: int) -> None:
        """A long silence counts as a short one: it shows a stall or an idle client, and not what the network carries."""
        memory = self._horizon
        kept = exp(-min(now - self._answered_at, self._lag / 2) / memory)
        self._rate, self._refused, self._answered_at = self._rate * kept + receipts / memory, self._refused * kept + refusals / memory, now


class Budget:
    """Keeps the work that trouble causes to a small share of the work that succeeds. It earns `rate` each millisecond."""

    def __init__(self, rate: float = 1) -> None:
        self._rate = rate
        self._debt = self._settled_at = 0.0

    def take(self, now: float, cost: float, credit: float) -> bool:
        self.repay(self._rate * max(now - self._settled_at, 0))
        self._settled_at = now
        if self._debt >= credit:
            return False
        self._debt += cost
        return True

    def earn(self, receipts: int) -> None:
        self.repay(0.1 * receipts)

    def repay(self, cost: float) -> None:
        self._debt = max(self._debt - cost, 0)
