import assert from "node:assert/strict";
import { test } from "node:test";
import { lotOf, shareOf, Throttle } from "../dist/throttle.js";

/** As much of a transaction as the throttle reads. `lot` is from 0 to 255. */
const from = (account, lot = 0) => ({ bytes: new Uint8Array(200), account: Uint8Array.of(account), id: lot.toString(16).padStart(58, "0").padEnd(64, "0") });
const pass = (throttle, now, advice, transaction) => throttle.pass(now, advice, lotOf(transaction.id ?? ""), [shareOf(transaction)]);
const count = (length, passes) => Array.from({ length }, (_, index) => passes(index)).filter(Boolean).length;

test("an account gets the advised rate and one burst, and a light one beside it loses nothing", () => {
  const throttle = new Throttle();
  let light = 0;
  const heavy = count(10_000, (now) => {
    if (now % 50 === 0) light += pass(throttle, now, 40, from(2));
    return pass(throttle, now, 40, from(1));
  });
  assert.deepEqual([heavy, light], [410, 200]);
  assert.equal(count(100, () => pass(throttle, 60_000, 40, from(1))), 11, "a long rest earns one burst");
});

test("below 8 a second, each account is kept to 8 and those draw lots", () => {
  const throttle = new Throttle();
  assert.equal(count(256, (index) => pass(throttle, 0, 2, from(index, index))), 64);
  assert.equal(count(10_000, (now) => pass(throttle, 1000 + now, 2, from(1))), 82);
});

test("an account keeps its usual rate on top of the advice", () => {
  const throttle = new Throttle();
  assert.equal(count(1000, (step) => pass(throttle, 10 * step, Infinity, from(1))), 1000);
  assert.equal(count(1000, (step) => pass(throttle, 10_000 + 10 * step, 8, from(1))), 1000);
  const passed = count(10_000, (now) => pass(throttle, 20_000 + now, 40, from(1)));
  assert.ok(passed > 1650 && passed < 1800, `${passed} passed`);
});

test("in an overload, an account is steady only while it keeps to its usual rate", () => {
  const throttle = new Throttle(), [calm, surging, fresh] = [1, 2, 3].map((byte) => ({ account: Uint8Array.of(byte), bytes: new Uint8Array(100) }));
  for (let now = 0; now < 10_000; now += 100) for (const transaction of [calm, surging]) pass(throttle, now, Infinity, transaction);
  throttle.overloaded = true;
  for (let now = 10_000; now < 15_000; now += 100) {
    for (const transaction of [calm, surging, surging, surging, fresh]) {
      throttle.steady(now, shareOf(transaction));
      pass(throttle, now, Infinity, transaction);
    }
  }
  assert.deepEqual([calm, surging, fresh].map((transaction) => throttle.steady(15_000, shareOf(transaction))), [true, false, false]);
});

test("calls that go together pass only if each account has room, and then all are charged", () => {
  const throttle = new Throttle(), [a, b, c] = ["a", "b", "c"].map((account) => ({ account, weight: 1 }));
  assert.ok(throttle.pass(0, 40, 0, [...Array(20).fill(a), b]));
  assert.deepEqual([[c, a], [b, c]].map((shares) => throttle.pass(0, 40, 0, shares)), [false, true]);
  assert.equal(count(100, () => throttle.pass(0, 40, 0, [b])), 9);
});
