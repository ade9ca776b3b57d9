import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import asynccontextmanager
from ssl import SSLContext

from ._account import AccountPage, follow_account
from ._bundle import check_id, expiry_of
from ._clock import stopwatch
from ._doors import new_session
from ._errors import TidewaterError, UnknownOutcomeError, malformed
from ._feed import Feed
from ._flight import Flight
from ._genesis import Genesis
from ._nodes import Nodes
from ._page import Page
from ._receipt import Receipt
from ._restraint import MAX_OPEN_CALLS
from ._select import select
from ._selection import Selection, Selector
from ._sender import Sender
from ._stream import Stream

_FAR_MS = 11_000  # `outcome` waits for an ID that operators would admit within this long


class Client:
    """Talks to a network, and verifies all that it hears against the genesis. Keep one for a process, and use it from one event loop."""

    def __init__(self, sender: Sender) -> None:
        self._sender, self._nodes = sender, sender.nodes

    @staticmethod
    @asynccontextmanager
    async def connect(
        genesis: Genesis, *, via: Sequence[str] = (), tls: SSLContext | None = None, timeout_ms: float = 10_000
    ) -> AsyncIterator["Client"]:
        """Use it with `async with`. It waits until all but f operators are ready, and reconnects by itself afterwards.

        A client with `via` talks only to those nodes, such as followers, and only reads.
        """
        if isinstance(via, str):
            raise malformed("via must be a list of URLs")
        async with new_session(tls) as session:
            nodes = Nodes(genesis, session, via)
            sender, deadline = Sender(nodes), stopwatch() + timeout_ms
            tasks = [asyncio.create_task(link.keep(sender)) for link in nodes.links] + [asyncio.create_task(nodes.seek_handovers())]
            try:
                while sum(link.ready for link in nodes.links) < (1 if via else len(nodes.links) - nodes.faulty):
                    if stopwatch() > deadline:
                        if not nodes.open():
                            raise TidewaterError("unreachable", nodes.outage())
                        break
                    nodes.refresh()
                    await asyncio.sleep(0.005)
                yield Client(sender)
            finally:
                sender.close()
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)

    def carry(self, *passes: str) -> None:
        """Takes up to 4,096 passes, as `tidewater pass issue` prints them, for a network that has issuers.

        To renew one, carry its successor at any time before it expires. The one that expires last counts for its account
        and issuer. If any is invalid, none is carried.
        """
        self._nodes.passes.carry(passes)

    def stream(self, *, lifetime_ms: float | None = None, gather_ms: float = 1) -> Stream:
        """Makes a stream for one trader.

        `lifetime_ms` is how long operators may still admit a call, counted from when it should reach them. The default
        is 2 s, or half the network's cap if that is less. `gather_ms` is the least time between two bundles, unless a
        bundle fills up. A call on an idle stream waits for no timer.
        """
        cap = self._nodes.genesis.max_expiry_ms
        lifetime_ms = min(2000, cap / 2) if lifetime_ms is None else lifetime_ms
        if self._nodes.named:
            raise malformed("a client with via only reads; connect to the operators to send")
        if not (0 < lifetime_ms <= cap and 0 <= gather_ms <= 1000):
            raise malformed(f"lifetime_ms must be from 1 to {cap}, and gather_ms from 0 to 1000")
        return Stream(self._sender, lifetime_ms, gather_ms)

    async def outcome(self, id: bytes) -> Receipt:
        """Waits for the final outcome of any ID: its receipt, or `NeverError`."""
        check_id(id)
        if self._too_far(id):  # the stopwatch may have stood still
            await self._nodes.ask_the_time()
        if len(self._sender.outbox.flights) >= MAX_OPEN_CALLS:
            raise TidewaterError("full", f"{MAX_OPEN_CALLS} IDs await an outcome")
        if self._too_far(id):
            raise UnknownOutcomeError("expiry_too_far", "no operator would admit that ID yet", [id])
        flight = Flight()
        flight.id, flight.expiry = id, expiry_of(id)
        self._sender.launch(flight)
        try:
            return (await flight.wait())[0]
        except UnknownOutcomeError as error:
            error.ids = [id]
            raise
        finally:
            self._sender.end(flight, UnknownOutcomeError("closed", "the wait was cancelled"))

    def _too_far(self, id: bytes) -> bool:
        return expiry_of(id) > self._nodes.clock_ms() - (self._nodes.skew_ms() or 0) + self._nodes.genesis.max_expiry_ms + _FAR_MS

    def follow(self, start: int, *, settled: bool = False, skip_signatures: bool = False) -> AsyncGenerator[Page, None]:
        """Reads the feed from a position, with no gap or repeat, through failures and outages.

        With `settled`, a block that adds nothing comes as an empty page, so that `settled_ms` goes on rising while
        nobody trades. `skip_signatures` leaves bundles' signatures unchecked. Accounts, nonces and payloads are still
        proven, which is enough for a reader that only executes the feed.
        """
        return Feed(self._nodes, _check_position(start), settled, not skip_signatures).pages()

    def select(self, start: int, *, account: bytes | None = None, topic: int | None = None) -> AsyncGenerator[Selection, None]:
        """Reads the calls of one account or topic from a position, in order and once each.

        It proves that none is missing, on the word of f+1 operators. The client's `via` must be followers, which need
        not be trusted. A selection may have no calls, and only move `next`. Where too few operators can sign, it reads
        the whole feed. It waits out outages, and raises once every node in turn has pruned the position, is no follower
        or gave a false proof.
        """
        return select(self._followers(), Selector(account, topic), _check_position(start))

    def follow_account(self, account: bytes, start: int) -> AsyncGenerator[AccountPage, None]:
        """Reads one account's calls with their receipts from a position, in order and once each. `via` must be followers.

        It proves that none is missing as `select` does, at the same cost, and fails as `select` does. A page may have
        no calls, and only move `next`.
        """
        followers = self._followers()
        if not isinstance(account, bytes) or len(account) != 32:
            raise malformed("an account must be 32 bytes, such as Key.public")
        return follow_account(followers, account, _check_position(start))

    def _followers(self) -> Nodes:
        if not self._nodes.named:
            raise malformed("only followers filter the feed, so name some in via")
        return self._nodes


def _check_position(position: int) -> int:
    if not isinstance(position, int) or not 0 <= position < 2**63:
        raise malformed("a position must be a whole number, and not negative")
    return position
