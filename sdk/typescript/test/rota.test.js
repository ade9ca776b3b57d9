import assert from "node:assert/strict";
import { test } from "node:test";
import { Rota } from "../dist/rota.js";

test("a reader leaves only a follower that keeps it behind", (t) => {
  const hour = 3600;
  let now = 2 * hour;
  for (const clock of [performance, Date]) t.mock.method(clock, "now", () => now * 1000);
  // Each of the first three seconds gives `first` seconds of the feed, and each later one `step`.
  const leavesAfter = ([behind, first, step]) => {
    const rota = new Rota({ links: [] }, 0), leave = t.mock.method(rota, "leave");
    for (let second = 1, at = now - behind; second < 20; second++) {
      [now, at] = [now + 1, at + (second <= 3 ? first : step)];
      rota.reach(at * 1000);
      if (leave.mock.callCount() > 0) return second;
    }
    return 0;
  };
  assert.deepEqual([[0, 1, 1], [hour, 2, 2], [hour, 1, 1], [hour, 60, 0]].map(leavesAfter), [0, 0, 4, 8]);
});
