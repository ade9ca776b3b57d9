"""The time by which a client signs. Nothing is connected, and time moves only when a test says so."""

import asyncio
import json
from unittest import IsolatedAsyncioTestCase, expectedFailure
from unittest.mock import Mock, patch

from tidewater import Call, Genesis, Key, Stream
from tidewater._frames import Head
from tidewater._nodes import Nodes
from tidewater._sender import Sender

from .support import shared


class ClockTest(IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.now = 0
        self.enterContext(patch("tidewater._clock.time", monotonic=lambda: self.now / 1000, clock_gettime=lambda _: self.now / 1000))
        self.nodes = Nodes(Genesis(json.dumps(shared("testdata/vectors.json")["genesis"])), Mock(), [])
        self.sender = Sender(self.nodes)
        await self.say(0)

    async def say(self, ahead_ms: int, ready: bool = True) -> None:
        head = Head(0, 0, self.now + ahead_ms, self.now + ahead_ms, ready)
        for link in self.nodes.links:
            link._hear(head)
            await self.sender.take(link, head)

    def want(self, ahead_ms: int) -> None:
        self.assertAlmostEqual(self.nodes.clock_ms() - self.now, ahead_ms, delta=20)

    async def test_heads_that_waited_out_pauses_leave_the_clock_right(self) -> None:
        for pause_ms in 900, 20_000, 6000, 6000, 3_600_000:
            self.now += pause_ms
            await self.say(-pause_ms)
            await self.say(250 - pause_ms)
            self.want(0)

    async def test_an_idle_client_learns_that_the_clocks_were_set_back(self) -> None:
        await self.say(-30_000)
        self.want(0)
        while self.now < 2000:
            self.now += 100
            for link in self.nodes.links:
                link.clock._beat()
        self.assertTrue(all(link._probe_due for link in self.nodes.links))
        await self.say(-30_000)
        self.want(-30_000)

    def run_for(self, ms: int) -> None:
        for _ in range(ms // 100):
            self.now += 100
            for link in self.nodes.links:
                if link.clock._timer:
                    link.clock._timer.cancel()
                    link.clock._beat()

    async def test_an_idle_client_asks_the_time_until_a_slow_line_is_quick_again(self) -> None:
        reading = self.nodes.links[0].clock
        for _ in range(20):
            self.run_for(200)
            await self.say(-3000)
        for late_ms in 3000, 3000, 0:
            reading._ask_again = ask = Mock()
            self.run_for(2100 + late_ms)
            ask.assert_called()
            await self.say(-late_ms)
        self.want(0)
        self.assertIsNone(reading._timer)

    async def test_the_wall_clock_moves_no_expiry_in_an_outage(self) -> None:
        await self.say(0, ready=False)
        self.want(0)

    async def test_a_frozen_machine_waits_for_the_operators_time(self) -> None:
        with patch("tidewater._nodes.time", return_value=14):
            self.assertTrue(self.nodes.settling() and all(link._probe_due for link in self.nodes.links))
            await self.say(14_000)
            self.assertFalse(self.nodes.settling())
        self.want(14_000)

    async def test_a_cancel_waits_for_the_operators_time_too(self) -> None:
        self.sender.restraint.admit = Mock()  # type: ignore[method-assign]
        with patch("tidewater._nodes.time", return_value=14):
            ticket = Stream(self.sender, 2000, 1).send(Call(Key.generate(), b"cancel"), after=None)
            await self.say(14_000)
            await asyncio.sleep(0.01)  # timers fire in their order, so the stream's has fired
        self.assertGreaterEqual(ticket._flight.expiry, 16_000)
        self.sender.close()

    async def test_calls_that_wait_for_the_time_are_not_overdue(self) -> None:
        stream, call = Stream(self.sender, 2000, 1), Call(Key.generate(), b"order")
        self.now = 60_000
        await self.say(0)
        with patch("tidewater._nodes.time", return_value=74):
            order = stream.send(call)
            stream.send(call, after=order)
            stream.send(call)
            await self.say(14_000)
            await asyncio.sleep(0.01)
        self.assertGreaterEqual(order._flight.expiry, 76_000)
        self.sender.close()

    @expectedFailure
    async def test_a_call_whose_id_is_asked_for_after_a_freeze_is_not_born_expired(self) -> None:
        self.addCleanup(self.sender.close)
        with patch("tidewater._nodes.time", return_value=14):
            ticket = Stream(self.sender, 2000, 1).send(Call(Key.generate(), b"order"))
            ticket.ids()
        self.assertGreaterEqual(ticket._flight.expiry, 14_000)
