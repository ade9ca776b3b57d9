"""Default nonces take the same steps as Go's. client/nonce_test.go describes the file."""

from unittest import TestCase
from unittest.mock import patch

from tidewater import _bundle

from .support import shared


class Nonces(TestCase):
    def test_default_nonces_follow_the_shared_vector(self) -> None:
        with patch.object(_bundle, "_last_nonce", 0), patch.object(_bundle, "time_ns") as clock, patch.object(_bundle, "getrandbits") as bits:
            for step in shared("testdata/nonces.json")["steps"]:
                clock.return_value, bits.return_value = step["time_ms"] * 1_000_000, step["random"]
                self.assertEqual(_bundle._next_nonce(), int(step["nonce"]), step["name"])
            bits.assert_called_with(22)
