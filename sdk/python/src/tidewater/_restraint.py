"""Keeps a client from adding to an overload: by new calls, by further copies, or by asking further nodes for receipts."""

from collections.abc import Mapping, Sequence
from math import inf
from random import random

from ._clock import stopwatch
from ._errors import NotSentError
from ._flight import Chain, Flight
from ._link import ADVICE_LIFE_MS
from ._nodes import Nodes
from ._throttle import Share, Throttle
from ._window import FLOOR, Budget, Window

MAX_OPEN_CALLS, _MAX_OPEN_BYTES = 100_000, 256 << 20
_RESEND_CREDIT = 100  # small, so that a stalled network is not sent its whole backlog twice
_SCOUT_MS = 1000  # a full window still lets a call out so often, and its receipt shows that the older ones are in no queue
_STANDSTILL_MS = 3000  # once the oldest call has waited so long, steady accounts are held back too
# The agreed time passes a listed bundle by less than the first of these, and operators admit nothing once it trails by about the second.
_CYCLES_MS, MAX_LAG_MS = 900, 2000
_DEEP_ADVICE = 10_000  # advice of under half an account's limit shows that operators shed much
_LOOK_MS = 1  # calls that are made together share one look at the nodes


class Restraint:
    def __init__(self, nodes: Nodes, flights: Mapping[int, Flight]) -> None:
        self._nodes, self._flights = nodes, flights
        self._window, self._throttle = Window(stopwatch(), nodes.genesis.tick_ms), Throttle(stopwatch())
        self._resends, self._watches = Budget(), Budget()
        self.calls = self.size = 0  # of all that is admitted and has no outcome
        self._answered_at = self._admitted_at = self._disabled_until = self._lag_ms = 0.0
        self._looked_at, self._connected, self._advice, self._aside, self._waited_ms = -inf, False, inf, 0, 0.0

    def admit(self, chain: Chain, shares: Sequence[Share], size: int, urgent: bool) -> None:
        """Counts calls as open, or raises why none may be sent. Urgent ones pass the window, the advice and a chain that is behind."""
        now = stopwatch()
        if now - self._looked_at >= _LOOK_MS:
            self._look(now)
        if self.calls + len(shares) > MAX_OPEN_CALLS or self.size + size > _MAX_OPEN_BYTES:
            raise NotSentError("full", f"{self.calls} calls await an outcome")
        if not self._connected:
            raise NotSentError("unreachable", self._nodes.outage())
        if now < self._disabled_until:
            raise NotSentError("not_enabled", "the network does not take bundles yet")
        if not urgent:
            first, open = chain.first, self.calls - self._aside
            waited_ms = now - first.made_at if first else 0
            queued = self._queued(now, chain, waited_ms)
            behind = first and queued and self._window.behind(now, open, chain.calls, waited_ms, chain.lifetime_ms / 2)
            if behind or (first and self._blocked(chain, waited_ms)):
                raise NotSentError("busy", "earlier calls of the stream are overdue, and new ones would expire behind them")
            if not self._passes(now, open, shares, queued):
                raise NotSentError("busy", "the network is overloaded or stalled; try again later")
        self.calls += len(shares)
        self.size += size

    def pay_resend(self, flight: Flight) -> bool:
        """The first of a chain goes free, so that the client always gets on."""
        return (flight.chain is not None and flight is flight.chain.first) or self._resends.take(stopwatch(), flight.calls, _RESEND_CREDIT)

    def pay_watches(self, count: int) -> bool:
        return self._watches.take(stopwatch(), count, max(self.calls, FLOOR))

    def receipt(self, flight: Flight) -> None:
        now = stopwatch()
        self._window.receipt(now, now - flight.made_at, flight.calls)
        self._answered_at = max(self._answered_at, flight.made_at)
        self._resends.earn(flight.calls)
        self._watches.earn(flight.calls)

    def busy(self, flight: Flight) -> None:
        self._window.busy(stopwatch(), flight.calls)

    def disable(self) -> None:
        self._disabled_until = stopwatch() + ADVICE_LIFE_MS

    def _queued(self, now: float, chain: Chain, waited_ms: float) -> bool:
        """The overload is deep. In a slight one a refusal stops its own chain, and that is enough. Without one, holding back helps nobody."""
        if self._window.refusing or ((self._window.overloaded or self._advice < inf) and waited_ms > chain.lifetime_ms / 2):
            chain.queued_at = now
        return now - chain.queued_at < chain.lifetime_ms or self._advice < _DEEP_ADVICE

    def _blocked(self, chain: Chain, waited_ms: float) -> bool:
        """It waits for a bundle that is not listed, or for a network that stands still."""
        unlisted = waited_ms - self._lag_ms > max(chain.lifetime_ms / 3, _CYCLES_MS) or waited_ms > chain.lifetime_ms + MAX_LAG_MS
        return unlisted or chain.broken or (bool(chain.missing) and self._nodes.pace.busy)

    def _look(self, now: float) -> None:
        nodes, clock = self._nodes, self._nodes.clock_ms()
        for link in nodes.links:
            if not link.ready and not (link.head and link.strained):
                link.refresh()
        self._looked_at, self._connected, self._advice = now, any(link.head for link in nodes.links), nodes.advice()
        self._lag_ms = clock + nodes.round_trip_ms() - nodes.final_ms()
        # The oldest flights do not count if they show no queue: they have expired, or a later one has its receipt.
        self._aside, self._waited_ms = 0, 0.0
        for flight in self._flights.values():
            if flight.chain and flight.expiry >= clock and (flight.made_at >= self._answered_at or flight in flight.chain.open):
                self._waited_ms = now - flight.made_at
                break
            self._aside += flight.calls

    def _passes(self, now: float, open: int, shares: Sequence[Share], queued: bool) -> bool:
        """Steady accounts pass a window that others have filled, since operators keep their rates."""
        room = self._window.admit(now, len(shares), open, self._waited_ms) or now - self._admitted_at > _SCOUT_MS
        if room:
            self._admitted_at = now
        overloaded = self._window.overloaded
        steady = overloaded and sum(self._throttle.steady(now, *share) for share in shares) == len(shares) and self._waited_ms < _STANDSTILL_MS
        return (room or steady or not queued) and self._throttle.passes(now, self._advice, overloaded, random(), shares)
