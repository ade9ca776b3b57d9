"""The ways to one node, and a connection through one of them."""

import asyncio
import re
from base64 import b64encode
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from http import HTTPStatus
from ipaddress import ip_address
from random import random
from socket import AF_INET, AddressFamily, inet_aton
from ssl import SSLContext
from urllib.parse import unquote_to_bytes

import aiohttp
from aiohttp.abc import ResolveResult
from yarl import URL

from ._clock import stopwatch
from ._errors import TidewaterError, malformed
from ._frames import MAX_NODE_FRAME, Counted, Decoder, DoorList, Frame, Head, Hello
from ._json import Value, parse
from ._passes import Shown

_CONNECT_S = 5
_MAX_DOORS, _MAX_FORMER, _MAX_NAMES = 256, 8, 1024
_MAX_ANSWER = 1 << 20


class _Resolver(aiohttp.ThreadedResolver):
    """Starts with another address each time. Otherwise every retry could go to a name's first address, even if that hangs."""

    def __init__(self) -> None:
        super().__init__()
        self._turns: Counter[int] = Counter()

    async def resolve(self, host: str, port: int = 0, family: AddressFamily = AF_INET) -> list[ResolveResult]:
        found, name = await super().resolve(host, port, family), hash((host, port)) % _MAX_NAMES
        turn = self._turns[name] % max(len(found), 1)
        self._turns[name] += 1
        return found[turn:] + found[:turn]


class _Socket(aiohttp.ClientWebSocketResponse):
    async def close(self, *, code: int = aiohttp.WSCloseCode.OK, message: bytes = b"") -> bool:
        """Waits for no reply. aiohttp also closes after an invalid frame, and would meanwhile store all that the node sends."""
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(0):
                    await super().close(code=code, message=message)
        finally:
            self._writer.transport.abort()  # aiohttp has no public way to drop a WebSocket
        return True


def new_session(tls: SSLContext | None) -> aiohttp.ClientSession:
    async def refuse_redirect(*_: object) -> None:
        raise aiohttp.ClientError("it answers with a redirect")

    trace = aiohttp.TraceConfig()
    trace.on_request_redirect.append(refuse_redirect)
    connector = aiohttp.TCPConnector(limit=0, ssl=tls or True, resolver=_Resolver())
    # A liar's cookies would go to the other operators of its domain, and could make every handshake too large for them.
    return aiohttp.ClientSession(
        connector=connector, cookie_jar=aiohttp.DummyCookieJar(), trace_configs=[trace], auto_decompress=False, ws_response_class=_Socket
    )


def parse_url(text: str, name: str) -> URL:
    """Parses a node's URL. An error shows `name` instead of `text`, which may hold a password."""
    with suppress(ValueError, IndexError):  # yarl raises both, and finds some bad ports only when it reads its own output
        if re.fullmatch(r"https?://([^/@?#]*@)?[^/@?#]+[^@?#]*", text, re.IGNORECASE) and URL(text).host and URL(str(URL(text))).port:
            return URL(text)
    raise malformed(f"{name} must be an http or https URL with no query, in which any password is percent-encoded")


def operator_url(text: str) -> URL:
    """Parses a committee's URL. One that is unusable becomes empty, so that one operator cannot stop a client."""
    with suppress(TidewaterError):
        return parse_url(text, "client_url")
    return URL()


def _login(url: URL) -> dict[str, str]:
    """Returns the header for a URL's user and password. aiohttp would send them as Latin-1."""
    login = unquote_to_bytes(f"{url.raw_user or ''}:{url.raw_password or ''}")
    return {"Authorization": f"Basic {b64encode(login).decode()}"} if login != b":" else {}


async def _read(response: aiohttp.ClientResponse) -> bytes:
    try:
        return await response.content.readexactly(_MAX_ANSWER + 1)
    except asyncio.IncompleteReadError as whole:
        return whole.partial


def _said(body: bytes, field: str) -> str:
    """Returns a field of a node's error, or nothing."""
    with suppress(TidewaterError):
        return parse(body, "the answer", _MAX_ANSWER)["error"][field].text()[:200]
    return ""


