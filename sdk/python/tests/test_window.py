"""The window and the budget play the same scenarios as Go's. protocol/advice/window_test.go describes the file."""

from collections import deque
from math import inf
from typing import Any
from unittest import TestCase

from tidewater._throttle import Throttle
from tidewater._window import FLOOR, Budget, Window

from .support import shared

SCENARIOS = shared("advice/testdata/window.json")
STEP_MS = 10


def play(scenario: Any) -> tuple[list[int], list[int], list[int]]:
    """Runs a client against a network that is one queue. Returns each second's calls held back, receipts and longest wait."""
    window, sky = Window(0, scenario["tick_ms"]), {"busy": 0}
    weather = {change["at_ms"]: change for change in scenario["weather"]}
    held, receipts, longest = ([0] * scenario["seconds"] for _ in range(3))
    sent: deque[int] = deque()
    due: deque[int] = deque()
    for now in range(0, scenario["seconds"] * 1000, STEP_MS):
        sky |= weather.get(now, {})
        for _ in range(sky["busy"]):
            window.busy(now, 1)
        for _ in range(sky["offered"]):
            if window.admit(now, 1, len(sent), now - sent[0] if sent else 0):
                sent.append(now)
            else:
                held[now // 1000] += 1
        due += [now + sky["trip_ms"]] * min(sky["capacity"], len(sent) - len(due))
        while due and due[0] <= now:
            due.popleft()
            began = sent.popleft()
            window.receipt(now, now - began, 1)
            receipts[now // 1000] += 1
            longest[began // 1000] = max(longest[began // 1000], now - began)
    return held, receipts, longest


class WindowTest(TestCase):
    def test_every_section_is_known(self) -> None:
        self.assertEqual(list(SCENARIOS), ["windows", "budgets"])

    def test_windows(self) -> None:
        for scenario in SCENARIOS["windows"]:
            held, receipts, longest = play(scenario)
            for want in scenario["expect"]:
                span = slice(want["from"], want["to"])
                with self.subTest(scenario["name"], span=span):
                    self.assertGreaterEqual(min(receipts[span]), want.get("least_receipts", 0))
                    self.assertLessEqual(max(longest[span]), want.get("longest_ms", inf))
                    self.assertIn(want.get("held"), (None, sum(held[span])))

    def test_budgets(self) -> None:
        for scenario in SCENARIOS["budgets"]:
            budget, spent = Budget(), 0
            for now in range(0, scenario["seconds"] * 1000, STEP_MS):
                budget.earn(scenario["receipts"])
                while budget.take(now, scenario["cost"], scenario["credit"]):
                    spent += scenario["cost"]
            self.assertEqual(spent, scenario["spent"], scenario["name"])

    def test_trap_a_chain_is_held_to_its_rate_only_while_it_shows_a_queue(self) -> None:
        window, held_at = Window(0, 100), []
        for now in range(0, 30_000, 250):
            window.admit(now, 10, 0, 0)
            window.receipt(now, 300, 10)
            if window.behind(now, 2 * FLOOR, 2 * FLOOR, 2000 if now == 20_000 else 300, 1000):
                held_at.append(now)
        self.assertEqual(held_at, [20_000, 20_250, 20_500, 20_750])

    def test_trap_an_outage_does_not_pass_for_a_queue(self) -> None:
        window = Window(0, 100)
        self.assertTrue(window.behind(14_000, 0, 10, 13_000, 1000))
        self.assertFalse(window.behind(15_000, 2 * FLOOR, 2 * FLOOR, 500, 1000))

    def test_an_account_gets_the_advised_rate_and_a_light_one_loses_nothing(self) -> None:
        throttle, heavy, light = Throttle(0), 0, 0
        for now in range(10_000):
            light += now % 50 == 0 and throttle.passes(now, 40, False, 0, [(b"light", 1)])
            heavy += throttle.passes(now, 40, False, 0, [(b"heavy", 1)])
        self.assertEqual((heavy, light), (410, 200))

    def test_an_account_is_steady_only_while_it_keeps_to_its_usual_rate(self) -> None:
        throttle = Throttle(0)
        for now in range(0, 10_000, 100):
            throttle.passes(now, inf, False, 0, [(b"calm", 1), (b"surging", 1)])
        for now in range(10_000, 15_000, 100):
            for account in (b"calm", b"surging", b"surging", b"surging", b"fresh"):
                throttle.steady(now, account, 1)
                throttle.passes(now, inf, True, 0, [(account, 1)])
        self.assertEqual([throttle.steady(15_000, account, 1) for account in (b"calm", b"surging", b"fresh")], [True, False, False])
