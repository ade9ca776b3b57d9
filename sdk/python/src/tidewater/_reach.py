"""Marks the receipts of bundles that reached too few operators. The twin of client/sender/reach.go.

An operator is reached if it was sent a copy, has sent a Head since, and has not refused that copy.
A dead line is as silent as a live one, so the client asks for those Heads, and a receipt waits for them.
"""

import asyncio
from collections import deque
from dataclasses import dataclass

from ._flight import Flight
from ._link import BEAT_MS, Link
from ._nodes import Nodes
from ._receipt import Receipt


@dataclass(slots=True)
class _Unmarked:
    flight: Flight
    receipts: list[Receipt]
    beat: int  # in which they came
    lacking: int  # how many more operators must confirm it
    unsure: set[Link]  # those that still may


class Marks:
    """Wakes callers in the order in which their receipts came, each once its mark is known."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes, self._beat = nodes, 0
        self._waiting: deque[_Unmarked] = deque()
        self._timer: asyncio.TimerHandle | None = None

    def add(self, flight: Flight, source: Link, receipts: list[Receipt]) -> None:
        sent = {link for link in flight.wrote if link.head and link not in flight.refusals}
        sure = flight.hearers | {link for link in sent if link is source or link.confirms(flight.tried_at)}
        lacking, unsure = len(self._nodes.links) - self._nodes.faulty - len(sure), sent - sure
        for link in unsure if lacking > 0 else ():
            link.ask_to_confirm()
        self._waiting.append(_Unmarked(flight, receipts, self._beat, lacking, unsure))
        if len(self._waiting) == 1:
            self.settle()

    def settle(self) -> None:
        """Passes on the receipts whose operators have answered, or are late."""
        while self._waiting:
            first = self._waiting[0]
            for link in tuple(first.unsure):
                if link.confirms(first.flight.tried_at):
                    first.lacking -= 1
                elif (self._beat - first.beat) * BEAT_MS > link.confirm_ms:
                    link.probe()
                elif link.head:
                    continue
                first.unsure.remove(link)
            if 0 < first.lacking <= len(first.unsure) and not self._nodes.closed:
                self._timer = self._timer or asyncio.get_running_loop().call_later(BEAT_MS / 1000, self._count_beat)
                return
            for receipt in self._waiting.popleft().receipts:
                receipt.reached_too_few = first.lacking > 0
            first.flight.ended.set()

    def _count_beat(self) -> None:
        self._beat, self._timer = self._beat + 1, None
        self.settle()