def _cause(body: bytes) -> str:
    """Returns the end of a sentence that quotes a node's error, or nothing."""
    return f"; it says {message!r}" if (message := _said(body, "message")) else ""


def _reach(url: URL) -> int:
    """Grades a host from 0, which is this machine or its link, to 2, which is public."""
    host = (url.host or "").rstrip(".")
    try:
        address = ip_address(host if ":" in host else inet_aton(host))
    except (OSError, ValueError):
        return 0 if f".{host}".endswith(".localhost") else 2
    address = getattr(address, "ipv4_mapped", None) or address
    return 0 if address.is_loopback or address.is_link_local or address.is_unspecified else 2 if address.is_global else 1


def sibling(home: URL, text: str) -> URL | None:
    """Parses a door's URL. Returns None for URLs that a liar could abuse: plain HTTP if `home` is HTTPS, or a host more
    private than `home`."""
    with suppress(TidewaterError):
        door = parse_url(text, "a door")
        if "@" not in text and (door.scheme == "https" or home.scheme == "http") and _reach(door) >= _reach(home):
            return door
    return None


@asynccontextmanager
async def _reaching(session: aiohttp.ClientSession, limit_s: float | None) -> AsyncIterator[None]:
    """Turns every failure of the transport into `unreachable`. A session that closes under a request may raise anything."""
    try:
        async with asyncio.timeout(limit_s):
            yield
    except aiohttp.ClientResponseError as error:  # its text has the URL
        raise TidewaterError("unreachable", f"it answers with status {error.status}") from None
    except (aiohttp.ClientError, OSError, ValueError) as error:
        raise TidewaterError("unreachable", str(error) or "no answer in time") from None
    except Exception:
        if session.closed:
            raise TidewaterError("closed", "the client was closed") from None
        raise


