import asyncio
from collections.abc import Generator
from math import inf
from types import EllipsisType

from . import _bundle as bundle
from ._clock import MAX_SKEW_MS, stopwatch
from ._errors import NotSentError, UnknownOutcomeError, malformed
from ._flight import Chain, Flight, awaited_of
from ._receipt import Receipt
from ._sender import Sender
from ._urgent import LEAST_CANCEL_LIFE_MS, expiry_after

_MAX_TRIP_MS = 1000
_UNIT_BYTES = 256  # the longest call that counts as one in a rate


class Stream:
    """Sends one trader's calls, of any of its accounts. No call takes a position before an earlier one, whatever faulty operators do.

    A call ends with a verified receipt, with `NotSentError` or with `NeverError`. After `UnknownOutcomeError` the call
    may still be ordered. If a call fails, a later one may still be ordered. A stream costs nothing while it is idle,
    and needs no closing.
    """

    def __init__(self, sender: Sender, lifetime_ms: float, gather_ms: float) -> None:
        self._sender, self._chain, self._gather_ms = sender, Chain(lifetime_ms), gather_ms
        self._gathering: Flight | None = None
        self._calls: list[bundle.Checked] = []
        self._timer: asyncio.Handle | None = None
        self._left_at = -inf
        self._unsigned: list[tuple[Flight, list[bundle.Checked], Flight | None]] = []  # these wait for the operators' time

    async def submit(self, *calls: bundle.Call, urgent: bool = False, after: "Ticket | EllipsisType | None" = ...) -> list[Receipt]:
        """`send`, and then wait for the receipts."""
        try:
            ticket = self.send(*calls, urgent=urgent, after=after)
        except NotSentError:
            await asyncio.sleep(0)  # a caller that retries at once would starve the loop, and never hear that there is room
            raise
        return await ticket

    def send(self, *calls: bundle.Call, urgent: bool = False, after: "Ticket | EllipsisType | None" = ...) -> "Ticket":
        """Sends calls after all earlier ones, and returns at once. They take consecutive positions or none. If it raises, none was sent.

        Cancels are `urgent`: they leave at once, even in an overload, and are not part of the stream's order. To cancel an
        order that has no position yet, pass its ticket as `after`. That makes the calls urgent too, even if it is None.
        """
        after = None if urgent and after is ... else after
        sender, loop = self._sender, asyncio.get_running_loop()
        checked = [bundle.check_call(sender.nodes.genesis, call) for call in calls]
        size = bundle.ACCOUNT_BYTES * len({key.public for key, *_ in checked}) + sum(bundle.CALL.size + len(payload) for *_, payload in checked)
        if not checked or not isinstance(after, Ticket | EllipsisType | None):
            raise malformed("send takes one call or more, and a ticket or None as after")
        if not bundle.fits(len(checked), size):
            raise bundle.too_large()
        if sender.nodes.closed:
            raise NotSentError("closed", "the client was closed")
        weight = sum(max((bundle.CALL.size + len(payload)) / _UNIT_BYTES, 1) for *_, payload in checked)
        sender.restraint.admit(self._chain, checked[0][0].public, len(checked), weight, size, urgent=after is not ...)
        if (last := self._gathering) and (after is not ... or not bundle.fits(last.calls + len(checked), last.size + size)):
            self.flush()
        flight = self._gathering or Flight(self._chain)
        ticket = Ticket(self, flight, flight.calls, tuple(nonce for _, nonce, _ in checked))
        flight.calls += len(checked)
        flight.size += size
        flight.weight += weight
        if not isinstance(after, EllipsisType):
            order = None if after is None else after._flight if after._stream is self else after._seal()  # its own are signed in turn
            self._launch(flight, checked, None if order is None or order.unsent else order)
            return ticket
        if not self._gathering:
            wait_ms = self._left_at + self._gather_ms - stopwatch()
            self._gathering = flight
            self._timer = loop.call_later(wait_ms / 1000, self.flush) if wait_ms > 0 else loop.call_soon(self.flush)
        self._calls += checked
        return ticket

    def flush(self) -> None:
        """Sends the gathered calls now."""
        flight, calls, last = self._gathering, self._calls, self._chain.last
        if flight and self._timer:
            self._timer.cancel()
            self._gathering, self._calls, self._left_at = None, [], stopwatch()
            self._chain.add(flight)
            self._launch(flight, calls, last)

    def _launch(self, flight: Flight, calls: list[bundle.Checked], after: Flight | None) -> None:
        flight.made_at = stopwatch()
        self._unsigned.append((flight, calls, after))
        if len(self._unsigned) == 1:
            self._sign_in_time()

    def _sign_in_time(self) -> None:
        if self._sender.nodes.settling():
            asyncio.get_running_loop().call_later(0.002, self._sign_in_time)
        else:
            self._sign_all()

    def _sign_all(self) -> None:
        while self._unsigned:
            self._sign(*self._unsigned.pop(0))

    def _sign(self, flight: Flight, calls: list[bundle.Checked], after: Flight | None) -> None:
        nodes, before = self._sender.nodes, awaited_of(after)
        # The client's reading of the operators' clocks is half a round trip old, and the bundle takes the other half to reach them.
        own_ms = max(self._chain.lifetime_ms, LEAST_CANCEL_LIFE_MS) if flight.urgent else self._chain.lifetime_ms
        life_ms, now_ms = own_ms + min(nodes.round_trip_ms(), _MAX_TRIP_MS), nodes.clock_ms()
        flight.before, flight.expiry = (
            before,
            expiry_after(before.expiry if before else 0, now_ms + life_ms, now_ms + nodes.genesis.max_expiry_ms, flight.urgent),
        )
        flight.id, flight.data = bundle.sign_bundle(nodes.genesis, calls, flight.expiry, before.id if before else bundle.NO_ID)
        self._sender.launch(flight)
        if not flight.wrote and (error := self._doubt_clock()):  # no connection writes before the loop turns
            self._sender.end(flight, error)

    def _doubt_clock(self) -> NotSentError | None:
        """Returns an error unless the reachable nodes confirm this machine's clock, which sets expiries in an
        outage."""
        nodes = self._sender.nodes
        if (skew_ms := nodes.skew_ms()) is None:
            return None if nodes.knows_time else NotSentError("unreachable", nodes.outage())
        if abs(skew_ms) <= MAX_SKEW_MS:
            return None
        nodes.refresh()
        return NotSentError("unreachable", f"this machine's clock is off by {skew_ms / 1000:.0f} s from the nodes', and {nodes.outage()}")


class Ticket:
    """Stands for the calls of one `send`. Await it for their receipts, any number of times or not at all. Cancelling the wait recalls nothing."""

    __slots__ = ("_flight", "_indexes", "_stream", "nonces")

    def __init__(self, stream: Stream, flight: Flight, first: int, nonces: tuple[int, ...]) -> None:
        self._stream, self._flight, self._indexes = stream, flight, range(first, first + len(nonces))
        self.nonces = nonces
        """The nonce of each call, by which a venue may name an order."""

    def ids(self) -> list[bytes]:
        """Gives the ID of each call. An ID depends on the whole bundle, so calls that are still gathering leave now."""
        return [bundle.call_id(self._seal().id, index) for index in self._indexes]

    def __await__(self) -> Generator[object, None, list[Receipt]]:
        try:
            receipts = yield from self._flight.wait().__await__()
        except UnknownOutcomeError as error:
            raise UnknownOutcomeError(error.code, error.message, self.ids()) from None
        return receipts[self._indexes.start : self._indexes.stop]

    def _seal(self) -> Flight:
        if not self._flight.id:
            self._stream.flush()
            self._stream._sign_all()
        return self._flight
