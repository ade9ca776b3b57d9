// What a client does while operators shed load.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Chain } from "../dist/chain.js";
import { Tally } from "../dist/connection.js";
import { Genesis, Key } from "../dist/index.js";
import { Link, Nodes, Pace, STAMPS_PER_MS } from "../dist/nodes.js";
import { Sender } from "../dist/sender.js";
import { Stream } from "../dist/stream.js";
import { vectors } from "./support/vectors.js";

const PROBE_BYTES = 5, SUBMIT_BUNDLE = 5;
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

test("a node is reachable while the client moves to another door, and not once that has failed", async () => {
  const link = new Link({ several: true, connectMs: 0, fail() {} }), reachableAfterPause = () => link.pause(0, new AbortController().signal).then(() => link.reachable);
  link.lose({ overdueMs: 0 }, 0);
  assert.deepEqual([await reachableAfterPause(), await reachableAfterPause()], [true, false]);
});

test("a stream keeps to the allowance, and cancels pass it", (t) => {
  const { clock, nodes, newStream } = stage(t), { chain } = newStream(), admit = (urgent) => chain.admit([{ account: "", weight: 100 }], 100, urgent);
  nodes.allowance = 100;
  admit(false);
  admit(true);
  clock.now += 1700;
  assert.throws(() => admit(false), { code: "busy", notSent: true });
  clock.now += 50;
  admit(false);
});

test("a stream signs nothing behind a hole, until an honest node has confirmed another copy", async (t) => {
  const { clock, nodes, sender, written, newStream } = stage(t), stream = newStream(), hole = stream.send(call).seal();
  await hole.linked.then(() => hole.left);
  const confirm = ({ connection: { tally } }) => (tally.counted = tally.written), refusals = [{ id: hole.id, code: "busy" }];
  nodes.links.forEach(confirm); // A follower counts a bundle before it knows whether it can pass it on.
  for (const link of nodes.links.slice(1)) await sender.frame(link, { kind: "refusals", refusals });
  clock.now += 1;
  assert.throws(() => stream.send(call), { code: "busy", notSent: true });
  clock.now += 60;
  t.mock.timers.tick(50);
  assert.deepEqual(written.map((frames) => frames.filter(([kind]) => kind === SUBMIT_BUNDLE).length), Array(5).fill(2));
  confirm(nodes.links[0]);
  assert.throws(() => stream.send(call), { code: "busy", notSent: true });
  confirm(nodes.links[1]);
  stream.send(call);
});

test("a refused cancel is offered again within half a second, however long it lives", async (t) => {
  const { clock, nodes, sender, written, hear } = stage(t), cancel = new Stream(nodes.genesis, new Chain(nodes, sender, 20_000), 0).send(call, { urgent: true }).seal();
  await cancel.linked.then(() => cancel.left);
  const copies = () => written[0].filter(([kind]) => kind === SUBMIT_BUNDLE).length;
  for (let round = 0; round < 12; round++) {
    const before = copies();
    for (const link of nodes.links) await sender.frame(link, { kind: "refusals", refusals: [{ id: cancel.id, code: "busy" }] });
    for (let step = 0; step < 10; step++) {
      clock.now += 50;
      hear();
      t.mock.timers.tick(50);
    }
    assert.ok(copies() > before, `round ${round}`);
  }
});

test("a stream goes on once the feed has passed it, though proofs are late", async (t) => {
  const { clock, hear, newStream } = stage(t), stream = newStream(), lost = stream.send(call).seal();
  await lost.linked.then(() => lost.left);
  clock.now += 1900;
  hear();
  assert.throws(() => stream.send(call), { code: "busy", notSent: true });
  clock.now += 200;
  hear();
  const next = stream.send(call).seal();
  await next.linked;
  assert.equal(next.before, lost);
});

for (const ends of ["dead", "next"]) {
  test(`only one bundle follows a dead one, until the ${ends} one is decided`, async (t) => {
    const { clock, hear, newStream } = stage(t), stream = newStream();
    const send = async () => {
      const parcel = stream.send(call).seal();
      await parcel.linked.then(() => parcel.left);
      return parcel;
    };
    const dead = await send();
    clock.now += 2100;
    hear();
    const next = await send();
    assert.throws(() => stream.send(call), { code: "busy", notSent: true });
    stream.chain.end({ dead, next }[ends], []);
    await send();
    await send();
  });
}

test("a chain that is behind holds back no light chain of its client", async (t) => {
  const { clock, hear, newStream } = stage(t), heavy = newStream(), light = newStream();
  const send = (stream, count) => stream.send(Array(count).fill(call)).seal(), leave = async (parcel) => assert.ok(await parcel.linked.then(() => parcel.left));
  await leave(send(heavy, 128));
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

test("a cancel of a longer-lived order is urgent", async (t) => {
  const { nodes, sender, newStream } = stage(t), order = new Stream(nodes.genesis, new Chain(nodes, sender, 10_000), 0).send(call);
  const cancel = newStream().send(call, { after: order }).seal();
  await cancel.linked.then(() => cancel.left);
  assert.equal(cancel.expiry % 16, 15);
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

test("a stall holds back only a heavy client's transactions, until a receipt comes", (t) => {
  const { clock, sender: { restraint } } = stage(t), flight = { firstAsked: [], paidWatches: 0, pending: new Set([{ transaction: {} }]) };
  const heldAfter = (ms, open) => ((clock.now += ms), restraint.holdBack(flight, open).length);
  assert.deepEqual([heldAfter(9000, 9999), heldAfter(1900, 20_000), heldAfter(200, 20_000)], [0, 0, 1]);
  restraint.receipt(flight, undefined, 1);
  assert.equal(heldAfter(0, 20_000), 0);
});

test("a cancel outlives a hiccup, whatever its stream's lifetime", async (t) => {
  const { nodes, sender } = stage(t), cancel = new Stream(nodes.genesis, new Chain(nodes, sender, 1), 0).send(call, { urgent: true }).seal();
  await cancel.linked.then(() => cancel.left);
  assert.ok(cancel.expiry - nodes.now() >= 499);
});
