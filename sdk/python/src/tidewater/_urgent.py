"""The twin of protocol/advice/urgent.go."""

LEAST_CANCEL_LIFE_MS = 500  # it outlasts any stall that operators do not heed
REDIAL_MS = 1000  # how long a client with a cancel waits for a dial or an answer, before it dials again beside that
SIDE_REST_MS = 3000  # how long cancels rest once a side connection has fallen silent with them, as they may be too large for the line
_URGENT_BITS = 15  # a bundle is urgent if the last four bits of its expiry are set


def _marked_expiry(latest_ms: float, urgent: bool) -> int:
    """Returns the last expiry, up to `latest_ms`, that has the mark or lacks it."""
    expiry = int(latest_ms)
    while (expiry % 16 == _URGENT_BITS) != urgent:
        expiry -= 1
    return expiry


def expiry_after(after_ms: int, wanted_ms: float, furthest_ms: float, urgent: bool) -> int:
    """An urgent expiry is rounded up to the mark. Others stay under the last mark before `furthest_ms`, so that their cancels fit."""
    own_ms = min(wanted_ms, _marked_expiry(furthest_ms, urgent=True))
    if urgent:
        return _marked_expiry(max(own_ms, after_ms) + _URGENT_BITS, urgent=True)
    return max(_marked_expiry(own_ms, urgent=False), after_ms)
