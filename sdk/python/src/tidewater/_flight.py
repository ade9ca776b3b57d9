"""A bundle or an awaited ID on its way to an outcome, and the chain that a stream's bundles form."""

import asyncio
from collections import OrderedDict
from math import inf

from ._errors import SHEDDING, NotSentError, TidewaterError
from ._link import Link
from ._never import NeverError, Statement
from ._reach import Reach
from ._receipt import Receipt

Outcome = list[Receipt] | TidewaterError


class Flight:
    def __init__(self, chain: "Chain | None" = None) -> None:
        self.chain = chain  # none if it is only awaited
        self.urgent = chain is not None  # a bundle is a cancel unless it is added to its chain
        self.calls = self.size = 0  # the size is the most bytes that the calls can take
        self.weight = 0.0  # what the calls count as in a rate
        self.id = self.data = b""
        self.expiry = self.turn = 0
        self.before: Flight | None = None  # kept for as long as another may have to name that in its place
        self.made_at = self.tried_at = 0.0
        self.awaited_at = 0.0  # when it was last tried as a hole
        self.tries = 0
        self.wrote: set[Link] = set()
        self.reach = Reach()  # a bundle gets its own as it is sent
        self.queued: set[Link] = set()
        self.watchers: set[Link] = set()  # those that owe the receipts
        self.first_asked: list[Link] = []
        self.late = False  # others have been asked since
        self.refusals: dict[Link, str] = {}  # of the last copy
        self.refusal: str | None = None  # the last that more nodes gave than can lie
        self.statements: dict[int, Statement] = {}  # the latest of each operator
        self.sought_at, self.seekings = -inf, 0  # when nodes were last asked for statements, and how often
        self.patient = False  # f+1 were asked in an overload, and no statement has come yet
        self.passed_at = inf  # since when a running network is known to be past the expiry
        self.outcome: Outcome | None = None
        self.ended = asyncio.Event()

    @property
    def unsent(self) -> bool:
        return isinstance(self.outcome, NotSentError)

    @property
    def decided(self) -> bool:
        return isinstance(self.outcome, list | NeverError)

    @property
    def shed(self) -> bool:
        return self.refusal in SHEDDING

    @property
    def follows(self) -> bool:
        """It cannot be ordered before its chain's first."""
        return self.chain is not None and self in self.chain.open and self is not self.chain.first

    @property
    def wanted(self) -> bool:
        """Calls were offered behind it since its last copy."""
        return self.chain is not None and self in self.chain.open and self.chain.asked_at > self.tried_at

    @property
    def needed(self) -> bool:
        """It is a cancel, is wanted, or others follow it. Only then is another copy worth its cost in an overload."""
        return self.chain is not None and (self is not self.chain.last or self.wanted)

    @property
    def hole(self) -> bool:
        return self.chain is not None and self in self.chain.holes

    @property
    def takers(self) -> int:
        """How many nodes have confirmed their last copy, and not refused it since."""
        last = {copy.link: copy for copy in self.reach.copies}
        return sum(copy.counted and link not in self.refusals for link, copy in last.items())

    async def wait(self) -> list[Receipt]:
        await self.ended.wait()
        if isinstance(self.outcome, TidewaterError):
            raise self.outcome.with_traceback(None)  # its calls share it
        assert self.outcome is not None
        return self.outcome


def awaited_of(flight: Flight | None) -> Flight | None:
    """Returns the bundle to name in order to come after a flight, if one is needed."""
    while flight and flight.unsent:
        flight = flight.before
    return None if flight is None or flight.decided else flight


class Chain:
    """Bundles that each come after the one before. The twin of client/sender/chain.go.

    A bundle that dies is decided a little after its expiry, when the next has expired too. So one loss would kill a busy chain for ever,
    and a chain that is `broken` signs nothing until the rest have ended.
    """

    def __init__(self, lifetime_ms: float) -> None:
        self.lifetime_ms = lifetime_ms
        self.open: OrderedDict[Flight, None] = OrderedDict()  # those that are not known to be decided
        self.last: Flight | None = None
        self.broken = False
        self.dead: Flight | None = None  # the last that was left behind, until it is known to be decided
        self.asked_at = -inf  # when calls were last offered
        self.holes: dict[Flight, None] = {}  # those that nearly all nodes have refused, and that may not be filled

    @property
    def first(self) -> Flight | None:
        return next(iter(self.open), None)

    def add(self, flight: Flight) -> None:
        self.open[flight], self.last, flight.urgent = None, flight, False

    def leave_behind(self, agreed_ms: float, stuck: bool) -> bool:
        """Stops waiting for its bundles once the agreed time has passed them all, since proofs may take much longer, and says if it did.

        The next names the last. If that is dead, operators may hold the next for seconds, so the rest wait for an outcome of either.
        """
        if self.open and self.last and self.last.id and self.last.expiry < agreed_ms:
            if stuck:
                self.dead = self.last
            self.open.clear()
            self.holes.clear()
            self.broken = False
            return True
        return False

    def holed(self, faulty: int) -> bool:
        """A hole is filled once more nodes than can lie have confirmed a copy. The twin of client/sender/hole.go."""
        while (hole := next(iter(self.holes), None)) and hole.takers > faulty:
            del self.holes[hole]
        return bool(self.holes)

    def end(self, flight: Flight) -> None:
        """A receipt or a proof shows that all before the bundle are decided too."""
        flight.before = awaited_of(flight.before) if flight.unsent else None
        if flight.decided and (flight is self.dead or flight in self.open):
            self.dead = None
        while flight in self.open:
            ended = (flight.decided and self.first) or flight
            del self.open[ended]
            self.holes.pop(ended, None)
            self.broken = isinstance(flight.outcome, TidewaterError) and bool(self.open)
