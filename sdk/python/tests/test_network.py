"""The client against real operators. Calls that must be ordered live long, so that no pause of the machine fails a test."""

import asyncio
import re
import struct
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Awaitable
from contextlib import aclosing, suppress
from functools import partial
from unittest import IsolatedAsyncioTestCase, mock

from aiohttp import ClientSession, web
from aiohttp.test_utils import RawTestServer
from yarl import URL

from tidewater import Call, Client, Genesis, Key, NeverError, NotSentError, Page, Receipt, Stream, Ticket, TidewaterError, UnknownOutcomeError
from tidewater._bundle import bundle_id
from tidewater._bytes import counted
from tidewater._doors import Doors, new_session, sibling
from tidewater._frames import Kind
from tidewater._receipt import verify_receipt

from .support import HANG_S, ROOT, Filter, Localnet, Proxy, eventually, localnet

KEY = Key.generate()
LONG_MS = 25_000
BUSY = 8


def id_of(frame: bytes) -> bytes:
    return bundle_id(int.from_bytes(frame[12:18]), frame[2:90])


def without(*kinds: int) -> Filter:
    return lambda frame: [] if frame[0] in kinds else [frame]


def refusing(frame: bytes) -> list[bytes]:
    return [bytes([Kind.REFUSALS, 0, 0, 0, 1, *id_of(frame), BUSY])] if frame[0] == 5 else []


def damaging(kind: int) -> Filter:
    return lambda frame: [frame[:-1] + bytes([frame[-1] ^ 1]) if frame[0] == kind else frame]


def sent(stream: Stream, payload: str = "x") -> Ticket:
    ticket = stream.send(Call(KEY, payload))
    stream.flush()
    return ticket


async def read_up_to(pages: AsyncIterator[Page], position: int) -> list[int]:
    positions = [-1]
    while positions[-1] < position:
        positions += [entry.position for entry, _ in (await anext(pages)).entries]
    return positions[1:]


class NetworkCase(IsolatedAsyncioTestCase):
    flags: tuple[str, ...] = ()
    network: Localnet

    @classmethod
    def setUpClass(cls) -> None:
        cls.network = cls.enterClassContext(localnet(*cls.flags))

    async def asyncSetUp(self) -> None:
        loop = asyncio.get_running_loop()
        loop.set_debug(False)
        self.addCleanup(loop.call_later(HANG_S, lambda: [task.cancel() for task in asyncio.all_tasks()]).cancel)

    async def connect(self, genesis: Genesis) -> Client:
        client = await self.enterAsyncContext(Client.connect(genesis, timeout_ms=HANG_S * 1000))
        await eventually(lambda: all(link.ready for link in client._nodes.links))
        return client


def swallow_first(proxy: Proxy, _: bytes) -> list[bytes]:
    """The connection that carries a frame hangs, and later ones do not."""
    proxy.darken()
    proxy.heal()
    return []


