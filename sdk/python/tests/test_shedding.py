"""What a client does while operators shed load. Nothing is connected, and time moves only when a test says so."""

import json
from functools import partial
from math import inf
from unittest import TestCase
from unittest.mock import Mock, patch

from tidewater import Genesis, NotSentError
from tidewater._flight import Chain, Flight
from tidewater._frames import Advice, Allowance, Frame, Head
from tidewater._link import BEAT_MS
from tidewater._never import Statement
from tidewater._nodes import Nodes
from tidewater._sender import Sender
from tidewater._sweep import Sweep

from .support import shared


class SheddingTest(TestCase):
    def setUp(self) -> None:
        self.now = 0
        self.enterContext(patch("tidewater._clock.time", monotonic=lambda: self.now / 1000, clock_gettime=lambda _: self.now / 1000))
        self.nodes = Nodes(Genesis(json.dumps(shared("testdata/vectors.json")["genesis"])), Mock(), [])
        self.sender = Sender(self.nodes)

    def hear(self, *frames: Frame, ready: bool = True, lag_ms: int = 0) -> None:
        for link in self.nodes.links:
            for frame in (Head(0, 0, self.now, self.now - lag_ms, ready), *frames):
                link._hear(frame)

    def test_a_stream_keeps_to_the_allowance_and_cancels_pass_it(self) -> None:
        admit = partial(self.sender.restraint.admit, Chain(2000), bytes(32), 1, 100, 100)
        self.hear(Allowance(100))
        admit(urgent=False)
        admit(urgent=True)
        self.now = 1700
        self.assertRaises(NotSentError, admit, urgent=False)
        self.now = 1750
        admit(urgent=False)

    def test_a_hole_is_filled_only_by_copies_that_honest_nodes_have_not_refused(self) -> None:
        chain, links = Chain(2000), self.nodes.links
        chain.holes[hole := Flight(chain)] = None
        hole.reach.copies = [Mock(link=link, counted=True) for link in links]
        hole.refusals = dict.fromkeys(links[1:], "busy")
        self.assertTrue(chain.holed(self.nodes.faulty))
        del hole.refusals[links[1]]
        hole.reach.copies.append(again := Mock(link=links[1], counted=False))
        self.assertTrue(chain.holed(self.nodes.faulty))
        again.counted = True
        self.assertFalse(chain.holed(self.nodes.faulty))

    def test_a_stream_goes_on_once_the_feed_has_passed_it_though_proofs_are_late(self) -> None:
        chain = Chain(2000)
        admit, lost = partial(self.sender.restraint.admit, chain, bytes(32), 1, 1, 100, urgent=False), Flight(chain)
        lost.id, lost.expiry = b"\x80" * 32, 2000
        chain.add(lost)
        chain.holes[lost] = None
        self.now = 1900
        self.hear()
        self.assertRaises(NotSentError, admit)
        self.now = 2100
        self.hear()
        admit()
        self.assertIs(chain.last, lost)

    def test_only_one_bundle_follows_a_dead_one_until_either_is_decided(self) -> None:
        for ending in range(2):
            chain = Chain(2000)
            admit, flights = partial(self.sender.restraint.admit, chain, bytes(32), 1, 1, 100, urgent=False), [Flight(chain) for _ in range(3)]
            flights[0].id, flights[0].expiry, flights[0].made_at = b"\x80" * 32, self.now + 2000, self.now
            chain.add(flights[0])
            chain.holes[flights[0]] = None
            self.now += 2100
            self.hear()
            admit()
            flights[1].made_at = flights[2].made_at = self.now
            chain.add(flights[1])
            self.assertRaises(NotSentError, admit)
            flights[ending].outcome = []
            chain.end(flights[ending])
            chain.add(flights[2])
            admit()

    def test_only_a_cancel_goes_to_nodes_that_are_behind_and_it_goes_again_in_its_turn(self) -> None:
        outbox, chain = self.sender.outbox, Chain(2000)
        self.enterContext(patch("tidewater._nodes.time", lambda: 0))
        self.hear(ready=False)
        order, cancel = Flight(chain), Flight(chain)
        chain.add(order)
        for flight, data in (order, b"o"), (cancel, b"c"):
            flight.data, flight.expiry = data, 2000
            outbox.add(flight)
        for wanted in [b"c"], [b"o", b"c"]:
            self.assertEqual([[frame[-1:] for frame in iter(partial(outbox.next_frame, link), None)] for link in self.nodes.links], [wanted] * 5)
            self.hear()
            outbox.flush()

    def test_the_old_clocks_of_waking_nodes_neither_blame_nor_excuse_this_machines(self) -> None:
        self.hear()
        self.now = 3000
        for _ in range(2):
            self.hear(ready=False, lag_ms=3000)
        for skew_ms in 0, -3000, 20_000:
            with patch("tidewater._nodes.time", return_value=(self.now + skew_ms) / 1000):
                self.assertEqual(self.nodes.skew_ms(), skew_ms)

    def askings(self, sheds_until: float = inf, statement_at: float = inf) -> list[dict[int, int]]:
        """Returns how many nodes are asked about two expired IDs in which millisecond, until all are. The budget is spent."""
        sender, flights = self.sender, [Flight(), Flight()]
        sender.restraint.pay_watches(1_000_000)
        for number, flight in enumerate(flights):
            flight.id, flight.expiry = bytes([number]) * 32, -1
            with patch.object(sender, "_sweep_later"):
                sender.launch(flight)
        asked: list[dict[int, int]] = [{}, {}]
        while self.now < 10_000:
            self.hear(Advice(10_000 if self.now < sheds_until else inf))
            if self.now == statement_at:
                sender._take_statement(self.nodes.links[0], Statement(1, 0, b"", [flights[1].id], 0, 1, []))
            sweep = Sweep(self.nodes, sender.outbox, sender.restraint)
            for flight, counts in zip(flights, asked, strict=True):
                self.assertIsNone(sweep.visit(flight))
                if (count := sum(flight.id in link.asks for link in self.nodes.links)) and len(self.nodes.links) not in counts.values():
                    counts[self.now] = count
            for link in self.nodes.links:
                link.asks.clear()
            self.now += BEAT_MS
        return asked

    def test_an_overloaded_network_gets_time_to_sign_before_more_nodes_are_asked(self) -> None:
        self.assertEqual(self.askings(statement_at=1000), [{0: 2, 4000: 3}, {0: 2, 5000: 3}])

    def test_the_end_of_an_overload_brings_no_storm_of_watches(self) -> None:
        self.assertEqual(self.askings(sheds_until=2000), [{0: 2, 2000: 3, 3000: 5}, {0: 2, 8000: 3}])

    def test_what_has_expired_is_asked_about_though_the_budget_is_spent(self) -> None:
        self.assertEqual(self.askings(sheds_until=0), [{0: 3, 1000: 5}] * 2)

    def test_an_awaited_bundle_outlasts_a_held_horizon(self) -> None:
        flight = Flight()
        flight.id, flight.expiry = b"\x80" * 32, -1
        for now, ends in (0, False), (129_000, False), (131_000, True):
            self.now = now
            self.hear()
            self.nodes.measure_clock()
            self.assertEqual(Sweep(self.nodes, self.sender.outbox, self.sender.restraint).visit(flight) is not None, ends)
