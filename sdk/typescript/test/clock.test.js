import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock } from "../dist/clock.js";
import { Link, STAMPS_PER_MS } from "../dist/nodes.js";

/** Five nodes that have given the time, and a machine whose clocks only the test moves. */
function stage(t, relayed = false) {
  const machine = { now: 1, jump: 0, probes: 0 };
  t.mock.method(performance, "now", () => machine.now);
  t.mock.method(Date, "now", () => machine.now + machine.jump);
  const links = Array.from({ length: 5 }, () => Object.assign(new Link({ connectMs: 0 }), { connection: { probe: () => machine.probes++ } }));
  const say = (aheadMs, ready = true) => { for (const link of links) link.hear({ ready, clock: BigInt((machine.now + aheadMs) * STAMPS_PER_MS) }); };
  const clock = new Clock({ faulty: relayed ? 0 : 1, relayed, links });
  const want = (aheadMs) => assert.ok(Math.abs(clock.now() - machine.now - aheadMs) < 20, `it is ${clock.now() - machine.now} ms ahead, not ${aheadMs}`);
  t.after(() => { for (const link of links) link.clock.endDoubt(); });
  say(0);
  want(0);
  return { machine, clock, say, want };
}

test("Heads that waited out pauses leave the clock right", (t) => {
  const { machine, say, want } = stage(t);
  for (const pauseMs of [900, 20_000, 6000, 6000, 3_600_000]) {
    machine.now += pauseMs;
    say(-pauseMs);
    say(250 - pauseMs);
    want(0);
  }
});

test("an idle client learns that the clocks were set back", (t) => {
  const { machine, say, want } = stage(t), beats = [];
  t.mock.method(globalThis, "setInterval", (beat) => void beats.push(beat));
  say(-30_000);
  want(0);
  while (machine.now <= 2000) {
    machine.now += 100;
    for (const beat of beats) beat();
  }
  assert.equal(machine.probes, 5);
  say(-30_000);
  want(-30_000);
});

test("an idle client asks the time until a slow line is quick again", (t) => {
  const { machine, say, want } = stage(t), beats = new Set();
  t.mock.method(globalThis, "setInterval", (beat) => beats.add(beat) && beat);
  t.mock.method(globalThis, "clearInterval", (beat) => beats.delete(beat));
  const pass = (ms) => {
    for (const end = machine.now + ms; machine.now < end; machine.now += 100) for (const beat of beats) beat();
  };
  for (let i = 0; i < 20; i++) {
    pass(200);
    say(-3000);
  }
  for (const lateMs of [3000, 3000, 0]) {
    machine.probes = 0;
    pass(2100 + lateMs);
    assert.ok(machine.probes > 0);
    say(-lateMs);
  }
  want(0);
  assert.equal(beats.size, 0);
});

test("a step of the wall clock moves no expiry, even in an outage", (t) => {
  const { machine, say, want } = stage(t);
  machine.jump = 50_000;
  want(0);
  say(0, false);
  want(0);
});

for (const [story, saysMs, wantMs] of [["it was set", 0, 0], ["it slept", 3_600_000, 3_600_000], ["the relay lies", 60_000, 0]]) {
  test(`a relay only chooses between this machine's clocks: ${story}`, async (t) => {
    const { machine, clock, say, want } = stage(t, true);
    machine.jump = 3_600_000;
    const settling = clock.settling();
    machine.now++;
    say(saysMs);
    await settling;
    want(wantMs);
    assert.equal(clock.skewMs(), wantMs - saysMs);
  });
}

test("after a sleep that killed the connections, one call waits a second for the time", async (t) => {
  const { machine, clock, want } = stage(t);
  machine.now += 60_000;
  assert.equal(clock.settling(), undefined);
  machine.jump = 3_600_000;
  const settling = clock.settling();
  assert.equal(clock.settling(), settling);
  machine.now += 1000;
  await settling;
  assert.deepEqual([clock.settling(), machine.probes, clock.skewMs()], [undefined, 5, undefined]);
  want(3_600_000);
});
