"""The client on a network that has issuers."""

import asyncio
import json
from unittest import IsolatedAsyncioTestCase

from tidewater import Call, Client, Genesis, Key, NeverError, TidewaterError
from tidewater._passes import Passes

from .support import HANG_S, ROOT, localnet


class PassesTest(IsolatedAsyncioTestCase):
    def test_passes_are_read_as_the_vectors_say(self) -> None:
        network, vectors = (json.loads((ROOT / f"protocol/testdata/{name}.json").read_text()) for name in ("vectors", "passes"))
        passes = Passes(bytes.fromhex(network["network"]))
        for invalid in vectors["invalid"]:
            with self.assertRaises(TidewaterError) as caught:
                passes.carry([vectors["pass"], invalid["pass"]])
            self.assertEqual((caught.exception.code, passes.frames), (invalid["code"], {}))
        passes.carry([vectors["pass"] + "\r\n"])
        self.assertEqual([frame.hex() for frame in passes.frames.values()], [vectors["frames"][0]["bytes"]])

    async def test_a_pass_covers_what_the_free_part_cannot_and_a_new_one_replaces_it(self) -> None:
        network, key = self.enterContext(localnet()), Key.generate()
        client = await self.enterAsyncContext(Client.connect(Genesis(network.genesis.read_text())))
        issuer = network.run("keygen", "issuer.key").strip()
        for operator in json.loads(network.genesis.read_text())["operators"]:
            (network.folder / "net" / operator["name"] / "issuers.toml").write_text(
                f'free_calls = 200\n[[issuer]]\nkey = "{issuer}"\ncalls = 10000\n'
            )

        async def outcome(lifetime_ms: int) -> str | None:
            try:  # so many calls are more than an operator's whole burst of the free part
                await client.stream(lifetime_ms=lifetime_ms).send(*[Call(key, "x")] * 200)
            except TidewaterError as error:
                return error.refusal if isinstance(error, NeverError) else error.code
            return "ordered"

        async def until(wanted: str, lifetime_ms: int) -> None:
            async with asyncio.timeout(HANG_S):
                while True:
                    if await outcome(lifetime_ms) == wanted:
                        return
                    await asyncio.sleep(0.05)

        await until("no_pass", 500)
        client.carry(network.run("pass", "issue", "--calls", "10", "--for", "1h", key.public.hex()))
        await until("over_pass", 500)
        client.carry(network.run("pass", "issue", "--calls", "1000", "--for", "2h", key.public.hex()))
        client.carry(network.run("pass", "issue", "--calls", "10", "--for", "1h", key.public.hex()))  # it expires sooner, so it does not count
        network.run("keygen", "next.key")  # the network does not name it yet
        client.carry(network.run("pass", "issue", "--key", "next.key", "--calls", "1000", key.public.hex()))
        await until("ordered", 5000)
