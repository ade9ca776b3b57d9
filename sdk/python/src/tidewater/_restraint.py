"""Keeps a client from adding to an overload: by new calls, by further copies, or by asking further nodes for receipts."""

from collections.abc import Sequence
from math import inf
from random import random

from ._budget import Budget
from ._clock import stopwatch
from ._errors import NotSentError
from ._flight import Chain, Flight
from ._frames import Cutback
from ._link import ADVICE_LIFE_MS
from ._nodes import Nodes
from ._throttle import Share, Throttle

MAX_OPEN_CALLS, _MAX_OPEN_BYTES = 100_000, 256 << 20
_RESEND_CREDIT = 100  # small, so that a stalled network is not sent its whole backlog twice
_FEW_CALLS = 64
MAX_LAG_MS = 2000  # operators admit nothing once the agreed time trails by about so much
_LOOK_MS = 1  # calls that are made together share one look at the nodes


class Restraint:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes, self._throttle = nodes, Throttle(stopwatch())
        self._resends, self._watches = Budget(), Budget()
        self.calls = self.size = 0  # of all that is admitted and has no outcome
        self._disabled_until = self._lag_ms = 0.0
        self._looked_at, self._reachable, self._advice, self._cutback = -inf, False, inf, Cutback()

    def admit(self, chain: Chain, shares: Sequence[Share], size: int, urgent: bool) -> None:
        """Counts calls as open, or raises why none may be sent. Urgent ones pass the advice and a chain that is behind."""
        now = stopwatch()
        if now - self._looked_at >= _LOOK_MS:
            self._look(now)
        if self.calls + len(shares) > MAX_OPEN_CALLS or self.size + size > _MAX_OPEN_BYTES:
            raise NotSentError("full", f"{self.calls} calls await an outcome")
        if not self._reachable:
            raise NotSentError("unreachable", self._nodes.outage())
        if now < self._disabled_until or (chain.first and chain.first.refusal == "not_enabled"):
            raise NotSentError("not_enabled", "the network takes no calls until its operators approve new rules")
        if not urgent:
            chain.asked_at = now
            if chain.first and self._blocked(chain, chain.first, now):
                raise NotSentError("busy", "earlier calls of the stream are overdue, and new ones would expire behind them")
            # A quiet client is left to the doors, since it does not hear when a cutback ends.
            cut = self._nodes.pace.busy and self._throttle.cuts_back(now, self._cutback, random(), shares)
            if cut:
                self._nodes.pace.note()  # so that it stays busy
            if cut or not self._throttle.passes(now, self._advice, random(), shares):
                raise NotSentError("busy", "the network is overloaded or stalled; try again later")
        self.calls += len(shares)
        self.size += size

    def pay_resend(self, flight: Flight) -> bool:
        """The first of a chain goes free, so that the client always gets on."""
        return (flight.chain is not None and flight is flight.chain.first) or self._resends.take(stopwatch(), flight.calls, _RESEND_CREDIT)

    def pay_watches(self, count: int) -> bool:
        return self._watches.take(stopwatch(), count, max(self.calls, _FEW_CALLS))

    def receipt(self, flight: Flight) -> None:
        self._resends.earn(flight.calls)
        self._watches.earn(flight.calls)

    def disable(self) -> None:
        self._disabled_until = stopwatch() + ADVICE_LIFE_MS

    def _blocked(self, chain: Chain, first: Flight, now: float) -> bool:
        """It waits for a bundle that is not listed, or for a network that stands still."""
        nodes, waited_ms = self._nodes, now - first.made_at
        spurned = self.calls >= _FEW_CALLS and first.shed and nodes.nearly_all(len(first.refusals))
        unlisted = waited_ms - self._lag_ms > max(chain.lifetime_ms / 3, 3 * nodes.genesis.deadline_ms) or waited_ms > chain.lifetime_ms + MAX_LAG_MS
        return unlisted or spurned or chain.broken or (bool(chain.missing) and nodes.pace.busy)

    def _look(self, now: float) -> None:
        nodes, clock = self._nodes, self._nodes.clock_ms()
        for link in nodes.links:
            if not link.ready and not (link.head and link.strained):
                link.refresh()
        self._looked_at, self._reachable, self._advice = now, any(link.reachable for link in nodes.links), nodes.advice()
        self._cutback = nodes.cutback() if self._advice < inf else Cutback()
        self._lag_ms = clock + nodes.round_trip_ms() - nodes.final_ms()
