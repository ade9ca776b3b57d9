"""The bucket and the budget play the same scenarios as Go's. protocol/advice/advice_test.go describes the file."""

from unittest import TestCase

from tidewater._bucket import CALL_BURST_MS, RESEND_BURST_MS, Bucket
from tidewater._budget import Budget
from tidewater._sweep import RESEND_MS
from tidewater._urgent import LEAST_CANCEL_LIFE_MS, REDIAL_MS, expiry_after

from .support import shared

SCENARIOS = shared("advice/testdata/scenarios.json")
STEP_MS = 10


class AdviceTest(TestCase):
    def test_every_section_is_known(self) -> None:
        self.assertEqual(list(SCENARIOS), ["resend_within_ms", "redial_within_ms", "least_cancel_life_ms", "expiries", "buckets", "budgets"])

    def test_a_cancel_keeps_to_the_times_that_operators_expect(self) -> None:
        self.assertEqual(
            [RESEND_MS, REDIAL_MS, LEAST_CANCEL_LIFE_MS],
            [SCENARIOS[f"{name}_ms"] for name in ("resend_within", "redial_within", "least_cancel_life")],
        )

    def test_expiries(self) -> None:
        for it in SCENARIOS["expiries"]:
            self.assertEqual(expiry_after(it["after"], it["wanted"], it["furthest"], it["urgent"]), it["expiry"], it["name"])

    def test_buckets(self) -> None:
        for scenario in SCENARIOS["buckets"]:
            bucket, calls, copies = Bucket(), 0, 0
            bucket.set_rate(0, scenario["rate"])
            for now in range(0, 10_000, STEP_MS):
                bucket.force(now, scenario["urgent"])
                calls += sum(bucket.take(now, 1, CALL_BURST_MS) for _ in range(scenario["calls"]))
                copies += sum(bucket.take(now, 1, RESEND_BURST_MS) for _ in range(scenario["copies"]))
            self.assertEqual((calls, copies), (scenario["calls_sent"], scenario["copies_sent"]), scenario["name"])

    def test_a_new_allowance_forgives_no_debt_and_at_most_doubles_its_time(self) -> None:
        bucket = Bucket()
        bucket.set_rate(0, 10)
        bucket.take(0, 100, CALL_BURST_MS)
        bucket.set_rate(0, 1)
        self.assertEqual([bucket.take(now, 1, CALL_BURST_MS) for now in (19_000, 20_000)], [False, True])

    def test_a_busy_account_holds_back_no_light_one(self) -> None:
        bucket, sent = Bucket(), {b"busy": 0, b"light": 0}
        bucket.set_rate(0, 100)
        for now in range(0, 10_000, STEP_MS):
            for account in [b"busy"] * 5 + [b"light"] * (now % 100 == 0):
                sent[account] += bucket.take(now, 1, bucket.burst_of(now, account, 1))
        self.assertEqual(sent[b"light"], 100)
        self.assertAlmostEqual(sent[b"busy"], 925, delta=15)

    def test_budgets(self) -> None:
        for scenario in SCENARIOS["budgets"]:
            budget, spent = Budget(), 0
            for now in range(0, scenario["seconds"] * 1000, STEP_MS):
                budget.earn(scenario["receipts"])
                while budget.take(now, scenario["cost"], scenario["credit"]):
                    spent += scenario["cost"]
            self.assertEqual(spent, scenario["spent"], scenario["name"])
