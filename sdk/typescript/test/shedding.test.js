// What a client does while operators shed load.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Chain } from "../dist/chain.js";
import { Genesis, Key } from "../dist/index.js";
import { Link, Nodes, Pace, STAMPS_PER_MS } from "../dist/nodes.js";
import { Sender } from "../dist/sender.js";
import { Stream } from "../dist/stream.js";
import { WINDOW_FLOOR } from "../dist/window.js";
import { vectors } from "./support/vectors.js";

const key = Key.generate(), call = { signer: key, payload: "quote" };

/** A client whose nodes take every frame, and send only the Heads that `hear` makes. Time moves only by `clock.now`. */
function stage(t) {
  const clock = { now: 10_000 }, began = Date.now();
  t.mock.method(performance, "now", () => clock.now);
  t.mock.method(Date, "now", () => began + clock.now);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const nodes = new Nodes(Genesis.parse(vectors.genesis)), sender = new Sender(nodes, { maxPending: 100_000, patienceMs: 10_000, ignoreAdvice: false });
  const hear = () => {
    const spokeAt = clock.now, stamp = BigInt(Date.now()) * BigInt(STAMPS_PER_MS);
    for (const link of nodes.links) {
      link.connection = { overdueMs: 0, writable: true, send() {}, probe() {}, get silenceMs() { return clock.now - spokeAt; } };
      link.doors.connectMs = 0;
      link.hear({ ready: true, clock: stamp, time: stamp });
    }
  };
  hear();
  return { clock, nodes, hear, newStream: () => new Stream(nodes.genesis, new Chain(nodes, sender, { settling() {} }, 2000), 0) };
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
