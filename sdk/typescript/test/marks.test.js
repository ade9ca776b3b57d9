// Which operators a call counts as reached. Nothing is connected, and the nodes say only what a test has them say.
import assert from "node:assert/strict";
import { test } from "node:test";
import { BEAT_MS, Tally } from "../dist/connection.js";
import { Link } from "../dist/nodes.js";
import { Marks, Reach } from "../dist/reach.js";

function stage(t) {
  let now = 0;
  t.mock.method(performance, "now", () => ++now);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const links = Array.from({ length: 5 }, () => new Link({ connectMs: 0 })), marks = new Marks({ relayed: false, links, faulty: 1 }), told = [];
  const connect = (link) => {
    link.connection = { probes: 0, tally: Object.assign(new Tally(), { offered: true }), send(frame) { this.probes += frame.length > 0 ? 1 : 0; }, probe() {} };
  };
  links.forEach(connect);
  const write = (reach, to = links) => (to.forEach((link) => reach.add(link.submit([], false))), reach);
  const count = (from = links) => {
    for (const { connection: { tally } } of from) tally.counted = tally.written;
    marks.settle();
  };
  const order = (reach, repeat = false) => {
    reach.end();
    marks.add("id", reach, repeat, (tooFew) => told.push(tooFew));
  };
  return { links, two: links.slice(3), marks, told, connect, write, count, order };
}

test("a receipt waits for tallies, asks each operator once, and is marked if they are late", (t) => {
  const { links, told, write, count, order } = stage(t);
  order(write(new Reach()));
  count(links.slice(0, 3));
  t.mock.timers.tick(6 * BEAT_MS);
  assert.deepEqual([told, links.map(({ connection }) => connection.probes)], [[], [1, 1, 1, 1, 1]]);
  t.mock.timers.tick(BEAT_MS);
  assert.deepEqual(told, [true]);
});

test("a refusal between the receipt and the tally is a miss", (t) => {
  const { two, marks, told, write, count, order } = stage(t);
  order(write(new Reach()));
  for (const link of two) marks.reachesOf("id")[0].refused(link);
  count();
  assert.deepEqual([told, marks.reachesOf("id")], [[true], []]);
});

test("a call and its repeat each hear refusals until their own marks are known", (t) => {
  const { links, two, marks, told, write, count, order } = stage(t), first = write(new Reach()), repeat = write(new Reach());
  order(first);
  order(repeat, true);
  assert.deepEqual(marks.reachesOf("id").map((reach) => reach === first), [true, false]);
  for (const link of two) repeat.refused(link);
  count(links.slice(0, 3));
  assert.deepEqual([told, marks.reachesOf("id").map((reach) => reach === first)], [[true], [true]]);
  count();
  assert.deepEqual([told, marks.reachesOf("id")], [[true, false], []]);
});

test("a counted copy outlasts its connection and the refusal of another, and a tally is of one connection", (t) => {
  const { two, told, connect, write, count, order } = stage(t), kept = write(new Reach());
  count();
  const lost = write(new Reach());
  two.forEach(connect);
  write(write(kept));
  for (const link of two) kept.refused(link);
  count();
  for (const reach of [kept, lost]) order(reach);
  assert.deepEqual(told, [false, true]);
});

test("a copy that is not yet written is a miss, unless the receipt is a repeat", (t) => {
  const { links, told, write, count, order } = stage(t);
  for (const repeat of [false, true]) order(write(new Reach(), links.slice(0, 3)), repeat);
  count();
  assert.deepEqual(told, [true, false]);
});

test("an operator that refused a bundle misses those that wait for it", (t) => {
  const { two, told, write, count, order } = stage(t), first = write(new Reach()), second = write(new Reach(first)), third = write(new Reach(second));
  for (const link of two) first.refused(link);
  order(first);
  const fourth = write(new Reach(third));
  count();
  for (const reach of [third, second, fourth]) order(reach);
  assert.deepEqual(told, [true, true, true, false]);
});
