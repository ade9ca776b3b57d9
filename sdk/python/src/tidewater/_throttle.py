"""The twin of protocol/advice's throttle."""

from collections.abc import Sequence
from math import exp, inf

from ._frames import Cutback

HEADROOM, MEMORY_MS = 1.25, 15_000  # an account's usual rate is so many times its mean over so long
_BURST_MS = 250
_LIGHT_RATE = 8  # accounts that send no more each second count as equally light
_MAX_ACCOUNTS = 16_384
_LEAST_SENT, _CHANCE_CALLS = 4, 12  # an account needs so many recent calls for a usual rate, and may run so many ahead by chance

Share = tuple[bytes, float]
"""An account, and how many transactions one of its calls counts as."""


class Throttle:
    """Holds each account to its usual rate plus the operators' advice. It learns usual rates from what passes outside overloads."""

    def __init__(self, now: float) -> None:
        self._sent: dict[bytes, float] = {}  # fading over MEMORY_MS
        self._covered = 0.0  # the time that it covers
        self._paid: dict[bytes, float] = {}  # by when each account will have earned what it sent
        self._offered: dict[bytes, float] = {}  # the same, at the usual rate alone
        self._swept_at = now

    def passes(self, now: float, advice: float, lot: float, shares: Sequence[Share]) -> bool:
        """Reports whether to send calls that go together or not at all. `lot` is from 0 up to 1."""
        elapsed = now - self._swept_at
        if elapsed > 2 * _BURST_MS:
            self._swept_at = now
            self._paid = {account: paid for account, paid in self._paid.items() if paid >= now}
            if advice == inf:
                self._fade(exp(-elapsed / MEMORY_MS))
        if advice == inf:
            for account, weight in shares:
                if account in self._sent or len(self._sent) < _MAX_ACCOUNTS:
                    self._sent[account] = self._sent.get(account, 0) + weight
            return True
        if any(self._paid.get(account, now) > now + _BURST_MS for account, _ in shares):
            return False
        for account, weight in shares:
            self._paid[account] = max(self._paid.get(account, now), now) + weight * 1000 / (self._usual(account) + max(advice, _LIGHT_RATE))
        return _LIGHT_RATE * lot < advice  # light accounts are too many to count, so below their rate they draw lots

    def cuts_back(self, now: float, cutback: Cutback, lot: float, shares: Sequence[Share]) -> bool:
        """Reports whether a cutback holds back calls that go together. They have the mean of their parts, and one lot."""
        if cutback.usual + cutback.rest == 0:
            return False
        return sum(share[1] * ((cutback.usual if self._within_usual(now, *share) else cutback.rest) - lot) for share in shares) > 0

    def _within_usual(self, now: float, account: bytes, weight: float) -> bool:
        """Takes a call from its account's usual rate, and reports whether that had any left."""
        if self._sent.get(account, 0) < _LEAST_SENT or self._covered < 1000:
            return False
        cost = weight * 1000 / self._usual(account)
        slack, ahead = _BURST_MS + min(_CHANCE_CALLS * cost, 1000), max(self._offered.get(account, now) - now, 0)
        if ahead <= slack:
            self._offered[account] = now + ahead + cost
        return ahead <= slack

    def _usual(self, account: bytes) -> float:
        return HEADROOM * self._sent.get(account, 0) * 1000 / max(self._covered, 1000)

    def _fade(self, kept: float) -> None:
        self._offered.clear()
        self._covered = self._covered * kept + MEMORY_MS * (1 - kept)
        self._sent = {account: sent * kept for account, sent in self._sent.items() if sent * kept >= 1}
