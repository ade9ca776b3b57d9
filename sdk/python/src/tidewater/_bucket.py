"""The twin of protocol/advice's bucket, which plays the same scenarios. Times are milliseconds on one stopwatch."""

# How far ahead of its allowance a client may be as it sends. So copies go before new calls, and a light account's before a busy one's.
# Cancels always go.
CALL_BURST_MS, RESEND_BURST_MS = 250, 500
_LIGHT_BURST_MS, _MAX_DEBT_MS = 375, 2000
_LIGHT_PART = 1 / 8  # an account is light while it offers at most so much of the allowance


class Bucket:
    """Holds a client to its allowance, in weight a second. Zero is no limit."""

    def __init__(self) -> None:
        self._rate = self._debt = self._settled_at = 0.0
        self._offered = [0.0] * 256  # by the first byte of a key, when a light part of the rate will have covered what its account has offered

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

    def burst_of(self, now: float, account: bytes, weight: float) -> float:
        """Notes an account's new calls, whether or not they will be sent, and returns the burst to take them with."""
        ahead = max(self._offered[account[0]] - now, 0)
        if self._rate:
            self._offered[account[0]] = now + min(ahead + 1000 * weight / (_LIGHT_PART * self._rate), _MAX_DEBT_MS)
        return CALL_BURST_MS if ahead > CALL_BURST_MS else _LIGHT_BURST_MS

    def force(self, now: float, weight: float) -> None:
        """Charges for calls that go in any case."""
        self._settle(now)
        self._debt = max(self._debt, min(self._debt + weight, self._rate * _MAX_DEBT_MS / 1000))

    def _settle(self, now: float) -> None:
        self._debt, self._settled_at = max(self._debt - self._rate * max(now - self._settled_at, 0) / 1000, 0), now
