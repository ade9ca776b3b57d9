import assert from "node:assert/strict";
import { test } from "node:test";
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
