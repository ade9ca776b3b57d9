"""The settled time, in Unix milliseconds.

From edition 8 it may be limited: it counts only for delays that every earlier entry has served in full. A limit has a code, which is
the time's fraction in 64ths. The time is also that many milliseconds early.
"""

from math import inf

from ._bytes import STAMPS_PER_MS

_MAX_CODE, _CODES = 62, 64


def entry_code(time: int) -> int:
    """From edition 8, an entry spends its longest lags on the codes, but for the very longest."""
    digits = time % STAMPS_PER_MS
    return _MAX_CODE + 1 - digits if 0 < digits <= _MAX_CODE else 0


def settled_before(time: int, code: int) -> float:
    return _limited(sum(divmod(time, STAMPS_PER_MS)) - 10_000, code)


def settled_after(stamp: int) -> float:
    digits = stamp % STAMPS_PER_MS
    return _limited((stamp + 1) // STAMPS_PER_MS, digits if digits <= _MAX_CODE else 0)


def releases(settled_ms: float, time: int, length_ms: int) -> bool:
    """Says whether a settled time ends the delay of a call whose entry has this time."""
    whole, code = divmod(int(settled_ms * _CODES), _CODES)
    return length_ms <= _longest_delay_ms(code) and time <= (whole + code - length_ms) * STAMPS_PER_MS


def _limited(ms: int, code: int) -> float:
    if code == 1:  # it allows no delay, so it tells nothing
        return 0
    return ms + code / _CODES if code else ms


def _longest_delay_ms(code: int) -> float:
    """Gives 200, 250, 300 and 350 ms, then twice those, and so on. Code 0 sets no limit."""
    doublings, step = divmod(code - 2, 4)
    return (200 + 50 * step) * 2.0**doublings if code else inf
