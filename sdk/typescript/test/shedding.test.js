// What a client does while operators shed load.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Link, Pace } from "../dist/nodes.js";

test("only a busy client leaves a silent door at once, and not one that sheds", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const patience = (gapMs, advice) => {
    const pace = new Pace();
    for (let frame = 0; frame < 20; frame++, now += gapMs) pace.note();
    return Object.assign(new Link({ several: true, connectMs: 0 }, pace), { advice, heardAt: now }).patienceMs;
  };
  assert.deepEqual([patience(10, Infinity), patience(10, 500), patience(1000, Infinity), patience(1000, 500)], [300, 3000, 3000, 9000]);
});
