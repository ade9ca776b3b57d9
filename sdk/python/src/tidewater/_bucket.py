"""The twin of protocol/advice's bucket, which plays the same scenarios. Times are milliseconds on one stopwatch."""

# How far ahead of its allowance a client may be as it sends. So copies go before new calls. Cancels always go.
CALL_BURST_MS, RESEND_BURST_MS = 250, 500
_MAX_DEBT_MS = 2000


class Bucket:
    """Holds a client to its allowance, in weight a second. Zero is no limit."""

    def __init__(self) -> None:
        self._rate = self._debt = self._settled_at = 0.0

    def set_rate(self, now: float, rate: float) -> None:
        if rate != self._rate:
            self._settle(now)
            if self._rate:  # a fall makes a long debt at most twice as long, as at a door
                self._debt = min(self._debt, rate * max(_MAX_DEBT_MS / 1000, 2 * self._debt / self._rate))
            self._rate = rate

    def take(self, now: float, weight: float, burst_ms: float) -> bool:
        """Charges for calls, unless the client is over `burst_ms` ahead. So calls of any weight can go together."""
        self._settle(now)
        if self._debt > self._rate * burst_ms / 1000:
            return False
        self._debt += weight if self._rate else 0
        return True

    def force(self, now: float, weight: float) -> None:
        """Charges for calls that go in any case."""
        self._settle(now)
        self._debt = max(self._debt, min(self._debt + weight, self._rate * _MAX_DEBT_MS / 1000))

    def _settle(self, now: float) -> None:
        self._debt, self._settled_at = max(self._debt - self._rate * max(now - self._settled_at, 0) / 1000, 0), now
