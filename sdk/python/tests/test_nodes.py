"""What one node cannot do to a client. Nothing is connected."""

import asyncio
import json
from unittest import IsolatedAsyncioTestCase
from unittest.mock import Mock, patch

from yarl import URL

from tidewater import Genesis, TidewaterError
from tidewater._frames import Advice, Allowance, Head
from tidewater._json import Value
from tidewater._link import Link
from tidewater._nodes import Nodes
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