class ProxiedTest(NetworkCase):
    async def asyncSetUp(self) -> None:
        await super().asyncSetUp()
        self.genesis, self.proxies = await self.enterAsyncContext(self.network.proxied())
        self.client = await self.connect(self.genesis)
        self.stream, nodes = self.client.stream(lifetime_ms=LONG_MS), self.client._nodes
        self.nearest = [self.proxies[nodes.links.index(link)] for link in nodes.ranked()]

    def refuse_all(self) -> None:
        for proxy in self.proxies:
            proxy.to_node, proxy.reply = without(5), refusing

    def heal(self) -> None:
        for proxy in self.proxies:
            proxy.heal()

    async def in_order(self, tickets: list[Ticket]) -> list[Receipt]:
        receipts = [receipt for ticket in tickets for receipt in await ticket]
        self.assertEqual([receipt.entry.id for receipt in receipts], [id for ticket in tickets for id in ticket.ids()])
        self.assertEqual(receipts, sorted(receipts, key=lambda receipt: receipt.entry.position))
        return receipts

    async def test_a_follower_filters_the_feed_by_account(self) -> None:
        key = Key.generate()
        receipts = await self.stream.submit(Call(KEY, "other"), Call(key, "one"), Call(KEY, "other"))
        start, operator = receipts[1].entry.position, self.genesis.committees[0].urls[0]
        follower = self.enterContext(self.network.follower("--from", str(start)))
        proxy = Proxy(await self.enterAsyncContext(ClientSession()), follower)

        async def omit(request: web.BaseRequest) -> web.StreamResponse:
            if request.path == "/v1/calls":
                return web.json_response({"calls": [], "next": int(request.query["from"]) + 1})
            return await proxy.serve(request)

        liar = str((await self.enterAsyncContext(RawTestServer(omit))).make_url(""))
        async with Client.connect(self.genesis, via=[liar], timeout_ms=HANG_S * 1000) as reader:
            with self.assertRaisesRegex(TidewaterError, "^bad_proof.*leaves out"):
                await anext(reader.follow_account(key.public, start))
        async with Client.connect(self.genesis, via=[operator, liar, follower], timeout_ms=HANG_S * 1000) as reader:
            calls: list[tuple[object, bytes]] = []
            async with aclosing(reader.follow_account(key.public, start)) as pages:
                while len(calls) < 2:
                    calls += [(receipt.entry, call.payload) for receipt, call in (await anext(pages)).calls]
                    if len(receipts) == 3:
                        receipts += await self.stream.submit(Call(key, "two"))
            self.assertEqual(calls, [(receipts[1].entry, b"one"), (receipts[3].entry, b"two")])
            with self.assertRaisesRegex(TidewaterError, "^pruned"):
                await anext(reader.follow_account(key.public, 0))
        async with Client.connect(self.genesis, via=[operator], timeout_ms=HANG_S * 1000) as reader:
            with self.assertRaisesRegex(TidewaterError, r"^not_found.*this is an operator, and only followers"):
                await anext(reader.follow_account(key.public, 0))
        self.assertRaisesRegex(TidewaterError, "only followers", self.client.follow_account, key.public, 0)

    async def test_a_topic_is_selected_with_proof_or_from_the_whole_feed(self) -> None:
        receipts = await self.stream.submit(*(Call(KEY, payload) for payload in ("z!1", "z", "z?", "z!")))
        start, want = receipts[0].entry.position, [(receipts[0].entry, b"z!1"), (receipts[3].entry, b"z!")]
        follower = self.enterContext(self.network.follower())
        proxy = Proxy(await self.enterAsyncContext(ClientSession()), follower)
        lie: web.Response | None = None

        async def serve(request: web.BaseRequest) -> web.StreamResponse:
            if lie is not None and request.path == "/v1/selection":
                return web.Response(status=lie.status, body=lie.body)
            return await proxy.serve(request)

        async def read(*via: str) -> list[tuple[object, bytes]]:
            calls: list[tuple[object, bytes]] = []
            async with (
                Client.connect(self.genesis, via=via, timeout_ms=HANG_S * 1000) as reader,
                aclosing(reader.select(start, topic=0x7A21)) as pages,
            ):
                async for selection in pages:
                    calls += [(entry, call.payload) for entry, call in selection.calls]
                    if selection.next >= start + len(receipts):
                        break
            return calls

        liar = str((await self.enterAsyncContext(RawTestServer(serve))).make_url(""))
        self.assertEqual((await read(liar), proxy.received), (want, []))
        lie = web.Response(body=bytes(4))
        self.assertEqual(await read(liar, follower), want)
        lie = web.Response(body=b"{}")
        self.assertEqual(await read(liar, follower), want)
        with self.assertRaisesRegex(TidewaterError, "^bad_proof"):
            await read(liar)
        for status, code in (400, "malformed"), (503, "not_enabled"):
            lie = web.json_response({"error": {"code": code, "message": "no"}}, status=status)
            self.assertEqual(await read(liar), want)

    async def test_calls_keep_their_order_and_the_feed_and_the_command_agree(self) -> None:
        self.network.run("keygen", "account.key")
        keys = [KEY, Key.from_pem((self.network.folder / "account.key").read_text())]
        self.assertEqual(Key.from_pem((self.network.folder / "account.key").read_bytes()).public, keys[1].public)
        calls = [Call(keys[nonce % 2], b"%d" % nonce, nonce) for nonce in range(3000)]
        receipts = await self.in_order([self.stream.send(call) for call in calls])
        self.assertEqual(len({receipt.entry.ref for receipt in receipts}), 3)
        self.network.run("verify", "-", input=receipts[1500].to_json())
        for receipt in (receipts[0], receipts[1500]):
            self.assertEqual((await self.client.outcome(receipt.entry.id)).entry, receipt.entry)
        async with aclosing(self.client.follow(receipts[1].entry.position)) as pages:
            rows = (await anext(pages)).entries
            while len(rows) < 2999:
                rows += (await anext(pages)).entries
        want = [(receipt.entry, (call.key.public, call.nonce, call.payload)) for receipt, call in zip(receipts, calls, strict=True)]
        self.assertEqual([(entry, call[:3]) for entry, call in rows[:2999]], want[1:])

    async def test_each_bundle_names_the_last_and_a_cancel_its_order(self) -> None:
        order, other = sent(self.stream), sent(self.stream)
        cancel, free, last = self.stream.send(Call(KEY, "cancel"), after=order), self.stream.send(Call(KEY, "cancel"), after=None), sent(self.stream)
        await self.in_order([order, cancel])
        await eventually(lambda: last.ids()[0] in map(id_of, self.proxies[0].received))
        after = {id_of(frame): [frame[58:90]] for frame in self.proxies[0].received}
        self.assertEqual([after[it.ids()[0]] for it in (other, cancel, free, last)], [order.ids(), order.ids(), [bytes(32)], other.ids()])
        self.assertEqual([it._flight.expiry % 16 == 15 for it in (order, other, free, last)], [False, False, True, False], "the mark of urgency")

    async def test_a_cancel_outlives_a_hiccup_whatever_its_streams_lifetime(self) -> None:
        began_ms = self.client._nodes.clock_ms()
        cancel = self.client.stream(lifetime_ms=1).send(Call(KEY, "cancel"), urgent=True)
        self.assertGreaterEqual(cancel._seal().expiry, began_ms + 499)

    async def test_a_cancel_waits_for_no_hung_dial(self) -> None:
        for proxy in self.proxies:
            await proxy.cut()
            proxy.down, proxy.hangs = False, True
        while True:
            with suppress(NotSentError):
                await self.stream.submit(Call(KEY, "cancel"), urgent=True)
                return
            await asyncio.sleep(0.05)

    async def test_a_cancel_passes_a_hung_connection_that_has_a_large_bundle_and_leaves_it_alone(self) -> None:
        for proxy in self.proxies:
            proxy.darken()
        for link in self.client._nodes.links:
            link._misses = 2  # so that it keeps a silent connection for 12 s
        large = self.stream.send(*[Call(KEY, bytes(1000))] * 100)
        await asyncio.sleep(0.05)
        cancel = self.stream.send(Call(KEY, "cancel"), urgent=True)
        await eventually(lambda: any(proxy.received for proxy in self.proxies))
        first = next(proxy for proxy in self.proxies if proxy.received)
        self.assertEqual((id_of(first.received[0]), [client.closed for client in first.dark]), (cancel.ids()[0], [False]))
        await cancel
        for proxy in self.proxies:  # or the client's patience could outlast the bundle
            for client in proxy.dark:
                await client.close()
        self.assertEqual(len(await large), 100)

    async def test_a_cancel_gets_through_though_its_side_connections_hang_too(self) -> None:
        for proxy in self.proxies:
            proxy.darken()
            proxy.to_node = partial(swallow_first, proxy)
        await self.stream.send(Call(KEY, "cancel"), urgent=True)

    async def test_a_cancel_of_a_longer_lived_order_is_urgent(self) -> None:
        cancel = self.client.stream().send(Call(KEY, "cancel"), after=sent(self.client.stream(lifetime_ms=10_000)))
        await cancel
        self.assertEqual(cancel._flight.expiry % 16, 15)

    async def test_a_ticket_shows_its_nonces_and_urgent_calls_follow_no_other(self) -> None:
        order, cancel = self.stream.send(Call(KEY, "order"), Call(KEY, "order", 7)), self.stream.send(Call(KEY, "cancel"), urgent=True)
        for ticket in order, cancel:
            receipts, nonces = await ticket, list[int]()
            async with aclosing(self.client.follow(receipts[0].entry.position)) as pages:
                while len(nonces) < len(receipts):
                    nonces += [call.nonce for _, call in (await anext(pages)).entries]
            self.assertEqual(ticket.nonces, tuple(nonces[: len(receipts)]))
        await eventually(lambda: cancel.ids()[0] in map(id_of, self.proxies[0].received))
        frame = next(frame for frame in self.proxies[0].received if id_of(frame) == cancel.ids()[0])
        self.assertEqual((frame[58:90], frame[17] % 16), (bytes(32), 15))

    async def test_after_a_freeze_a_fresh_id_is_not_called_too_far(self) -> None:
        [receipt] = await sent(self.stream)
        for link in self.client._nodes.links:
            link.clock.lead_ms -= 3_600_000
        self.client._nodes.measure_clock()
        self.assertEqual((await self.client.outcome(receipt.entry.id)).entry, receipt.entry)

    async def test_bad_input_is_refused_by_name(self) -> None:
        for calls, message in (
            ([], "one call or more"),
            ([Call(KEY, bytes(4097))], "4097 bytes"),
            ([Call(KEY, "", -1)], "nonce"),
            ([Call(KEY, "")] * 1025, "at most 1024 calls"),
            ([Call(KEY, bytes(4096))] * 64, "262144 bytes"),
        ):
            self.assertRaisesRegex(TidewaterError, message, self.stream.send, *calls)
        receipts = await self.stream.submit(*[Call(KEY, "")] * 1024)
        self.assertEqual(len(receipts), 1024)
        self.assertRaisesRegex(TidewaterError, "fromhex", verify_receipt, self.genesis, receipts[0].to_json(), receipts[0].entry.id.hex())

    async def test_a_call_that_all_refuse_ends_with_a_proof_and_the_stream_goes_on(self) -> None:
        self.refuse_all()
        ticket = sent(self.client.stream())
        with self.assertRaises(NeverError) as caught:
            await ticket
        self.assertEqual(([caught.exception.proof.id], caught.exception.refusal), (ticket.ids(), "busy"))
        self.network.run("verify", "--never", "-", input=caught.exception.proof.to_json())
        self.assertEqual([sum(frame[0] == 5 for frame in proxy.received) for proxy in self.proxies], [1] * 5, "trouble made work")
        with self.assertRaises(NeverError):
            await self.client.outcome(ticket.ids()[0])
        self.heal()
        await self.in_order([self.stream.send(Call(KEY, "cancel"), after=ticket)])

    async def test_trap_a_refusal_ends_no_call_that_one_operator_took(self) -> None:
        self.refuse_all()
        self.nearest[-1].heal()
        for proxy in self.proxies:
            proxy.to_client = without(Kind.BUNDLE_RECEIPTS)
        ticket = sent(self.stream)
        await eventually(lambda: len(ticket._flight.refusals) == 4)
        for proxy in self.proxies:
            proxy.to_client = without()
        self.assertTrue((await ticket)[0].reached_too_few)

    async def test_lines_that_have_just_died_silently_are_not_reached(self) -> None:
        for proxy, marked in zip(self.nearest[-2:], (False, True), strict=True):
            proxy.to_node = proxy.to_client = lambda _: []
            self.assertEqual((await sent(self.stream))[0].reached_too_few, marked)

    async def test_a_heartbeat_confirms_no_unread_bundle(self) -> None:
        for proxy, marked in zip(self.nearest[-2:], (False, True), strict=True):
            proxy.to_node = without(5)  # probes still get their Heads
            self.assertEqual((await sent(self.client.stream(lifetime_ms=LONG_MS)))[0].reached_too_few, marked)

    async def test_a_refused_chain_is_sent_again_and_stops_growing(self) -> None:
        self.refuse_all()
        tickets = [sent(self.stream), sent(self.stream)]
        await eventually(lambda: all(len(it._flight.refusals) == 5 for it in tickets))
        with self.assertRaises(NotSentError) as caught:
            while True:
                tickets.append(self.stream.send(Call(KEY, "x")))
        self.assertEqual(caught.exception.code, "busy")
        self.assertLessEqual(len(tickets), 65)
        self.heal()
        await self.in_order(tickets)

    async def test_a_refused_cancel_is_offered_again_however_long_it_lives(self) -> None:
        self.refuse_all()
        cancel = self.client.stream(lifetime_ms=25_000).send(Call(KEY, "cancel"), urgent=True)
        await eventually(lambda: cancel._flight.tries > 10)  # with no limit, the tenth pause alone would outlast it
        self.heal()
        await cancel

    async def test_a_lone_refused_bundle_is_needed_once_it_holds_back_a_call(self) -> None:
        self.refuse_all()
        ticket = self.stream.send(*[Call(KEY, "x")] * 64)
        await eventually(lambda: len(ticket._flight.refusals) == 5)
        self.assertRaisesRegex(NotSentError, "overdue", sent, self.stream)
        self.assertTrue(ticket._flight.needed)
        self.heal()
        await ticket

    async def test_a_chain_that_operators_shed_signs_nothing_behind_its_hole_and_is_mended(self) -> None:
        self.refuse_all()
        for proxy in self.proxies:
            proxy.reply = lambda frame: [bytes([Kind.ADVICE]) + struct.pack(">f", 20_000), *refusing(frame)]
        tickets = [sent(self.stream) for _ in range(20)]
        await eventually(lambda: tickets[-1]._flight.tries > 1 and self.stream._chain.holes)
        self.assertRaisesRegex(NotSentError, "overdue", sent, self.stream)
        self.heal()
        await self.in_order(tickets)

    async def test_nodes_that_withhold_or_forge_receipts_only_cost_time(self) -> None:
        self.nearest[0].to_client, self.nearest[1].to_client = without(Kind.BUNDLE_RECEIPTS), damaging(Kind.CERTIFICATE)
        for receipt in (await self.in_order([sent(self.stream) for _ in range(50)]))[::25]:
            self.network.run("verify", "-", input=receipt.to_json())

    async def test_open_calls_go_out_again_in_order_after_an_outage(self) -> None:
        for proxy in self.proxies:
            proxy.to_node = without(5)
        tickets = [sent(self.stream) for _ in range(20)]
        await eventually(lambda: all(len(proxy.received) >= 20 for proxy in self.proxies))
        await asyncio.gather(*(proxy.cut() for proxy in self.proxies))
        await eventually(lambda: not any(link.head for link in self.client._nodes.links))
        self.assertRaisesRegex(NotSentError, "5 of 5 nodes", sent, self.stream)
        self.heal()
        await self.in_order(tickets)

    async def test_closing_tells_what_has_left_from_what_has_not(self) -> None:
        for proxy in self.proxies:
            proxy.to_node = without(5)
        async with Client.connect(self.genesis) as client:
            stream = client.stream(lifetime_ms=LONG_MS)
            left = sent(stream)
            await eventually(lambda: any(proxy.received for proxy in self.proxies))
            with suppress(TimeoutError):
                await asyncio.wait_for(left, 0.01)
            gathering = stream.send(Call(KEY, "x"))
        for ticket, outcome in ((left, UnknownOutcomeError), (gathering, NotSentError)):
            with self.assertRaises(outcome):
                await ticket
        with self.assertRaisesRegex(TidewaterError, "closed"):
            await anext(client.follow(0))

    async def test_the_feed_has_no_gap_or_repeat_whatever_nodes_do(self) -> None:
        last = (await self.stream.submit(*[Call(KEY, "x")] * 10))[-1].entry.position
        lies: list[Filter] = [without(Kind.BUNDLE_PAGE), damaging(Kind.CERTIFICATE), lambda frame: [frame, frame] if frame[0] > 133 else [frame]]
        for proxy, lie in zip(self.nearest, lies, strict=False):
            proxy.to_client = lie
        async with aclosing(self.client.follow(last - 5)) as pages:
            positions = await read_up_to(pages, last)
            positions += await read_up_to(pages, (await sent(self.stream))[0].entry.position)
        self.assertEqual(positions, list(range(last - 5, positions[-1] + 1)))

    async def test_an_unknown_outcome_gives_the_ids_to_ask_for(self) -> None:
        self.refuse_all()
        async with Client.connect(self.genesis, timeout_ms=HANG_S * 1000) as client:
            stream = client.stream(lifetime_ms=LONG_MS)
            tickets = [stream.send(Call(KEY, "x"), Call(KEY, "y")) for _ in range(2)]
            lookup = asyncio.create_task(client.outcome(tickets[0].ids()[1]))
            await eventually(lambda: any(proxy.received for proxy in self.proxies))
        waits: list[tuple[Awaitable[object], list[bytes]]] = [*((it, it.ids()) for it in tickets), (lookup, tickets[0].ids()[1:])]
        for wait, ids in waits:
            with self.assertRaises(UnknownOutcomeError) as caught:
                await wait
            self.assertEqual((caught.exception.ids, caught.exception.code), (ids, "closed"))

    async def test_a_send_is_not_split_to_fill_a_bundle(self) -> None:
        tickets = [self.stream.send(*[Call(KEY, bytes(3986))] * 40) for _ in range(2)]
        for ticket in tickets:
            self.assertEqual({receipt.entry.ref for receipt in await ticket}, {ticket.ids()[0]})

    async def test_calls_that_fit_in_a_bundle_are_taken_in_one_send(self) -> None:
        large = Call(KEY, bytes(3986))
        self.assertEqual(len(await self.stream.submit(*[large] * 65)), 65)
        with self.assertRaisesRegex(TidewaterError, "too_large"):
            self.stream.send(*[large] * 66)

    async def test_an_id_that_expires_centuries_ahead_is_not_waited_for(self) -> None:
        with self.assertRaisesRegex(UnknownOutcomeError, "expiry_too_far"):
            await self.client.outcome(b"\x7f" * 32)

    async def test_trap_a_wrong_clock_does_not_stretch_a_calls_life_in_an_outage(self) -> None:
        await asyncio.gather(*(proxy.cut() for proxy in self.proxies[:3]))
        await eventually(lambda: [link.ready for link in self.client._nodes.links] == [False] * 3 + [True] * 2)
        with mock.patch("tidewater._nodes.time", lambda: time.time() + 3600):
            self.assertLess(sent(self.client.stream())._seal().expiry / 1000, time.time() + 4)
            self.client._nodes._lead_ms = None  # as if it had begun in the outage
            ticket = sent(self.stream)
            with self.assertRaises(NotSentError):
                await ticket
        self.heal()
        await eventually(lambda: all(link.ready for link in self.client._nodes.links))
        await self.in_order([sent(self.stream)])
        self.assertNotIn(ticket.ids()[0], [id_of(frame) for proxy in self.proxies for frame in proxy.received if frame[0] == 5])

    async def test_trap_no_ids_pile_up_for_a_node_that_has_stopped_reading(self) -> None:
        with mock.patch("tidewater._doors.Connection.send", lambda *_: asyncio.Future()):
            for number in range(100):
                with suppress(TimeoutError):
                    async with asyncio.timeout(0):
                        await self.client.outcome(number.to_bytes(32))
        self.assertEqual([len(link.asks) for link in self.client._nodes.links], [0] * 5)

    async def test_trap_a_ping_before_a_hang_up_does_not_end_the_feed(self) -> None:
        first = (await sent(self.stream))[0].entry.position
        async with aclosing(self.client.follow(first)) as pages:
            await anext(pages)
            await asyncio.gather(*(proxy.ping_and_hang_up() for proxy in self.proxies))
            await eventually(lambda: not any(link.head for link in self.client._nodes.links))
            self.heal()
            await eventually(lambda: all(link.ready for link in self.client._nodes.links))
            last = (await sent(self.stream))[0].entry.position
            self.assertIn(last, await read_up_to(pages, last))

    async def test_trap_a_door_whose_url_trips_the_parser_does_not_end_the_feed(self) -> None:
        (receipt,) = await sent(self.stream)
        doors = bytes([Kind.DOORS, 0, 0, 0, 1]) + counted("http://[]@\n")
        for proxy in self.proxies:
            proxy.to_client = lambda frame: [doors, frame] if frame[0] == Kind.HEAD else [frame]
        async with aclosing(self.client.follow(receipt.entry.position)) as pages:
            self.assertEqual((await anext(pages)).entries[0][0], receipt.entry)

    async def test_trap_one_operators_cookie_reaches_no_other(self) -> None:
        async with new_session(None) as session:
            for url in self.genesis.committees[0].urls:
                await (await Doors(session, self.genesis.network, URL(url).with_host("localhost"), True).connect()).close()
        self.assertEqual([proxy.cookies for proxy in self.proxies], [set()] * 5)

    async def test_trap_a_stream_that_opens_after_its_operator_has_moved_is_dropped(self) -> None:
        old, new = map(URL, self.genesis.committees[0].urls[:2])
        doors = Doors(await self.enterAsyncContext(new_session(None)), self.genesis.network, old, False)
        opening = asyncio.create_task(doors.connect())
        await asyncio.sleep(0)
        doors.move(new)
        with self.assertRaisesRegex(TidewaterError, "moved"):
            await opening

    async def test_a_pruned_position_ends_the_feed(self) -> None:
        for proxy in self.proxies:
            proxy.to_node, proxy.reply = without(3), lambda _: [bytes([Kind.ERROR, 12])]
        with self.assertRaisesRegex(TidewaterError, "pruned"):
            await anext(self.client.follow(0))

    async def test_a_reader_of_one_node_sees_the_settled_time_rise_while_nobody_trades(self) -> None:
        (receipt,) = await sent(self.stream)
        async with Client.connect(self.genesis, via=self.genesis.committees[0].urls[:1]) as reader:
            self.assertRaisesRegex(TidewaterError, "only reads", reader.stream)
            async with aclosing(reader.follow(receipt.entry.position, settled=True)) as pages:
                self.assertEqual((await anext(pages)).entries[0][0], receipt.entry)
                while (await anext(pages)).settled_ms < receipt.entry.time // 10_000 + 200:
                    pass

    async def test_no_redirect_is_followed_and_no_password_shown(self) -> None:
        async def redirect(request: web.BaseRequest) -> web.Response:
            logins.add(request.headers["Authorization"])
            return web.Response(status=307, headers={"Location": self.genesis.committees[0].urls[0] + request.path_qs})

        logins: set[str] = set()
        async with RawTestServer(redirect) as server:
            for timeout_ms in (250 << doubling for doubling in range(8)):  # it reports only what it has heard by then
                with self.assertRaises(TidewaterError) as caught:
                    await self.enterAsyncContext(
                        Client.connect(self.genesis, via=[f"http://a:secret@{server.host}:{server.port}"], timeout_ms=timeout_ms)
                    )
                if "redirect" in str(caught.exception):
                    break
        self.assertRegex(str(caught.exception), "^(?!.*secret).*redirect")
        self.assertEqual(logins, {"Basic YTpzZWNyZXQ="})

    def test_trap_a_liars_list_of_doors_leads_nowhere_private(self) -> None:
        doors = ["https://b.example", "http://b.example", "https://10.0.0.1", "https://0x7f.1", "https://[::ffff:7f00:1]", "https://localhost.", "x"]
        self.assertEqual([door for door in doors if sibling(URL("https://a.example"), door)], doors[:1])
        self.assertIsNone(sibling(URL("https://a.example"), "https://[a:99999]"))


