// The bucket and the budget play the same scenarios as Go's. protocol/advice/advice_test.go describes the file.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Bucket, CALL_BURST_MS, RESEND_BURST_MS } from "../dist/allowance.js";
import { Budget } from "../dist/budget.js";
import { RESEND_MS } from "../dist/sweep.js";
import { expiryAfter, LEAST_CANCEL_LIFE_MS, REDIAL_MS } from "../dist/urgent.js";

const { resend_within_ms, redial_within_ms, least_cancel_life_ms, expiries, buckets, budgets, ...unknown } = JSON.parse(readFileSync(new URL("../../../protocol/advice/testdata/scenarios.json", import.meta.url), "utf8"));
const STEP_MS = 10;

test("every section of the scenarios is known here", () => assert.deepEqual(unknown, {}));

test("a cancel keeps to the times that operators expect", () => {
  assert.deepEqual([RESEND_MS, REDIAL_MS, LEAST_CANCEL_LIFE_MS], [resend_within_ms, redial_within_ms, least_cancel_life_ms]);
});

for (const { name, after, wanted, furthest, urgent, expiry } of expiries) {
  test(`the expiry of ${name}`, () => assert.equal(expiryAfter(after, wanted, furthest, urgent), expiry));
}

for (const { name, rate, urgent, calls, copies, calls_sent, copies_sent } of buckets) {
  test(`the bucket: ${name}`, () => {
    const bucket = new Bucket(), sent = [0, 0];
    bucket.setRate(0, rate);
    for (let now = 0; now < 10_000; now += STEP_MS) {
      bucket.force(now, urgent);
      for (let call = 0; call < calls; call++) sent[0] += bucket.take(now, 1, CALL_BURST_MS);
      for (let copy = 0; copy < copies; copy++) sent[1] += bucket.take(now, 1, RESEND_BURST_MS);
    }
    assert.deepEqual(sent, [calls_sent, copies_sent]);
  });
}

test("a new allowance forgives no debt, and at most doubles its time", () => {
  const bucket = new Bucket();
  bucket.setRate(0, 10);
  bucket.take(0, 100, CALL_BURST_MS);
  bucket.setRate(0, 1);
  assert.deepEqual([19_000, 20_000].map((now) => bucket.take(now, 1, CALL_BURST_MS)), [false, true]);
});

for (const { name, seconds, receipts, cost, credit, spent } of budgets) {
  test(`the budget: ${name}`, () => {
    const budget = new Budget();
    let paid = 0;
    for (let now = 0; now < seconds * 1000; now += STEP_MS) {
      budget.earn(receipts);
      while (budget.take(now, cost, credit)) paid += cost;
    }
    assert.equal(paid, spent);
  });
}

test("a busy account holds back no light one", () => {
  const bucket = new Bucket(), sent = { aa: 0, bb: 0 };
  bucket.setRate(0, 100);
  for (let now = 0; now < 10_000; now += STEP_MS) {
    for (const account of [...Array(5).fill("aa"), ...(now % 100 ? [] : ["bb"])]) sent[account] += bucket.take(now, 1, bucket.burstOf(now, account, 1));
  }
  assert.equal(sent.bb, 100);
  assert.ok(Math.abs(sent.aa - 925) <= 15, `the busy one sent ${sent.aa}`);
});
