"""Keeps a client from adding to an overload: by new calls, by further copies, or by asking further nodes for receipts."""

from math import inf

from ._bucket import RESEND_BURST_MS, Bucket
from ._budget import Budget
from ._clock import stopwatch
from ._errors import NotSentError, held_back
from ._flight import Chain, Flight
from ._link import ADVICE_LIFE_MS
from ._nodes import Nodes

MAX_OPEN_CALLS, _MAX_OPEN_BYTES = 100_000, 256 << 20
_RESEND_CREDIT = 100  # small, so that a stalled network is not sent its whole backlog twice
_WATCH_CREDIT = 64
MAX_LAG_MS = 2000  # operators admit nothing once the agreed time trails by about so much
_LOOK_MS = 1  # calls that are made together share one look at the nodes


class Restraint:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes, self._bucket = nodes, Bucket()
        self._resends, self._watches = Budget(), Budget()
        self.calls = self.size = 0  # of all that is admitted and has no outcome
        self._disabled_until = self._lag_ms = self._agreed_ms = 0.0
        self._looked_at, self._reachable = -inf, False

    def admit(self, chain: Chain, account: bytes, calls: int, weight: float, size: int, urgent: bool) -> None:
        """Counts calls as open, or raises why none may be sent. Urgent ones pass the allowance and a chain that is behind."""
        now = stopwatch()
        if now - self._looked_at >= _LOOK_MS:
            self._look(now)
        if self.calls + calls > MAX_OPEN_CALLS or self.size + size > _MAX_OPEN_BYTES:
            raise NotSentError("full", f"{self.calls} calls await an outcome")
        if not self._reachable:
            raise NotSentError("unreachable", self._nodes.outage())
        if now < self._disabled_until or (chain.first and chain.first.refusal == "not_enabled"):
            raise NotSentError("not_enabled", "the network takes no calls until its operators approve new rules")
        if not urgent:
            chain.asked_at = now
            stuck = chain.holed(self._nodes.faulty) or bool(chain.first and (chain.dead or self._overdue(chain, chain.first, now)))
            if not chain.leave_behind(self._agreed_ms, stuck) and stuck:
                refusal = next((hole.refusal for hole in chain.holes), None)
                raise held_back(refusal, "earlier calls of the stream are refused or overdue, and new ones would expire behind them")
        if not self._allows(weight, urgent, self._bucket.burst_of(now, account, weight)):
            raise held_back(self._nodes.limit(), "the network is overloaded or stalled; try again later")
        self.calls += calls
        self.size += size

    def pay_resend(self, flight: Flight) -> bool:
        """A cancel needs no budget. Nor does one that holds up a chain, so that the client always gets on."""
        free = flight.urgent or flight.hole or (flight.chain is not None and flight is flight.chain.first)
        return (free or self._resends.take(stopwatch(), flight.calls, _RESEND_CREDIT)) and self._allows(flight.weight, flight.urgent, RESEND_BURST_MS)

    def pay_watches(self, count: int) -> bool:
        return self._watches.take(stopwatch(), count, max(self.calls, _WATCH_CREDIT))

    def receipt(self, flight: Flight) -> None:
        self._resends.earn(flight.calls)
        self._watches.earn(flight.calls)

    def disable(self) -> None:
        self._disabled_until = stopwatch() + ADVICE_LIFE_MS

    def _allows(self, weight: float, urgent: bool, burst_ms: float) -> bool:
        if (now := stopwatch()) - self._looked_at >= _LOOK_MS:
            self._look(now)
        if urgent:
            self._bucket.force(now, weight)
        return urgent or self._bucket.take(now, weight, burst_ms)

    def _overdue(self, chain: Chain, first: Flight, now: float) -> bool:
        """It waits for a bundle that is not listed, or for a network that stands still."""
        unlisted = now - max(first.made_at, first.awaited_at) - self._lag_ms > max(chain.lifetime_ms / 3, 3 * self._nodes.genesis.deadline_ms)
        return unlisted or chain.broken or now - first.made_at > chain.lifetime_ms + MAX_LAG_MS

    def _look(self, now: float) -> None:
        nodes, clock = self._nodes, self._nodes.clock_ms()
        for link in nodes.links:
            if not link.ready and not (link.head and link.strained):
                link.refresh()
        self._looked_at, self._reachable = now, any(link.reachable for link in nodes.links)
        self._bucket.set_rate(now, nodes.allowance())
        self._agreed_ms = nodes.final_ms()
        self._lag_ms = clock + nodes.round_trip_ms() - self._agreed_ms
