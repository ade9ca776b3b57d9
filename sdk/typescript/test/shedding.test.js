// What a client does while operators shed load.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Chain } from "../dist/chain.js";
import { Tally } from "../dist/connection.js";
import { Genesis, Key } from "../dist/index.js";
import { Link, Nodes, Pace, STAMPS_PER_MS } from "../dist/nodes.js";
import { Sender } from "../dist/sender.js";
import { Stream } from "../dist/stream.js";
import { WINDOW_FLOOR } from "../dist/window.js";
import { vectors } from "./support/vectors.js";

const PROBE_BYTES = 5;
const key = Key.generate(), call = { signer: key, payload: "quote" };

/** A client whose nodes take every frame, and send only the Heads that `hear` makes. Time moves only by `clock.now`. */
function stage(t, firstLagMs = 0) {
  const clock = { now: 10_000 }, began = Date.now();
  t.mock.method(performance, "now", () => clock.now);
  t.mock.method(Date, "now", () => began + clock.now);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const nodes = new Nodes(Genesis.parse(vectors.genesis)), sender = new Sender(nodes, { maxPending: 100_000, patienceMs: 10_000, ignoreAdvice: false });
  const written = nodes.links.map(() => []);
  const hear = (ready = true, lagMs = 0) => {
    const spokeAt = clock.now, stamp = BigInt(Date.now() - lagMs) * BigInt(STAMPS_PER_MS);
    for (const [node, link] of nodes.links.entries()) {
      link.connection = { overdueMs: 0, tally: new Tally(), writable: true, send: (frame) => frame.length > PROBE_BYTES && written[node].push(frame), probe() {}, get silenceMs() { return clock.now - spokeAt; } };
      link.doors.connectMs = 0;
      link.hear({ ready, clock: stamp, time: stamp });
    }
  };
  hear(true, firstLagMs);
  return { clock, nodes, sender, written, hear, newStream: () => new Stream(nodes.genesis, new Chain(nodes, sender, 2000), 0) };
}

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

test("a burst after a silence obeys no old cutback", (t) => {
  const { clock, nodes, newStream } = stage(t);
  for (const link of nodes.links) Object.assign(link, { advice: 10_000, cutback: { usual: 1, rest: 1 } });
  const burst = () => {
    for (let frame = 0; frame < 30; frame++) nodes.pace.note();
    newStream().chain.admit([{ account: "", weight: 1 }], 100, false);
  };
  clock.now += 1000;
  assert.throws(burst, { code: "busy", notSent: true });
  clock.now += 1000;
  assert.doesNotThrow(burst);
});

test("a chain that is behind holds back no light chain of its client", async (t) => {
  const { clock, hear, newStream } = stage(t), heavy = newStream(), light = newStream();
  const send = (stream, count) => stream.send(Array(count).fill(call)).seal(), leave = async (parcel) => assert.ok(await parcel.linked.then(() => parcel.left));
  await leave(send(heavy, 2 * WINDOW_FLOOR));
  clock.now += 1900;
  hear();
  for (let sent = 0; sent < 10; sent++) await leave(send(light, 1));
  assert.throws(() => send(heavy, 1), { code: "busy", notSent: true, message: /overdue/ });
});

test("only a cancel goes to nodes that are behind, and it goes again in its turn", async (t) => {
  const { sender, written, hear, newStream } = stage(t), stream = newStream();
  hear(false);
  const cancel = stream.send(call, { after: stream.send(call) }).seal();
  await cancel.linked.then(() => cancel.left);
  assert.deepEqual(written.map(({ length }) => length), Array(5).fill(1));
  hear();
  sender.outbox.flush();
  for (const [early, order, again] of written) {
    assert.notDeepEqual(order, early);
    assert.deepEqual(again, early);
  }
});

test("only a cancel is marked urgent", async (t) => {
  const stream = stage(t).newStream();
  const parcels = [stream.send(call).seal(), stream.send(call, { after: null }).seal()];
  for (const parcel of parcels) await parcel.linked.then(() => parcel.left);
  assert.deepEqual(parcels.map(({ expiry }) => expiry % 16 === 15), [false, true]);
});

test("after a freeze, only new Heads can make an ID too far", async (t) => {
  const { sender, hear } = stage(t), idAt = (hours) => (Date.now() + hours * 3_600_000).toString(16).padStart(12, "0").padEnd(64, "0");
  const [fresh, far] = [1, 2].map((hours) => sender.outcome(idAt(hours)).catch(({ code }) => code));
  hear(true, -3_600_000);
  assert.equal(await far, "expiry_too_far");
  sender.close();
  assert.equal(await fresh, "no_receipt");
});

test("the old clocks of waking nodes neither blame nor excuse this machine's", (t) => {
  const { hear, newStream } = stage(t), admit = () => newStream().chain.admit([], 0, true);
  for (let head = 0; head < 2; head++) hear(false, 3000);
  assert.doesNotThrow(admit);
  hear(true, -20_000); // Nothing measures the clock here, as if too few were ready at once.
  hear(false);
  assert.throws(admit, /clock is off by -20 s/);
});

test("the old clocks of waking nodes do not excuse a machine that is ahead", (t) => {
  const { hear, newStream } = stage(t, 20_000);
  hear(false);
  assert.throws(() => newStream().chain.admit([], 0, true), /clock is off by 20 s/);
});

test("a maker loses nothing while it leaves hung doors", (t) => {
  const { clock, nodes, sender } = stage(t), { restraint } = sender, flight = { pending: new Set([{ id: "00".repeat(32), transaction: { account: key.publicKey, bytes: new Uint8Array(200) } }]) };
  sender.outbox.flights.add({ lapsesAt: Infinity, madeAt: clock.now, awaitedAt: clock.now, calls: 1 });
  for (const several of [true, false]) {
    for (const link of nodes.links) Object.assign(link, { doors: { several, connectMs: 0 } }).connection.overdueMs = 200;
    let held = 0;
    for (let open = 1; open < 1200; open++, clock.now += 5) held += restraint.holdBack(flight, open).length;
    assert.equal(held === 0, several);
  }
});
