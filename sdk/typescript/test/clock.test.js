import assert from "node:assert/strict";
import { test } from "node:test";
import { Jumps } from "../dist/jumps.js";
import { Link, STAMPS_PER_MS } from "../dist/nodes.js";

test("Heads that waited out a pause leave the clock right", (t) => {
  let now = 0;
  for (const clock of [performance, Date]) t.mock.method(clock, "now", () => now);
  const link = new Link(undefined);
  // The program sleeps for 20 s. Later the node's clock is set back by 30 s.
  for (const [heard, says, offset] of [[0, 0, 0], [20, 1, 0], [20, 2, 0], [30, 30, 0], [31, 1, 0], [33, 3, -30]]) {
    now = heard * 1000;
    link.hear({ ready: true, clock: BigInt(says * 1000 * STAMPS_PER_MS) });
    assert.equal(link.clockOffsetMs, offset * 1000, `at ${heard} s`);
  }
});

test("after a sleep that killed the connections, one call waits a second for the time", async (t) => {
  let now = 0, slept = 0, probes = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.method(Date, "now", () => now + slept);
  const jumps = new Jumps({ faulty: 1, links: Array(5).fill({ heardAt: 0, connection: { probe: () => probes++ } }) });
  now += 60_000;
  assert.equal(jumps.settling(), undefined);
  slept = 3_600_000;
  const settling = jumps.settling();
  assert.equal(jumps.settling(), settling);
  now += 1000;
  await settling;
  assert.deepEqual([jumps.settling(), probes], [undefined, 5]);
});
