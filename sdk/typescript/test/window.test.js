// The window and the budget play the same scenarios as Go's. protocol/advice/window_test.go describes the file.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Budget } from "../dist/budget.js";
import { CallWindow, WINDOW_FLOOR } from "../dist/window.js";

const { windows, budgets, ...unknown } = JSON.parse(readFileSync(new URL("../../../protocol/advice/testdata/window.json", import.meta.url), "utf8"));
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

test("trap: a chain is held to its rate once it has shown a queue, and stops being wary when that is gone", () => {
  const window = new CallWindow(0, 100), heldAt = [];
  for (let now = 0; now < 30_000; now += 250) {
    window.admit(now, 10, 0, 0);
    window.receipt(now, 300, 10);
    if (window.behind(now, 2 * WINDOW_FLOOR, 2 * WINDOW_FLOOR, now === 20_000 ? 2000 : 300, 1000)) heldAt.push(now);
  }
  assert.deepEqual(heldAt, [20_000, 20_250, 20_500, 20_750]);
});

test("trap: a chain whose rate has only risen stops being wary too", () => {
  const window = new CallWindow(0, 100), heldAt = [];
  for (let now = 0; now < 26_000; now += 250) {
    const calls = now < 18_000 ? 10 : 30;
    window.admit(now, calls, 0, 0);
    window.receipt(now, 300, calls);
    if (window.behind(now, 4 * WINDOW_FLOOR, 4 * WINDOW_FLOOR, now === 20_000 ? 2000 : 300, 1000)) heldAt.push(now);
  }
  assert.deepEqual(heldAt, [20_000, 20_250, 20_500, 20_750]);
});

test("a chain that is behind holds back no light chain of its client", () => {
  const window = new CallWindow(0, 100), open = 2 * WINDOW_FLOOR;
  for (let now = 0; now < 20_000; now += 250) {
    window.admit(now, 10, 0, 0);
    window.receipt(now, 300, 10);
  }
  const behind = (own, firstMs) => window.behind(20_000, open, own, firstMs, 1000);
  assert.deepEqual([behind(open, 2000), behind(open, 300), behind(3, 900), behind(3, 300)], [true, true, true, false]);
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

test("trap: a sample that has met the usual wait shortens no queue", () => {
  const window = new CallWindow(0, 100);
  for (let now = 0; now <= 3000; now += 250) window.receipt(now, 300, 100);
  assert.ok(window.behind(3000, WINDOW_FLOOR, WINDOW_FLOOR, 2000, 0));
  assert.ok(!window.behind(3000, 300, 300, 800, 0));
});

test("trap: an outage does not pass for a queue", () => {
  const window = new CallWindow(0, 100);
  assert.ok(window.behind(14_000, 0, 10, 13_000, 1000));
  assert.ok(!window.behind(15_000, 2 * WINDOW_FLOOR, 2 * WINDOW_FLOOR, 500, 1000));
});
