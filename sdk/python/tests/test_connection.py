"""One connection, against a stand-in for a lying node."""

import asyncio
import tracemalloc
from base64 import b64decode
from unittest import IsolatedAsyncioTestCase, mock

from aiohttp import web
from aiohttp.test_utils import RawTestServer
from yarl import URL

from tidewater import TidewaterError
from tidewater._doors import Connection, Doors, _Resolver, new_session

from .support import HANG_S

UNKNOWN_FRAME = b"\xff"
EMPTY_FRAME, EMPTY_PING, BAD_OPCODE = b"\x82\0", b"\x89\0", b"\x83\0"


class ConnectionTest(IsolatedAsyncioTestCase):
    async def connect(self) -> tuple[Connection, web.WebSocketResponse, asyncio.Transport]:
        accepted: asyncio.Future[web.BaseRequest] = asyncio.Future()
        node, over = web.WebSocketResponse(autoping=False), asyncio.Event()

        async def serve(request: web.BaseRequest) -> web.StreamResponse:
            await node.prepare(request)
            accepted.set_result(request)
            await over.wait()
            return node

        server = await self.enterAsyncContext(RawTestServer(serve))
        connection = await Connection.open(await self.enterAsyncContext(new_session(None)), server.make_url("/"))
        transport = (await accepted).transport
        assert transport
        self.addCleanup(over.set)
        self.addCleanup(transport.abort)
        self.addAsyncCleanup(connection.close)
        return connection, node, transport

    async def test_trap_a_flood_takes_no_memory_while_nobody_reads(self) -> None:
        for frame in (EMPTY_FRAME, EMPTY_PING, BAD_OPCODE):
            with self.subTest(frame):
                connection, node, transport = await self.connect()
                await node.send_bytes(UNKNOWN_FRAME)
                await connection.next()
                transport.write(frame * (1 << 20))
                tracemalloc.start()
                for _ in range(20):
                    await asyncio.sleep(0)
                taken, _ = tracemalloc.get_traced_memory()
                tracemalloc.stop()
                self.assertLess(taken - transport.get_write_buffer_size(), 1 << 20)

    async def test_pings_are_answered_and_pongs_are_skipped(self) -> None:
        connection, node, _ = await self.connect()
        await node.pong()
        await node.ping(b"are you there")
        await node.send_bytes(UNKNOWN_FRAME)
        await connection.next()
        self.assertEqual((await node.receive(HANG_S))[:2], (web.WSMsgType.PONG, b"are you there"))

    async def test_an_invalid_frame_ends_the_connection_though_the_node_reads_nothing(self) -> None:
        connection, _, transport = await self.connect()
        transport.write(BAD_OPCODE)
        with mock.patch.object(connection._socket._writer, "close", lambda *_: asyncio.Future()), self.assertRaises(TidewaterError):
            await asyncio.wait_for(connection.next(), HANG_S)

    async def test_a_password_is_sent_as_the_url_has_it(self) -> None:
        logins = []

        async def serve(request: web.BaseRequest) -> web.Response:
            logins.append(b64decode(request.headers["Authorization"].split()[1]))
            return web.Response(status=401)

        async with RawTestServer(serve) as server, new_session(None) as session:
            doors = Doors(session, b"", server.make_url("/").with_user("a").with_password("é:%"), True)
            for call in doors.connect(), doors.get("v1/doors"):
                with self.assertRaises(TidewaterError):
                    await call
        self.assertEqual(logins, ["a:é:%".encode()] * 2)

    async def test_whatever_a_closed_session_raises_is_closed(self) -> None:
        session = new_session(None)
        await session.close()
        doors = Doors(session, b"", URL("http://127.0.0.1:1"), True)
        for call in doors.connect(), doors.get("v1/doors"):
            with self.assertRaisesRegex(TidewaterError, "the client was closed"):
                await call

    async def test_retries_reach_each_address_of_a_name(self) -> None:
        resolver = _Resolver()
        with mock.patch("aiohttp.ThreadedResolver.resolve", return_value=[{"host": "a"}, {"host": "b"}]):
            self.assertEqual([(await resolver.resolve("doors.test"))[0]["host"] for _ in range(3)], ["a", "b", "a"])
