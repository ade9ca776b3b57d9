"""Looks after open flights: asks other nodes for missing receipts and proofs, sends again what may be lost, and gives up on the rest."""

from math import inf

from ._clock import stopwatch
from ._errors import NotSentError, TidewaterError, UnknownOutcomeError
from ._flight import Chain, Flight
from ._link import BEAT_MS, Link
from ._nodes import Nodes
from ._outbox import WATCHERS, Outbox
from ._restraint import MAX_LAG_MS, Restraint

_OVERDUE_MS = 300  # a node that was asked owes a Head after so long, and the receipt once the agreed time is so far past the bundle
_DOUBT_MS = 1000  # after so long, enough more are asked that one must be honest
RESEND_MS = 3000  # TCP loses nothing silently, and resending sooner would only load a slow network
_WANTED_DOUBLINGS = 2  # a hole that keeps calls waiting is offered again after at most so many doublings of a beat
_CANCEL_DOUBLINGS = 3  # so is a cancel, since takers wait for it only so long once a door has room again
_REFUSALS_MS = 500  # a bundle's refusals have come by then
_SIGNING_MS = 4000  # an overloaded network gets so long to sign a statement, and then twice as long
_PATIENCE_MS = 10_000
_LANE_PATIENCE_MS = 120_000  # how long a dead lane can hold up the horizon


class Sweep:
    """One pass over the flights."""

    def __init__(self, nodes: Nodes, outbox: Outbox, restraint: Restraint) -> None:
        self._nodes, self._outbox, self._restraint = nodes, outbox, restraint
        self._now, self._clock, self._final = stopwatch(), nodes.clock_ms(), nodes.final_ms()
        self._connected = [link for link in nodes.ranked() if link.head]
        self._shedding = nodes.shedding()
        self._oldest = next(iter(outbox.flights.values()), None)
        self.wants_heads = False
        self.pressing = False  # a cancel is held up

    def visit(self, flight: Flight) -> TidewaterError | None:
        """Returns the error with which a flight ends now, if it does."""
        age = self._now - flight.tried_at
        self.pressing |= flight.urgent and (not flight.wrote or self._now - flight.made_at > _DOUBT_MS)
        if flight.expiry < self._clock:
            if flight.chain and not flight.wrote:
                return NotSentError("unreachable", f"it expired before it could be sent: {self._nodes.outage()}")
            if error := self._seek_proof(flight):
                return error
        elif flight.chain and flight.tries == 0:
            self.wants_heads = True
            return None
        elif flight.chain and (flight.refusals or age > _OVERDUE_MS):
            self._resend(flight, flight.chain, age)
        # A chain's first will show up a node that withholds receipts.
        if (not flight.watchers or (age > _OVERDUE_MS and not flight.follows)) and not self._spurned(flight, age):
            self._watch(flight, age)
        return None

    def _watch(self, flight: Flight, age: float) -> None:
        count = 1
        if age > (2 * _DOUBT_MS if any(link.strained for link in flight.watchers) else _OVERDUE_MS) and not flight.follows:
            for link in flight.watchers:
                link.refresh()
            if age > _DOUBT_MS or not any(self._in_time(link, flight) for link in flight.watchers):
                flight.late = True
                count = len(self._connected) if flight.chain and age > RESEND_MS else WATCHERS + self._nodes.faulty
        if len(flight.watchers) < count:
            self.wants_heads = True  # the client has no word that the others read the bundle
            more = [link for link in self._connected if link not in flight.watchers][: count - len(flight.watchers)]
            self._outbox.ask(flight, more if self._restraint.pay_watches(len(more)) else more[: not flight.watchers])

    def _in_time(self, link: Link, flight: Flight) -> bool:
        due_at = flight.tried_at + link.doors.connect_ms + _OVERDUE_MS
        return link.head is not None and link.speaking and link.head.time_ms - link.clock.lead_ms <= due_at

    def _resend(self, flight: Flight, chain: Chain, age: float) -> None:
        """A bundle that some operator has admitted is relayed, and one that none has holds up its chain."""
        if self._nodes.nearly_all(len(flight.refusals)):
            most = _WANTED_DOUBLINGS if flight.wanted else _CANCEL_DOUBLINGS if flight.urgent else flight.tries
            doublings = min(flight.tries - 1, most)
            due = (flight.needed or not flight.shed) and age > BEAT_MS << doublings
        else:
            due = flight.needed and not flight.follows and age > chain.lifetime_ms / 2
        if flight.refusal != "not_enabled" and (due or age > RESEND_MS) and self._restraint.pay_resend(flight):
            flight.tries, flight.tried_at = flight.tries + 1, self._now
            if flight.hole:
                flight.awaited_at = self._now
            self._outbox.queue(flight, self._connected)

    def _spurned(self, flight: Flight, age: float) -> bool:
        """Every node has shed the bundle, or seems about to. No receipt is then worth asking for."""
        if not self._shedding or not flight.chain:
            return False
        shed = [flight.refusals.get(link) == "busy" for link in self._connected]
        return (age < _DOUBT_MS + _OVERDUE_MS and not self._nodes.pace.busy) or (any(shed) if age < _REFUSALS_MS else all(shed))

    def _seek_proof(self, flight: Flight) -> TidewaterError | None:
        """While the network stands still nobody can sign a statement. Once there is a sign that it has moved on, 2f+1 are asked, and then all."""
        self.wants_heads = True  # only they show that
        nodes, passed = self._nodes, self._final > flight.expiry
        flight.passed_at = min(flight.passed_at, self._now) if passed and self._clock - self._final <= MAX_LAG_MS else inf
        if (waited := self._now - flight.passed_at) > _PATIENCE_MS:
            held_ms = _LANE_PATIENCE_MS if flight.chain else flight.expiry + _LANE_PATIENCE_MS - (self._final - waited)
            if flight.refusal == "pruned" or waited > _PATIENCE_MS + held_ms:
                why = f"; they say {flight.refusal}" if flight.refusal else ""
                return UnknownOutcomeError("timeout", f"its expiry is past, but the nodes give neither a receipt nor a proof that it has none{why}")
        # A statement may be a liar's, so it is worth two rounds.
        if (passed or (flight.statements and flight.seekings < 2)) and self._now - flight.sought_at >= self._pause_ms(flight):
            if passed and self._sparing(flight) and flight.sought_at == -inf:  # in an overload, f+1 are asked first
                self._outbox.ask(flight, self._connected[: nodes.faulty + 1])
                flight.patient = True
            else:
                self._outbox.ask(flight, self._connected if flight.seekings else self._connected[: 2 * nodes.faulty + 1])
                flight.seekings += 1
            flight.sought_at = self._now
        return None

    def _sparing(self, flight: Flight) -> bool:
        """In an overload proofs are sought slowly, but not that of a cancel, which is placed again only on it."""
        return self._shedding and not flight.urgent

    def _pause_ms(self, flight: Flight) -> int:
        """Returns how long nodes get to send their statements, before more are asked."""
        if flight.patient and flight is not self._oldest:  # the horizon has not come, or the honest one would have answered
            return 2 * _SIGNING_MS
        return _SIGNING_MS << min(flight.seekings, 1) if self._sparing(flight) else _DOUBT_MS
