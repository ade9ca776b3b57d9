import json
from unittest import IsolatedAsyncioTestCase

from tidewater import Call, Client, Genesis, Key

from .support import HANG_S, localnet


class URLTest(IsolatedAsyncioTestCase):
    async def test_an_operator_with_an_unusable_url_is_only_down(self) -> None:
        file = json.loads(self.enterContext(localnet()).genesis.read_text())
        file["operators"][0]["client_url"] += "/@op0"
        for operator in file["operators"][1:]:
            operator["client_url"] = operator["client_url"].upper()
        async with Client.connect(Genesis(json.dumps(file)), timeout_ms=HANG_S * 1000) as client:
            (receipt,) = await client.stream(lifetime_ms=25_000).submit(Call(Key.generate(), "hello"))
        self.assertEqual(receipt.entry.position, 0)
