"""When a reader of selections leaves a follower."""

from unittest import TestCase, mock

from tidewater._rota import Rota

HOUR = 3600


def leaves_after(behind: int, first: int, step: int) -> int:
    """Each of the first three seconds gives `first` seconds of the feed, and each later one `step`."""
    now = 2 * HOUR
    with mock.patch.multiple("tidewater._rota", stopwatch=lambda: now * 1000, time=lambda: now), mock.patch.object(Rota, "leave") as leave:
        rota, at = Rota(mock.Mock()), now - behind
        for second in range(1, 20):
            now, at = now + 1, at + (first if second <= 3 else step)
            rota.reach(at * 1000)
            if leave.called:
                return second
    return 0


class RotaTest(TestCase):
    def test_a_reader_leaves_only_a_follower_that_keeps_it_behind(self) -> None:
        self.assertEqual([leaves_after(*case) for case in ((0, 1, 1), (HOUR, 2, 2), (HOUR, 1, 1), (HOUR, 60, 0))], [0, 0, 4, 8])
