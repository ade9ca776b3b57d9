"""Marks the receipts of bundles that reached too few operators. The twin of client/sender/reach.go.

An operator is reached if its Tally covers a frame that carried a copy, and it did not turn that copy away.
A dead line is as silent as a live one, so the client asks for Tallies, and a receipt waits for them.
"""

import asyncio
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from math import inf

from ._clock import stopwatch
from ._link import BEAT_MS, Copy, Link
from ._nodes import Nodes
from ._receipt import Receipt


class Reach:
    """What is known of who got one bundle. `before` is of the bundle that it comes after."""

    def __init__(self, before: "Reach | None" = None) -> None:
        self.copies: list[Copy] = []  # those that were not refused
        self._before, self._sent_at, self._ended_at = before, stopwatch(), inf
        # The operators that lacked an earlier bundle of its chain when this was sent, and when that one ended.
        self._gates: dict[Link, float] = {}

    def refused(self, link: Link) -> None:
        """Notes a refusal, or that a copy came too late. That word comes before the Tally that counts the copy."""
        self.copies = [copy for copy in self.copies if copy.tally is not link.tally or copy.counted]

    def end(self) -> None:
        """Notes that later bundles wait for this one no longer."""
        self._ended_at = min(self._ended_at, stopwatch())

    def inherit(self, links: Sequence[Link]) -> None:
        """Takes over the operators at which it had to wait for an earlier bundle, and lets go of those bundles."""
        heirs, heir = [], self
        while heir._before:
            heirs.append((heir, heir._before))
            heir = heir._before
        for heir, before in reversed(heirs):
            takers = {copy.link for copy in before.copies if copy.counted or copy.stands}
            for link in links:
                until = before._gates.get(link, -inf) if link in takers else before._ended_at
                if until > heir._sent_at:
                    heir._gates[link] = min(until, stopwatch())
            heir._before = None

    def audience(self) -> tuple[set[Link], dict[Link, Copy]]:
        """Returns the operators that were reached, and for each that may yet say so, a copy to ask about."""
        copies = [copy for copy in self.copies if copy.link not in self._gates]
        sure = {copy.link for copy in copies if copy.counted}
        return sure, {copy.link: copy for copy in copies if copy.stands and copy.link not in sure}


@dataclass(slots=True)
class _Unmarked:
    reach: Reach
    receipts: list[Receipt]
    ended: asyncio.Event
    beat: int  # in which they came


class Marks:
    """Wakes callers in the order in which their receipts came, each once its mark is known."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes, self._beat = nodes, 0
        self._waiting: deque[_Unmarked] = deque()
        self.by_id: dict[bytes, Reach] = {}  # of those that wait, since a refusal can come after the receipt
        self._timer: asyncio.TimerHandle | None = None

    def add(self, reach: Reach, receipts: list[Receipt], ended: asyncio.Event) -> None:
        self._waiting.append(_Unmarked(reach, receipts, ended, self._beat))
        self.by_id[receipts[0].entry.ref] = reach
        if len(self._waiting) == 1:
            self.settle()
        else:
            self._ask(reach)

    def settle(self) -> None:
        """Passes on the receipts whose operators have answered, or are late."""
        while self._waiting:
            first = self._waiting[0]
            first.reach.inherit(self._nodes.links)
            lacking, unsure = self._ask(first.reach)
            late = [link for link in unsure if (self._beat - first.beat) * BEAT_MS > link.confirm_ms]
            for link in late:
                link.probe()
            if 0 < lacking <= len(unsure) - len(late) and not self._nodes.closed:
                self._timer = self._timer or asyncio.get_running_loop().call_later(BEAT_MS / 1000, self._count_beat)
                return
            self.by_id.pop(first.receipts[0].entry.ref, None)
            for receipt in self._waiting.popleft().receipts:
                receipt.reached_too_few = lacking > 0
            first.ended.set()

    def _ask(self, reach: Reach) -> tuple[int, list[Link]]:
        """Returns how many more operators must confirm a bundle, and those that were asked to."""
        sure, unsure = reach.audience()
        lacking = len(self._nodes.links) - self._nodes.faulty - len(sure)
        if lacking <= 0:
            return lacking, []
        for link, copy in unsure.items():
            link.ask_for_tally(copy.number)
        return lacking, list(unsure)

    def _count_beat(self) -> None:
        self._beat, self._timer = self._beat + 1, None
        self.settle()
