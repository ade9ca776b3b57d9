"""The throttle and the budget play the same scenarios as Go's. protocol/advice/window_test.go describes the file."""

from math import inf
from unittest import TestCase

from tidewater._budget import Budget
from tidewater._frames import Cutback
from tidewater._throttle import Throttle

from .support import shared

SCENARIOS = shared("advice/testdata/window.json")
STEP_MS = 10


class AdviceTest(TestCase):
    def test_every_section_is_known(self) -> None:
        self.assertEqual(list(SCENARIOS), ["windows", "cutbacks", "budgets"])  # only format 1 has a window

    def test_cutbacks(self) -> None:
        for scenario in SCENARIOS["cutbacks"]:
            throttle, cutback, call = Throttle(0), Cutback(scenario["usual"], scenario["rest"]), [(b"", 1)]
            lot = sent = 0
            for now in range(10_000):
                if now * scenario["before"] % 1000 < scenario["before"]:
                    throttle.passes(now, inf, 0, call)
            for now in range(10_000, 20_000):
                if now * scenario["during"] % 1000 < scenario["during"]:
                    lot = (lot + 0x9E3779B9) % 2**32
                    sent += not throttle.cuts_back(now, cutback, lot / 2**32, call) and throttle.passes(now, 20_000, 0, call)
            self.assertEqual(sent, scenario["sent"], scenario["name"])

    def test_budgets(self) -> None:
        for scenario in SCENARIOS["budgets"]:
            budget, spent = Budget(), 0
            for now in range(0, scenario["seconds"] * 1000, STEP_MS):
                budget.earn(scenario["receipts"])
                while budget.take(now, scenario["cost"], scenario["credit"]):
                    spent += scenario["cost"]
            self.assertEqual(spent, scenario["spent"], scenario["name"])

    def test_an_account_gets_the_advised_rate_and_a_light_one_loses_nothing(self) -> None:
        throttle, heavy, light = Throttle(0), 0, 0
        for now in range(10_000):
            light += now % 50 == 0 and throttle.passes(now, 40, 0, [(b"light", 1)])
            heavy += throttle.passes(now, 40, 0, [(b"heavy", 1)])
        self.assertEqual((heavy, light), (410, 200))
