"""Decides which frame goes on which connection. Each is sent its open bundles oldest first, so one that is new or slow keeps the caller's order."""

from collections import OrderedDict
from collections.abc import Iterable
from heapq import heappop, heappush

from ._budget import Budget
from ._clock import stopwatch
from ._flight import Flight
from ._frames import submit_frame
from ._link import Link
from ._nodes import Nodes

WATCHERS = 2  # operators that are asked for the receipts at first
# A loaded door stops reading a connection that watches too many IDs. These are half what it allows each millisecond, and at once.
_WATCH_RATE, _WATCH_BURST = 5, 25_000


class Outbox:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self.flights: OrderedDict[int, Flight] = OrderedDict()  # by turn
        self._turns = 0
        self._open: list[Link] = []
        self._lead_ms = 0.0
        self._backlogs: dict[Link, list[int]] = {}  # a heap of turns for each connection that has been open
        # Cancels go at once to nodes that are not open too, since those may no longer be behind. They stay in the backlogs.
        self._cancels: dict[Link, list[int]] = {}
        self._allowances = {link: Budget(_WATCH_RATE) for link in nodes.links}

    def add(self, flight: Flight) -> None:
        self._turns = flight.turn = self._turns + 1
        self.flights[flight.turn] = flight
        self.queue(flight, self._backlogs)
        if not flight.data:
            self.ask(flight, self._nodes.ranked()[:WATCHERS])
        elif flight.urgent:
            connected = [link for link in self._nodes.links if link.head]
            for link in connected if len(connected) > self._nodes.faulty else ():
                self._cancels.setdefault(link, []).append(flight.turn)
        self.flush()

    def queue(self, flight: Flight, links: Iterable[Link]) -> None:
        """Makes nodes due to get a bundle, ahead of all later ones that they have yet to get."""
        for link in links if flight.data else ():
            if link in self._backlogs and link not in flight.queued:
                flight.queued.add(link)
                heappush(self._backlogs[link], flight.turn)

    def flush(self) -> None:
        self._open, self._lead_ms = self._nodes.open(), self._nodes.clock_ms() - stopwatch()
        for link in self._open:
            self._cancels.pop(link, None)
            if link not in self._backlogs:
                self._backlogs[link] = []
                for flight in self.flights.values():
                    self.queue(flight, [link])
        for link, backlog in (*self._backlogs.items(), *self._cancels.items()):
            while backlog and backlog[0] not in self.flights:
                heappop(backlog)
            if backlog or link.asks:
                link.wake.set()

    def next_frame(self, link: Link) -> bytes | None:
        is_open = link in self._open
        backlog = (self._backlogs if is_open else self._cancels).get(link)
        while backlog:
            flight = self.flights.get(heappop(backlog))
            if flight and flight.expiry >= stopwatch() + self._lead_ms:
                if flight.tries == 0:
                    flight.tries, flight.tried_at, flight.first_asked = 1, stopwatch(), (self._open or self._nodes.ranked())[:WATCHERS]
                    flight.watchers.update(flight.first_asked)
                if is_open:
                    flight.queued.remove(link)
                flight.wrote.add(link)
                flight.refusals.pop(link, None)
                copy = link.number_copy()
                flight.reach.copies.append(copy)
                # A busy client gets Tallies unasked. A node that may well refuse is asked only once there is a receipt.
                if flight.hole or (not self._nodes.pace.busy and not link.strained):
                    link.ask_for_tally(copy.number)
                return submit_frame(flight.data, link in flight.watchers)
        return None

    def ask(self, flight: Flight, links: Iterable[Link]) -> None:
        """Asks nodes for a flight's outcome, as far as their allowances go. The IDs gather until the next flush."""
        for link in links:
            if link.head and self._allowances[link].take(stopwatch(), 1, _WATCH_BURST):
                link.asks[flight.id] = None
                flight.watchers.add(link)
                if link not in self._backlogs:
                    link.wake.set()

    def answered(self, link: Link, ids: int) -> None:
        self._allowances[link].repay(ids)

    def lost(self, link: Link) -> None:
        self._backlogs.pop(link, None)
        self._cancels.pop(link, None)
        for flight in self.flights.values():
            flight.queued.discard(link)
            flight.watchers.discard(link)
        self.flush()
