import time

_CLOCK: int | None = getattr(time, "CLOCK_BOOTTIME", getattr(time, "CLOCK_MONOTONIC", None))


def stopwatch() -> float:
    """Counts milliseconds. Nobody can set it, and unlike `time.monotonic` it runs while the machine sleeps."""
    return 1000 * (time.monotonic() if _CLOCK is None else time.clock_gettime(_CLOCK))
