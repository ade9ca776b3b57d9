"""Sees bundles and awaited IDs through to their outcomes. A resend always carries the same bytes, so it can never take a second position."""

import asyncio
from functools import partial
from math import inf

from ._bytes import STAMPS_PER_MS
from ._clock import BREAK_MS, stopwatch
from ._errors import NotSentError, UnknownOutcomeError
from ._flight import Flight, Outcome
from ._frames import Counted, Frame, Head, Kind, Late, Moved, Proof, Refusals
from ._link import BEAT_MS, HEARTBEAT_MS, Link
from ._never import NeverError, Statement, assemble
from ._nodes import Nodes
from ._outbox import Outbox
from ._page import open_receipts
from ._reach import Marks, Reach
from ._receipt import Receipt
from ._restraint import Restraint
from ._side import serve_side
from ._sweep import Sweep

_LOOKUP_CODES = ("limit", "pruned", "not_held", "timeout")  # these refuse a Watch, and not a copy


class Sender:
    def __init__(self, nodes: Nodes) -> None:
        self.nodes, self.outbox = nodes, Outbox(nodes)
        self.restraint, self._marks = Restraint(nodes), Marks(nodes)
        self._by_id: dict[bytes, list[Flight]] = {}
        self._timer: asyncio.TimerHandle | None = None  # runs only while something is open

    def launch(self, flight: Flight) -> None:
        flight.made_at = flight.tried_at = stopwatch()
        self.nodes.pace.note()
        twins = self._by_id.setdefault(flight.id, [])
        if twins:  # two streams can make the very same bundle, and then neither is unsent if the other has left
            flight.wrote = twins[0].wrote
        if flight.chain:
            flight.reach = next((twin.reach for twin in twins if twin.chain), None) or Reach(flight.before.reach if flight.before else None)
        twins.append(flight)
        self.outbox.add(flight)
        if self.nodes.closed:
            self.close()
        elif not self._timer:
            self._sweep_later()

    def end(self, flight: Flight, outcome: Outcome) -> None:
        if flight.outcome is None:
            self._retire(flight, outcome)
            flight.reach.inherit(self.nodes.links)  # a later bundle is judged by this one, but needs none before it
            flight.ended.set()

    def _retire(self, flight: Flight, outcome: Outcome) -> None:
        flight.outcome, flight.data = outcome, b""
        flight.reach.end()
        del self.outbox.flights[flight.turn]
        self._by_id[flight.id].remove(flight)
        if not self._by_id[flight.id]:
            del self._by_id[flight.id]
            for link in self.nodes.links:  # one that has stopped reading would keep it for ever
                link.asks.pop(flight.id, None)
        self.restraint.calls -= flight.calls
        self.restraint.size -= flight.size
        if flight.chain:
            flight.chain.end(flight)

    def close(self) -> None:
        self.nodes.closed = True
        self._marks.settle()
        if self._timer:
            self._timer.cancel()
        for flight in list(self.outbox.flights.values()):
            self.end(flight, (NotSentError if flight.chain and not flight.wrote else UnknownOutcomeError)("closed", "the client was closed"))

    def next_frame(self, link: Link) -> bytes | None:
        return self.outbox.next_frame(link)

    def lost(self, link: Link) -> None:
        self.outbox.lost(link)
        self._marks.settle()

    async def take(self, link: Link, frame: Frame) -> None:
        nodes = self.nodes
        match frame:
            case Head():
                nodes.measure_clock()
            case Counted():
                self._marks.settle()
            case Proof(Kind.BUNDLE_RECEIPTS | Kind.RECEIPTS) as proof:
                if receipts := await nodes.verified(link, lambda: open_receipts(nodes.genesis, proof, self._by_id)):
                    await nodes.seams.anchor(link, proof.certificate)
                self._take_receipts(link, receipts)
            case Statement() as statement if any(id in self._by_id for id in statement.ids):
                await nodes.verified(link, lambda: statement.check(nodes.genesis))
                self._take_statement(link, statement)
            case Refusals(items):
                for id, code in items:
                    if code not in _LOOKUP_CODES:
                        self._note_miss(link, id)
                    for flight in self._by_id.get(id, ()):
                        self._take_refusal(link, flight, code)
            case Late(ids):
                for id in ids:
                    self._note_miss(link, id)
            case Moved(epoch):
                await nodes.moved(link, epoch)

    def _take_receipts(self, link: Link, receipts: list[Receipt]) -> None:
        self.outbox.answered(link, len(receipts))
        if receipts and receipts[0].entry.time / STAMPS_PER_MS > self.nodes.clock_ms() + BREAK_MS:
            self.nodes.refresh()  # the client's clock is behind
        for index, receipt in enumerate(receipts):
            for flight in tuple(self._by_id.get(receipt.entry.id, ())):
                own = receipts[index : index + flight.calls]
                if not flight.chain:
                    self.end(flight, [receipt])
                elif len(own) == flight.calls and own[-1].entry.ref == flight.id:  # a node may prove only some of the calls
                    self._deliver(link, flight, own)

    def _deliver(self, source: Link, flight: Flight, receipts: list[Receipt]) -> None:
        self.restraint.receipt(flight)
        self._retire(flight, receipts)
        self._marks.add(flight.reach, receipts, flight.ended)
        # A node that was asked later has beaten the first. They may only have lost a race, but then it is as good a choice.
        if source in flight.watchers and source not in flight.first_asked and flight.late:
            for slow in flight.first_asked:
                slow.avoid()
            for other in self.outbox.flights.values():
                if other.tries and source not in other.watchers and self.restraint.pay_watches(1):
                    self.outbox.ask(other, [source])

    def _take_statement(self, link: Link, statement: Statement) -> None:
        self.outbox.answered(link, len(statement.ids))
        for flight in [flight for id in statement.ids for flight in self._by_id.get(id, ())]:
            if self.nodes.clock_ms() < flight.expiry:
                self.nodes.refresh()  # the client's clock is behind
            if flight.patient:  # the others get their time to answer too
                flight.patient, flight.sought_at = False, stopwatch()
            if flight.statements.setdefault(statement.operator, statement).epoch < statement.epoch:
                flight.statements[statement.operator] = statement
            if proof := assemble(self.nodes.genesis, flight.id, statement.epoch, flight.statements.values()):
                self.end(flight, NeverError(proof, flight.refusal))

    def _note_miss(self, link: Link, id: bytes) -> None:
        reach = next((flight.reach for flight in self._by_id.get(id, ()) if flight.chain), None) or self._marks.by_id.get(id)
        if reach:
            reach.refused(link)

    def _take_refusal(self, link: Link, flight: Flight, code: str) -> None:
        """A refusal is only advice, since another operator may have taken the bundle."""
        if code == "limit":  # that refuses only to watch, and other nodes are asked in time
            return
        # Only the first answer to a copy may make work, or a node could make it at will.
        if link not in flight.refusals and link in flight.wrote:
            if link.advice(stopwatch()) < inf:  # a refused copy leaves no watch
                flight.watchers.discard(link)
            elif link in flight.watchers:
                self.outbox.ask(flight, [link])
            if code == "behind":
                link.rest_until = stopwatch() + HEARTBEAT_MS
                self.outbox.queue(flight, [link])
        flight.refusals[link] = code
        if flight.chain and flight in flight.chain.open and self.nodes.nearly_all(len(flight.refusals)):
            flight.chain.holes[flight] = None
        if code == "busy":
            link.shed_at = stopwatch()
        if code not in (flight.refusal, "timeout") and sum(other == code for other in flight.refusals.values()) > self.nodes.faulty:
            flight.refusal = code
            if code == "not_enabled":
                self.restraint.disable()

    def _sweep_later(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(BEAT_MS / 1000, self._sweep) if self.outbox.flights else None

    def _sweep(self) -> None:
        sweep = Sweep(self.nodes, self.outbox, self.restraint)
        for flight in list(self.outbox.flights.values()):
            if error := sweep.visit(flight):
                self.end(flight, error)
        for link in self.nodes.links:
            if sweep.pressing:
                link.dial_aside(partial(serve_side, self.nodes, self.outbox.flights.values(), self.take))
            elif not link.head or ((sweep.wants_heads or not link.ready) and not link.strained):
                link.refresh()
        self.outbox.flush()
        self._sweep_later()
