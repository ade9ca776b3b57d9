"""The shared vectors, a real network, and a proxy that can misbehave in front of each operator."""

import asyncio
import json
import os
import signal
import subprocess
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import aiohttp
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tidewater import Genesis

ROOT = Path(__file__).parents[3]
HANG_S = 120  # a wait that only a broken system outlasts


def shared(name: str) -> Any:
    return json.loads((ROOT / "protocol" / name).read_text(encoding="utf-8"))


async def eventually(done: Callable[[], object]) -> None:
    async with asyncio.timeout(HANG_S):
        while not done():  # noqa: ASYNC110
            await asyncio.sleep(0.02)


class Localnet:
    """Five operators in a folder of their own. $TIDEWATER names the program; without it, it is built."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.program = folder, os.environ.get("TIDEWATER") or str(folder / "tidewater")
        if not Path(self.program).exists():
            subprocess.run(["go", "build", "-o", self.program, "./cmd/tidewater"], cwd=ROOT, check=True)
        self.genesis = folder / "net/genesis.json"

    def run(self, *words: str, input: str = "") -> str:
        env = os.environ | {"TIDEWATER_GENESIS": str(self.genesis)}
        return subprocess.run([self.program, *words], input=input, cwd=self.folder, env=env, check=True, text=True, capture_output=True).stdout

    @contextmanager
    def follower(self, *flags: str) -> Iterator[str]:
        command = [self.program, "follow", "--genesis", str(self.genesis), "--listen", "127.0.0.1:0", *flags]
        with TemporaryDirectory() as folder, subprocess.Popen(command, cwd=folder, stderr=subprocess.PIPE, text=True) as process:
            try:
                yield "http://" + next(line["listen"] for line in map(json.loads, process.stderr or []) if line["msg"] == "following")
            finally:
                process.terminate()
                process.communicate()

    @asynccontextmanager
    async def proxied(self) -> AsyncIterator[tuple[Genesis, list["Proxy"]]]:
        file, proxies = json.loads(self.genesis.read_text()), []
        async with AsyncExitStack() as stack:
            session = await stack.enter_async_context(aiohttp.ClientSession())
            for operator in file["operators"]:
                proxies.append(Proxy(session, operator["client_url"]))
                operator["client_url"] = str((await stack.enter_async_context(RawTestServer(proxies[-1].serve))).make_url(""))
            yield Genesis(json.dumps(file)), proxies


@contextmanager
def localnet(*flags: str) -> Iterator[Localnet]:
    with TemporaryDirectory() as folder:
        network = Localnet(Path(folder))
        command = [network.program, "localnet", "--operators", "5", "--dir", f"{folder}/net", "--port", "0", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            try:
                output = ""
                while "Ready:" not in output:
                    line = process.stdout and process.stdout.readline()
                    assert line, f"tidewater localnet ended: {output}"
                    output += line
                yield network
            finally:
                process.send_signal(signal.SIGINT)
                process.communicate()


Filter = Callable[[bytes], list[bytes]]


class Proxy:
    """Each filter turns a frame into those to pass on. `reply` turns a client's into answers. Probes always pass."""

    def __init__(self, session: aiohttp.ClientSession, target: str) -> None:
        self._session, self._target = session, target
        self._clients: dict[web.WebSocketResponse, web.BaseRequest] = {}
        self.cookies: set[str] = set()
        self.received: list[bytes] = []
        self._hung: web.BaseRequest | None = None
        self.dark: set[web.WebSocketResponse] = set()  # the connections that carry nothing
        self.heal()

    def heal(self) -> None:
        self.down = self.hangs = False  # if it hangs, a dial is never answered unless an earlier one still waits
        self.to_node: Filter = lambda frame: [frame]
        self.to_client: Filter = lambda frame: [frame]
        self.reply: Filter = lambda _: []

    async def cut(self) -> None:
        self.down = True
        for client in list(self._clients):
            await client.close()

    def darken(self) -> None:
        self.dark.update(self._clients)

    async def ping_and_hang_up(self) -> None:
        self.down = True
        for client, request in list(self._clients.items()):
            if request.transport and not request.transport.is_closing():
                await client.ping()
                request.transport.close()

    async def serve(self, request: web.BaseRequest) -> web.StreamResponse:
        if self.down:
            return web.Response(status=502)
        if self.hangs and not (self._hung and self._hung.transport):
            self._hung = request
            await eventually(lambda: not request.transport)
            return web.Response(status=504)
        if request.path != "/v1/stream":
            async with self._session.get(self._target + request.path_qs) as answer:
                return web.Response(status=answer.status, body=await answer.read())
        client = web.WebSocketResponse(timeout=0.1)
        client.set_cookie("from", self._target)
        self.cookies.update(request.cookies.values())
        async with self._session.ws_connect(self._target + request.path_qs, max_msg_size=0) as node:
            with suppress(ConnectionError):
                await client.prepare(request)
                self._clients[client] = request
                answering = asyncio.create_task(self._answer(client, node))
                try:
                    await self._pass_on(client, node)
                finally:
                    answering.cancel()
                    del self._clients[client]
        return client

    async def _pass_on(self, client: web.WebSocketResponse, node: aiohttp.ClientWebSocketResponse) -> None:
        async for message in client:
            if client in self.dark:
                continue
            if message.data == b"\2\0\0\0\0":
                await node.send_bytes(message.data)
            elif isinstance(message.data, bytes):
                self.received.append(message.data)
                for frame in self.to_node(message.data):
                    await node.send_bytes(frame)
                for frame in self.reply(message.data):
                    await client.send_bytes(frame)

    async def _answer(self, client: web.WebSocketResponse, node: aiohttp.ClientWebSocketResponse) -> None:
        with suppress(ConnectionError):
            async for message in node:
                for frame in [] if client in self.dark else self.to_client(message.data):
                    await client.send_bytes(frame)
