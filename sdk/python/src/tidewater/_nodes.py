"""A link to each node, what they say together, and the choice of whom to ask."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from math import inf
from statistics import median_high
from time import time

import aiohttp
from yarl import URL

from ._bytes import T
from ._clock import stopwatch
from ._doors import Doors, operator_url, parse_url
from ._errors import TidewaterError, bad_proof
from ._frames import Head
from ._genesis import Genesis
from ._link import Link, Pace
from ._passes import Passes
from ._seam import Seams

_REGROUP_MS = 1500  # time for every node that is up to be dialled again and answer
_JUMP_MS, _JUMP_PATIENCE_MS = 100, 1000  # the least jump of the wall clock, and how long the nodes then have to give their time
_SEEK_EVERY_S, _LOOK_EVERY_S = 5, 0.5  # how often a client with too few operators asks for handovers, and looks whether it has


class Nodes:
    def __init__(self, genesis: Genesis, session: aiohttp.ClientSession, via: Sequence[str]) -> None:
        self.genesis, self.named = genesis, bool(via)
        self.faulty = 0 if via else genesis.faulty  # nothing is known of named nodes, so each one's word counts
        self._urls = via or genesis.committees[-1].urls
        homes = [parse_url(url, f"via[{index}]") if via else operator_url(url) for index, url in enumerate(self._urls)]
        self.pace, self.passes, self.seams = Pace(), Passes(genesis.network), Seams(genesis)
        self.links = [Link(Doors(session, genesis.network, home, self.named), self.pace, self.passes) for home in homes]
        self.closed = False
        self._wall_lead_ms, self._jumped_at = time() * 1000 - stopwatch(), -inf
        self._old_heads: dict[Link, Head | None] = {}  # from before that jump
        self._lead_ms: float | None = None  # the operators' clock less the stopwatch

    def check_open(self) -> None:
        if self.closed:
            raise TidewaterError("closed", "the client was closed")

    def ranked(self) -> list[Link]:
        """Returns them all, with the best to ask first."""
        now = stopwatch()
        return sorted(self.links, key=lambda it: (not it.head, not it.ready, it.avoided_until > now or not it.speaking, it.doors.connect_ms))

    def open(self) -> list[Link]:
        """Returns those to send to, with the best first. After an outage it waits for all but f, so that they read the calls for themselves."""
        now, ready = stopwatch(), [link for link in self.ranked() if link.ready]
        if len(ready) < len(self.links) - self.faulty and sum(link.ready_at < now - _REGROUP_MS for link in ready) <= self.faulty:
            return []
        rested = [link for link in ready if link.rest_until <= now]
        return rested if len(rested) > self.faulty else []

    def nearly_all(self, count: int) -> bool:
        return count >= max(sum(link.head is not None for link in self.links) - self.faulty, self.faulty + 1)

    def refresh(self) -> None:
        for link in self.links:
            link.refresh()

    def size(self) -> int:
        """Returns a size of the feed that an honest operator has reached, or the largest that a named node claims."""
        return sorted(link.head.size if link.head else 0 for link in self.links)[-1 - self.faulty]

    def final_ms(self) -> float:
        """Returns such a final time. No named node can put it in the future."""
        skew_ms = self.skew_ms() if self.named else None
        lead_ms = inf if skew_ms is None else self.clock_ms() - stopwatch() - skew_ms
        return sorted(min(link.head.time_ms, link.head_at + lead_ms) if link.head else 0 for link in self.links)[-1 - self.faulty]

    def shedding(self) -> bool:
        """Reports whether more nodes than can lie say that they shed load."""
        now = stopwatch()
        return self._advised(lambda link: link.advice(now)) < inf

    def limit(self) -> str | None:
        """Returns the reason that most of the nodes which give an allowance have for it."""
        codes = sorted(link.limit for link in self.links if link.allowance)
        return codes[len(codes) // 2] if codes else None

    def allowance(self) -> float:
        """Returns the weight a second that the client may send, or zero for no limit."""
        rate = self._advised(lambda link: link.allowance or inf)
        return rate if rate < inf else 0

    def _advised(self, limit: Callable[[Link], float]) -> float:
        """Operators must be f+1 to lower a limit. Named nodes come with no bound on liars, and must all agree."""
        if self.named:
            return max((limit(link) for link in self.links if link.speaking), default=inf)
        return sorted(map(limit, self.links))[self.faulty]

    def measure_clock(self) -> None:
        """Adopts the operators' median clock, unless liars could hold the median."""
        leads = [link.clock.lead_ms for link in self.links if link.ready]
        if not self.named and len(leads) > 2 * self.faulty:
            self._lead_ms = median_high(leads)

    def settling(self) -> bool:
        """Reports whether to wait for the operators' time. If the wall clock has jumped, the stopwatch may have stood, as in a frozen machine."""
        now = stopwatch()
        if abs((lead_ms := time() * 1000 - now) - self._wall_lead_ms) > _JUMP_MS:
            self._wall_lead_ms, self._jumped_at, self._old_heads = lead_ms, now, {link: link.head for link in self.links if link.head}
            for link in self.links:
                link.probe()
        return now - self._jumped_at < _JUMP_PATIENCE_MS and sum(link.head is head for link, head in self._old_heads.items()) > self.faulty

    async def ask_the_time(self) -> None:
        """Waits a while for new Heads from all but f nodes."""
        began = stopwatch()
        for link in self.links:
            link.probe()
            link.refresh()
        while stopwatch() - began < _JUMP_PATIENCE_MS and sum(link.head_at <= began for link in self.links) > self.faulty:  # noqa: ASYNC110
            await asyncio.sleep(0.002)

    @property
    def knows_time(self) -> bool:
        return self._lead_ms is not None

    def clock_ms(self) -> float:
        """Returns Unix milliseconds by the operators' clock, or by this machine's until that has been measured."""
        return time() * 1000 if self._lead_ms is None else stopwatch() + self._lead_ms

    def skew_ms(self) -> float | None:
        """Returns how far `clock_ms` is ahead of what the connected nodes say, if there are any. Named nodes come with no bound on liars,
        so no median of theirs is safe, and the nearest to this machine counts."""
        own_ms, leads = self.clock_ms() - stopwatch(), [link.clock.lead_ms for link in self.links if link.head]
        if not leads:
            return None
        return min((own_ms - lead_ms for lead_ms in leads), key=abs) if self.named else own_ms - median_high(leads)

    def round_trip_ms(self) -> float:
        """Returns the median, at most. Connecting takes two or more."""
        return median_high([link.doors.connect_ms for link in self.links if link.head] or [0.0]) / 2

    def outage(self) -> str:
        down = [link for link in self.links if not link.ready]
        causes = [f"{link.doors.home.with_user(None)}: {'behind' if link.head else link.problem}" for link in down[:1]]
        return "; ".join([f"{len(down)} of {len(self.links)} nodes are not ready", *causes])

    async def verified(self, link: Link, verify: Callable[[], T]) -> T:
        """Verifies what a node sent, after getting from that node any handovers that it needs."""
        try:
            while True:
                try:
                    return verify()
                except TidewaterError as error:
                    if error.code != "unknown_committee":
                        raise
                await self._learn(link)
        finally:
            self._follow_seats()

    async def moved(self, link: Link, epoch: int) -> None:
        """Fetches handovers from a node that says that operators have moved. If that fails, other nodes send the same
        notice."""
        try:
            while self.genesis.latest_epoch < epoch:
                await self._learn(link)
        except TidewaterError:
            link.avoid()
        self._follow_seats()

    async def seek_handovers(self) -> None:
        """Asks for handovers whenever more than f operators are down or behind. They may have moved, and no certificate need arrive to
        say so. It asks the seats' former addresses too, since operators may have moved back. Handovers prove themselves."""
        while not self.named:
            await asyncio.sleep(_LOOK_EVERY_S)
            if sum(link.gone for link in self.links) > self.faulty:
                sources = [(link, door) for link in self.links for door in (*link.doors.former, None) if door or link.head]
                await asyncio.gather(*(self._learn_all(*source) for source in sources), asyncio.sleep(_SEEK_EVERY_S if sources else 0))

    async def _learn_all(self, link: Link, door: URL | None) -> None:
        with suppress(TidewaterError):
            while True:
                await self._learn(link, door)
        self._follow_seats()

    async def _learn(self, link: Link, door: URL | None = None) -> None:
        epoch = self.genesis.latest_epoch + 1
        self.genesis.learn(await link.doors.get(f"v1/committees/{epoch}", door=door))
        if self.genesis.latest_epoch < epoch:
            raise bad_proof(f"the node does not prove the handover to epoch {epoch}")

    def _follow_seats(self) -> None:
        """Links move only after the last handover, since the addresses of the committees in between may be gone."""
        urls = self.genesis.committees[-1].urls
        if self.named or urls is self._urls:
            return
        for link, old, new in zip(self.links, self._urls, urls, strict=True):
            if new != old:
                with suppress(TidewaterError):
                    link.doors.move(parse_url(new, "a client URL"))
                    link.redial()
        self._urls = urls
