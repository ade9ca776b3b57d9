"""Which operators a bundle counts as reached. Nothing is connected, and the nodes say only what a test has them say."""

import json
from itertools import count
from unittest import IsolatedAsyncioTestCase
from unittest.mock import Mock, patch

from tidewater import Genesis
from tidewater._flight import Chain, Flight
from tidewater._frames import Advice, Counted, Frame, Head, Late, Refusals
from tidewater._link import Link, Tally
from tidewater._nodes import Nodes
from tidewater._sender import Sender

from .support import shared


class ReachTest(IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.enterContext(patch("tidewater._reach.stopwatch", count().__next__))
        self.nodes = Nodes(Genesis(json.dumps(shared("testdata/vectors.json")["genesis"])), Mock(), [])
        self.sender, self.links, self.chain, self.ids = Sender(self.nodes), self.nodes.links, Chain(2000), count()
        self.enterContext(patch.object(self.sender, "_sweep_later"))
        self.addCleanup(self.sender.close)
        for link in self.links:
            link.tally = Tally(offered=True)
            link._hear(Head(0, 0, 0, 0, True))

    async def say(self, links: list[Link], frame: Frame) -> None:
        for link in links:
            link._hear(frame)
            await self.sender.take(link, frame)

    def send(self, before: Flight | None = None) -> Flight:
        flight = Flight(self.chain)
        flight.id, flight.data, flight.expiry, flight.before = next(self.ids).to_bytes(32), b"x", 1 << 46, before
        self.chain.add(flight)
        self.sender.launch(flight)
        for link in self.links:
            self.assertTrue(self.sender.next_frame(link))
        return flight

    def order(self, flight: Flight) -> Mock:
        receipt = Mock(entry=Mock(ref=flight.id), reached_too_few=None)
        self.sender._deliver(self.links[0], flight, [receipt])
        return receipt

    async def test_neither_a_receipt_nor_advice_confirms_a_bundle(self) -> None:
        await self.say(self.links[3:], Advice(10_000))
        flight = self.send()
        await self.say(self.links[1:4], Counted(1))
        receipt = self.order(flight)
        await flight.ended.wait()
        self.assertTrue(receipt.reached_too_few)

    async def test_a_refusal_or_a_late_copy_is_a_miss_even_after_the_receipt(self) -> None:
        for number, (code, marked) in enumerate([("busy", True), (None, True), ("timeout", False)], 1):
            flight = self.send()
            receipt = self.order(flight)
            await self.say(self.links[3:], Refusals([(flight.id, code)]) if code else Late([flight.id]))
            await self.say(self.links, Counted(number))
            self.assertIs(receipt.reached_too_few, marked)

    async def test_a_tally_is_of_one_connection(self) -> None:
        kept, lost = self.send(), self.send()
        await self.say(self.links, Counted(1))
        for link in self.links[3:]:
            link.tally = Tally(offered=True, written=9, counted=9)
        await self.say(self.links[:3], Counted(2))
        self.assertEqual([self.order(flight).reached_too_few for flight in (kept, lost)], [False, True])

    async def test_a_node_that_sends_no_tallies_is_missed_at_once(self) -> None:
        for link in self.links[3:]:
            link.tally = Tally()
        self.assertTrue(self.order(self.send()).reached_too_few)

    async def test_an_operator_that_refused_a_bundle_misses_those_that_wait_for_it(self) -> None:
        first = self.send()
        second = self.send(first)
        third = self.send(second)
        await self.say(self.links[3:], Refusals([(first.id, "busy")]))
        receipts = [self.order(first)]
        fourth = self.send(third)
        await self.say(self.links, Counted(4))
        receipts += map(self.order, (third, second, fourth))
        self.assertEqual([receipt.reached_too_few for receipt in receipts], [True, True, True, False])
