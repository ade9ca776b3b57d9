"""The twin of protocol/advice's budget, which plays the same scenarios. Times are milliseconds on one stopwatch."""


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
