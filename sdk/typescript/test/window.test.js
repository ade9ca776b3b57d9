// The window and the budget play the same scenarios as Go's. protocol/advice/window_test.go describes the file.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Budget } from "../dist/budget.js";
import { Throttle } from "../dist/throttle.js";
import { CallWindow } from "../dist/window.js";

const { windows, cutbacks, budgets, ...unknown } = JSON.parse(readFileSync(new URL("../../../protocol/advice/testdata/window.json", import.meta.url), "utf8"));
const STEP_MS = 10;

/** Runs a client against a network that is one queue, and returns what became of each second's calls. */
function play({ seconds, tick_ms, weather }) {
  const window = new CallWindow(0, tick_ms), sky = {}, calls = [];
  const tallies = Array.from({ length: seconds }, () => ({ held: 0, receipts: 0, longest: 0 })), tallyAt = (ms) => tallies[Math.floor(ms / 1000)];
  let ended = 0, served = 0;
  for (let now = 0; now < seconds * 1000; now += STEP_MS) {
    Object.assign(sky, weather.find(({ at_ms }) => at_ms === now));
    for (let i = 0; i < (sky.busy ?? 0); i++) window.busy(now);
    for (let i = 0; i < sky.offered; i++) {
      if (window.admit(now, 1, calls.length - ended, now - (calls[ended]?.sent ?? now))) calls.push({ sent: now, due: 0 });
      else tallyAt(now).held++;
    }
    for (const end = Math.min(served + sky.capacity, calls.length); served < end; served++) calls[served].due = now + sky.trip_ms;
    for (; ended < served && calls[ended].due <= now; ended++) {
      const { sent } = calls[ended];
      window.receipt(now, now - sent);
      tallyAt(now).receipts++;
      tallyAt(sent).longest = Math.max(tallyAt(sent).longest, now - sent);
    }
  }
  return tallies;
}

test("every section of the scenarios is known here", () => assert.deepEqual(unknown, {}));

for (const scenario of windows) {
  test(`the window: ${scenario.name}`, () => {
    const tallies = play(scenario);
    for (const { from, to, held, least_receipts = 0, longest_ms = Infinity } of scenario.expect) {
      const some = tallies.slice(from, to);
      assert.deepEqual(some.filter(({ receipts, longest }) => receipts < least_receipts || longest > longest_ms), []);
      if (held !== undefined) assert.equal(some.reduce((sum, tally) => sum + tally.held, 0), held, `held back from second ${from} to ${to}`);
    }
  });
}

for (const { name, before, during, usual, rest, sent } of cutbacks) {
  test(`the cutback: ${name}`, () => {
    const throttle = new Throttle(), call = [{ account: "", weight: 1 }];
    let lot = 0, passed = 0;
    for (let now = 0; now < 10_000; now++) if (now * before % 1000 < before) throttle.pass(now, Infinity, 0, call);
    for (let now = 10_000; now < 20_000; now++) {
      if (now * during % 1000 >= during) continue;
      lot = (lot + 0x9e3779b9) % 2 ** 32;
      if (!throttle.cutsBack(now, { usual, rest }, lot / 2 ** 32, call) && throttle.pass(now, 20_000, 0, call)) passed++;
    }
    assert.equal(passed, sent);
  });
}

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
