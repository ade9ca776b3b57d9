"""The passes that a client carries, and shows to the nodes that name issuers: docs/passes.md."""

import re
from collections.abc import Sequence
from math import inf

from ._bytes import tag
from ._clock import stopwatch
from ._errors import TidewaterError, malformed
from ._frames import Frame, Issuers, Refusals, show_pass_frame
from ._keys import signed_by

_NETWORK, _ISSUER, _ACCOUNT, _QUOTA, _EXPIRY, _SIGNATURE, _SIZE = 1, 9, 41, 73, 81, 89, 153  # where the fields start
_MAX_PASSES = 4096  # past that, the one that was carried first is dropped
_FIRST_PAUSE_MS, _LAST_PAUSE_MS = 500, 60_000  # a node that has lost a pass says no_pass, and is then shown it again, but ever less often


class Passes:
    def __init__(self, network: bytes) -> None:
        self._network = network
        self.version = 0  # counts the changes
        self.frames: dict[bytes, bytes] = {}  # that show them, by issuer and account

    def carry(self, texts: Sequence[str]) -> None:
        for data in [self._verify(text) for text in texts]:
            holding, frame = data[_ISSUER:_QUOTA], show_pass_frame(data)
            self.frames[holding] = max(frame, self.frames.pop(holding, frame), key=lambda it: it[-_SIZE:][_EXPIRY:_SIGNATURE])
            if len(self.frames) > _MAX_PASSES:
                del self.frames[next(iter(self.frames))]
        self.version += 1

    def _verify(self, text: str) -> bytes:
        digits = text.strip("\ufeff \t\r\n") if isinstance(text, str) else ""
        if len(digits) != 2 * _SIZE or not re.fullmatch("01[0-9a-fA-F]*", digits):
            raise malformed(f"a pass is {2 * _SIZE} hex digits, as tidewater pass issue prints it")
        data = bytes.fromhex(digits)
        if not self._network.startswith(data[_NETWORK:_ISSUER]):
            raise TidewaterError("wrong_network", "the pass is for another network")
        if not signed_by(data[_ISSUER:_ACCOUNT], data[_SIGNATURE:], tag("pass") + self._network + data[:_SIGNATURE]):
            raise TidewaterError("bad_signature", "the pass was not signed by its issuer")
        return data


class Shown:
    """What one connection's node knows of the passes."""

    def __init__(self) -> None:
        self._frames: set[bytes] | None = None  # until the node names issuers
        self._version, self._rest_until, self._pause_ms = 0, -inf, _FIRST_PAUSE_MS

    def hear(self, frame: Frame) -> None:
        match frame:
            case Issuers():
                self._frames, self._version = set(), 0
            case Refusals(items) if self._frames and stopwatch() >= self._rest_until and any(code == "no_pass" for _, code in items):
                self._frames, self._version = set(), 0
                self._rest_until, self._pause_ms = stopwatch() + self._pause_ms, min(2 * self._pause_ms, _LAST_PAUSE_MS)

    def due(self, passes: Passes) -> list[bytes]:
        """Returns the frames to write before the next calls."""
        shown = self._frames
        if shown is None or self._version == passes.version:
            return []
        self._frames, self._version = set(passes.frames.values()), passes.version
        return [frame for frame in passes.frames.values() if frame not in shown]
