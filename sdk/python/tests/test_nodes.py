"""What one node cannot do to a client. Nothing is connected."""

import asyncio
import json
from math import inf
from unittest import IsolatedAsyncioTestCase
from unittest.mock import Mock, patch

from yarl import URL

from tidewater import Genesis, TidewaterError
from tidewater._feed import Feed, _Trial
from tidewater._frames import Advice, Allowance, Head
from tidewater._json import Value
from tidewater._link import Link
from tidewater._nodes import Nodes
from tidewater._progress import Progress
from tidewater._restraint import Restraint

from .support import eventually, shared

EPOCHS = shared("testdata/vectors.json")["epochs"]


class NodesTest(IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.genesis = Genesis(json.dumps(EPOCHS["genesis"]))

    async def test_named_nodes_must_all_agree_to_hold_a_client_back(self) -> None:
        nodes = Nodes(self.genesis, Mock(), ["http://a", "http://b"])
        for link in nodes.links:
            link._hear(Head(0, 0, 0, 0, True))
        for link, wanted in zip(nodes.links, [(False, 0), (True, 1)], strict=True):
            link._hear(Advice(1))
            link._hear(Allowance(1))
            self.assertEqual((nodes.shedding(), nodes.allowance()), wanted)

    async def test_one_named_nodes_clock_sets_neither_the_skew_nor_the_final_time(self) -> None:
        nodes = Nodes(self.genesis, Mock(), ["http://a", "http://b"])
        now_ms = nodes.clock_ms()
        for link, at_ms in zip(nodes.links, (now_ms, now_ms + 3_600_000), strict=True):
            link._hear(Head(0, 0, at_ms, at_ms, True))
        self.assertLess(abs(nodes.skew_ms() or 0), 60_000)
        self.assertLess(nodes.final_ms(), now_ms + 60_000)

    async def test_a_named_node_owes_only_its_own_claim_and_what_a_certificate_proves(self) -> None:
        nodes, seam = Nodes(self.genesis, Mock(), ["http://a", "http://b"]), EPOCHS["handovers"][0]["certificate"]
        (source, other), feed = nodes.links, Feed(nodes, 0, settled=False, check_signatures=True)
        self.addCleanup(feed._dues.close)
        source._hear(Head(0, 0, 0, 0, True))
        other._hear(Head(0, 1_000_000, 0, 0, True))
        self.assertFalse(feed._judge(source, trial := _Trial(feed._dues, source, 0, inf)))
        self.enterContext(patch("tidewater._doors.Doors.get", return_value=Value(seam, "the answer")))
        feed._dues.check(source, trial.claimed, Progress(0, inf))
        await eventually(lambda: feed._dues.owed(source).size == seam["result"]["size"] > 0)
        with self.assertRaisesRegex(TidewaterError, "up to 0 of"):
            feed._judge(source, _Trial(feed._dues, source, 0, inf))

    async def test_a_node_is_reachable_while_the_client_moves_to_another_door_and_not_once_that_has_failed(self) -> None:
        doors, seen = Mock(several=True), []
        link = Link(doors, Mock(), Mock())

        async def connect() -> None:
            seen.append(link.reachable)
            if len(seen) > 1:
                raise TidewaterError("unreachable", "no") if len(seen) == 2 else EOFError

        doors.connect = connect
        with patch.object(link, "_serve", return_value=0), self.assertRaises(EOFError):
            await link.keep(Mock())
        self.assertEqual(seen[1:], [True, False])

    async def test_a_stranded_client_asks_former_addresses_for_handovers(self) -> None:
        nodes = Nodes(self.genesis, Mock(), [])
        former = nodes.links[0].doors.home
        for link in nodes.links:
            link.doors.move(URL("http://gone"))
            link._paused_at = 1

        async def get(_: object, path: str, door: URL | None) -> Value:
            for handover in EPOCHS["handovers"] if door == former else ():
                if path == f"v1/committees/{handover['committee']['epoch']}":
                    return Value(handover, "the answer")
            raise TidewaterError("not_found", path)

        self.enterContext(patch("tidewater._doors.Doors.get", get))
        self.addCleanup(asyncio.create_task(nodes.seek_handovers()).cancel)
        await eventually(lambda: self.genesis.latest_epoch == self.genesis.epoch + 2)

    async def test_an_idle_client_dials_before_it_refuses_a_call(self) -> None:
        nodes = Nodes(self.genesis, Mock(), [])
        restraint = Restraint(nodes)
        for now, reachable in (0, False), (3000, True):
            with patch("tidewater._link.stopwatch", return_value=now):
                restraint._look(now)
            self.assertEqual(restraint._reachable, reachable)