class DoorsTest(NetworkCase):
    flags = ("--doors", "1")

    async def test_a_client_changes_doors_and_learns_a_new_committee(self) -> None:
        genesis, network = Genesis(self.network.genesis.read_bytes()), self.network
        client = await self.connect(genesis)
        stream, link = client.stream(lifetime_ms=LONG_MS), client._nodes.links[0]
        while not link.doors.several:
            link.refresh()
            await asyncio.sleep(0.05)
        door = link.doors._current
        link.redial()
        await eventually(lambda: link.ready and link.doors._current != door)

        network.run("committee", "propose", "--hold", "210ms")
        for seat, key in enumerate(sorted(network.folder.glob("net/*/operator.key"))):
            (network.folder / f"{seat}.json").write_text(network.run("committee", "approve", "--key", str(key), "proposal.json"))
        await asyncio.to_thread(network.run, "committee", "submit", "proposal.json", *(f"{seat}.json" for seat in range(5)))
        (receipt,) = await sent(stream)
        self.assertEqual((receipt.certificate.term, genesis.latest_epoch), (1, genesis.epoch + 1))

    def test_the_manuals_program_runs(self) -> None:
        (program,) = re.findall(r"```python\n(.*?)```", (ROOT / "docs/clients.md").read_text(encoding="utf-8"), re.DOTALL)
        program = program.replace("localnet/", "net/").replace("stream()", f"stream(lifetime_ms={LONG_MS})")
        output = subprocess.run([sys.executable, "-c", program], cwd=self.network.folder, check=True, capture_output=True, text=True, timeout=HANG_S)
        self.assertEqual((output.stderr, "buy 10 at 99" in output.stdout), ("", True))