class Connection:
    """One WebSocket to a node. `head` is the first Head that the node sent."""

    head: Head

    def __init__(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        self._socket, self._decoder = socket, Decoder()
        self.doors: list[str] = []
        self.shown = Shown()
        self.tallies = False  # the node sends Tallies, as one of release 0.6.0 does not

    @staticmethod
    async def open(session: aiohttp.ClientSession, url: URL) -> "Connection":
        socket = await session.ws_connect(url.with_user(None), headers=_login(url), max_msg_size=MAX_NODE_FRAME + 1, autoping=False, autoclose=False)
        return Connection(socket)

    async def greet(self, network: bytes) -> None:
        hello = await self.next()
        if isinstance(hello, TidewaterError):
            raise hello
        if hello != Hello(1, network):
            raise TidewaterError("wrong_network", "the node is on another network, or speaks another version")
        while not isinstance(frame := await self.next(), Head):
            if isinstance(frame, DoorList):
                self.doors = frame.urls
            self.tallies |= isinstance(frame, Counted)
        self.head = frame

    async def next(self) -> Frame:
        with suppress(aiohttp.ClientError, OSError):
            while (message := await self._receive()).type in (aiohttp.WSMsgType.PING, aiohttp.WSMsgType.PONG):
                if message.type == aiohttp.WSMsgType.PING:  # aiohttp's autoping would keep reading while a pong is blocked
                    await self._socket.pong(message.data)
            if message.type == aiohttp.WSMsgType.BINARY:
                frame = self._decoder.decode(message.data)
                self.shown.hear(frame)
                return frame
        raise TidewaterError("unreachable", "the connection has ended")

    async def _receive(self) -> aiohttp.WSMessage:
        """Reads the socket only while it waits. Otherwise aiohttp would store empty frames, or all that follows a bad one, without limit."""
        transport = self._socket._writer.transport  # aiohttp has no public way to pause a WebSocket
        if not transport.is_closing():
            transport.resume_reading()
        try:
            return await self._socket.receive()
        finally:
            if not transport.is_closing():
                transport.pause_reading()

    async def send(self, frame: bytes) -> None:
        """Waits while the socket is full. A failure shows in `next`."""
        with suppress(aiohttp.ClientError, OSError):
            await self._socket.send_bytes(frame)

    async def close(self) -> None:
        await self._socket.close()


class Doors:
    """A node's doors. Each client ranks them at random, so clients spread evenly. With `fixed`, only `home` is used,
    because the user named it."""

    def __init__(self, session: aiohttp.ClientSession, network: bytes, home: URL, fixed: bool) -> None:
        self._session, self._network, self._fixed = session, network, fixed
        self.connect_ms = 0.0  # stands in for distance
        self.former: list[URL] = []  # the doors that the seat has left, which are asked only for handovers
        self._current = home
        self.move(home)

    def move(self, home: URL) -> None:
        self.former = [door for door in (*self.former, self._current) if door != home][-_MAX_FORMER:]
        self.home = self._current = home
        # Lower is better. A rank is a random number below 0 until the door fails, and then the time of that failure. If
        # the node never lists `home`, the user chose it on purpose, so it ranks first.
        self._ranks: dict[URL, float] = {}

    @property
    def several(self) -> bool:
        return len(self._ranks) > 1

    def fail(self) -> None:
        if self._current in self._ranks:
            self._ranks[self._current] = stopwatch()

    async def connect(self, settled: bool = False) -> Connection:
        """Opens a stream at the best door that answers."""
        if not self.home:
            raise TidewaterError("unreachable", "its client_url is not an http or https URL with no query or fragment")
        failures: dict[URL, TidewaterError] = {}
        home, learning = self.home, not self._ranks
        while len(failures) <= _MAX_DOORS and (door := next((door for door in self._ranked() if door not in failures), None)):
            self._current = door
            try:
                connection = await self._dial(door, settled)
            except TidewaterError as error:
                failures[door] = error
                self.fail()
                if learning and (error.code == "limit" or "status 503" in str(error)):  # a full door still lists the others
                    with suppress(TidewaterError):
                        self.learn([url.text() for url in (await self.get("v1/doors"))["doors"].items(_MAX_DOORS)])
                continue
            if self.home != home:  # the operator moved while this connection was opening
                await connection.close()
                raise TidewaterError("unreachable", "the operator has moved")
            self.learn(connection.doors)
            if not learning or self._ranked()[0] == door:
                return connection
            learning = False  # nothing has been written yet, so moving to a better door is safe
            await connection.close()
        raise next(iter(failures.values()))

    def learn(self, urls: list[str]) -> None:
        if urls and not self._fixed:
            doors = [door for text in urls[:_MAX_DOORS] if (door := sibling(self.home, text))]
            self._ranks = {door: self._ranks.get(door, -random()) for door in [*doors, *(self._ranks.keys() & {self.home})]}

    async def get(self, path: str, query: dict[str, str] | None = None, limit_s: float = _CONNECT_S, door: URL | None = None) -> Value:
        return parse(await self.get_bytes(path, query, limit_s, door), "the answer", _MAX_ANSWER)

    async def get_bytes(self, path: str, query: dict[str, str] | None, limit_s: float, door: URL | None = None) -> bytes:
        url = (door or self._current) / path
        headers = {"Accept-Encoding": "identity", **_login(url)}
        async with _reaching(self._session, limit_s), self._session.get(url.with_user(None), params=query, headers=headers) as response:
            if response.status == HTTPStatus.GONE:
                raise TidewaterError("pruned", "the node no longer keeps that part of the feed")
            body = await _read(response)
            if response.status == HTTPStatus.NOT_FOUND:
                raise TidewaterError("not_found", f"the node does not serve {path}{_cause(body)}")
            if not response.ok and _said(body, "code") in ("not_enabled", "malformed"):  # an earlier release knows no such query
                raise TidewaterError("not_enabled", f"the node cannot serve {path}{_cause(body)}")
            response.raise_for_status()
        return body

    def _ranked(self) -> list[URL]:
        return sorted({self.home, *self._ranks}, key=lambda door: self._ranks.get(door, -1))

    async def _dial(self, door: URL, settled: bool) -> Connection:
        began, query = stopwatch(), {"quiet": 1, "never": 1, "settled": int(settled)}
        async with _reaching(self._session, _CONNECT_S):
            connection = await Connection.open(self._session, (door / "v1/stream").with_query(query))
            try:
                await connection.greet(self._network)
            except BaseException:
                await connection.close()
                raise
        self.connect_ms = stopwatch() - began
        return connection
