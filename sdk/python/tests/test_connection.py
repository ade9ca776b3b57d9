"""One connection, against a stand-in for a lying node."""

import asyncio
import tracemalloc
from unittest import IsolatedAsyncioTestCase

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tidewater._doors import Connection, new_session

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
