// Proofs that an ID will never have a position, against the vectors that Go makes, and the search for them.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex } from "../dist/bytes.js";
import { Decoder } from "../dist/frames.js";
import { Genesis, TidewaterError, verifyNever } from "../dist/index.js";
import { shortfall, verifyStatement } from "../dist/never.js";
import { Quest } from "../dist/quest.js";
import { neverVectors, vectors } from "./support/vectors.js";

const genesis = Genesis.parse(vectors.genesis), { frames, proofs, ...unknown } = neverVectors, [{ proof }] = proofs;
const valid = (checking) => checking.then(() => true, (error) => (error instanceof TidewaterError ? false : assert.fail(error)));
const checkFrame = async (bytes) => verifyStatement(genesis, new Decoder(genesis).decode(bytes).statement);

test("proofs get the same verdicts as in Go", async () => {
  assert.deepEqual(unknown, {});
  for (const vector of proofs) assert.equal(await valid(verifyNever(genesis, JSON.stringify(vector.proof))), vector.valid, vector.name);
  assert.deepEqual(await verifyNever(genesis, proof, proof.id), proof);
  await assert.rejects(verifyNever(genesis, proof, "00".repeat(32)), { code: "bad_proof" });
  assert.deepEqual(frames.map((frame) => new Decoder(genesis).decode(fromHex(frame)).statement), proof.statements);
});

test("a statement with any byte changed, or cut anywhere, is refused with a code", async () => {
  const bytes = fromHex(frames[0]);
  assert.ok(await valid(checkFrame(bytes)));
  for (let at = 1; at < bytes.length; at++) {
    for (const damaged of [bytes.slice(0, at), bytes.with(at, bytes[at] ^ 1), bytes.with(at, bytes[at] ^ 0xff)]) assert.ok(!await valid(checkFrame(damaged)), `byte ${at}`);
  }
});

test("trap: retired keys cannot deny a later call", () => {
  const expiry = (BigInt(`0x${proof.id.slice(0, 12)}`) - 2n ** 47n) * 10_000n;
  const endedAt = (time) => ({ epoch: 1, faulty: 1, latest: genesis.latest, committees: [genesis.latest, { seam: { result: { time: String(time) } } }] });
  assert.equal(shortfall(endedAt(expiry + 1n), proof), undefined);
  assert.match(shortfall(endedAt(expiry), proof), /ended before/);
});

test("trap: one operator, however often it says so, and operators of two committees, make no proof", () => {
  const quest = new Quest(), [first, second] = proof.statements;
  for (const statement of [first, first, { ...second, operator: 2, epoch: 2 }]) assert.equal(quest.add(genesis, proof.id, statement), undefined);
  assert.deepEqual(quest.add(genesis, proof.id, second), proof);
});

test("trap: a proof is not given up while the network stands still, nor asked for again", (t) => {
  let now = 0, time = 0;
  t.mock.method(performance, "now", () => now);
  const nodes = { genesis, faulty: 1, shedding: () => false, links: Array(5).fill({ readyAt: 0 }), now: () => now, time: () => time }, quest = new Quest(), expiry = 2000;
  const run = (ms, timeOf) => {
    const asked = [];
    for (const end = now + ms; now < end; now += 50) {
      time = timeOf(now);
      quest.notePassing(nodes, expiry);
      if (quest.hopeless(nodes, { id: "00".repeat(32), expiry, flight: {} }, 10_000)) return "given up";
      asked.push(quest.nodesToAsk(nodes, expiry));
    }
    return asked.filter(Boolean);
  };
  assert.deepEqual(run(60_000, () => expiry - 1), [2]);
  assert.deepEqual(run(60_000, () => expiry + 1).slice(0, 3), [3, 5, 5]);
  assert.equal(run(60_000, (clock) => clock - 3000).length, 60);
  assert.equal(run(9000, (clock) => clock).length, 9);
  assert.equal(run(2000, (clock) => clock), "given up");
});

test("a bundle or an ID of either format outwaits a held horizon, unless f+1 have pruned its time", () => {
  const quest = new Quest(), id = "80".padEnd(64, "0");
  const held = (relayed, ...codes) => quest.heldMs({ relayed, faulty: 1 }, { id, flight: { bundle: {} }, refusals: new Map(codes.entries()) });
  const awaited = (expiry, ...codes) => quest.heldMs({ faulty: 1 }, { id: "00".repeat(32), expiry, flight: {}, refusals: new Map(codes.entries()) });
  assert.deepEqual([held(false, "timeout", "pruned"), held(false, "pruned", "pruned"), held(true)], [120_000, 0, 120_000]);
  assert.deepEqual([awaited(0), awaited(0, "pruned"), awaited(0, "pruned", "pruned"), awaited(-200_000)], [120_000, 120_000, 0, 0]);
  quest.add(genesis, id, proof.statements[0]);
  assert.deepEqual([held(false), held(true)], [120_000, 0]);
});

test("a turn outwaits a held horizon whatever nodes say, and lasts while operators can still answer", () => {
  const held = (relayed, ...codes) => new Quest().heldMs({ relayed, faulty: 1 }, { expiry: -200_000, flight: {}, holdsTurn: true, refusals: new Map(codes.entries()) });
  assert.deepEqual([held(false, "timeout", "pruned"), held(false, "pruned", "pruned"), held(true)], [Infinity, 120_000, 120_000]);
});

test("the first round asks enough relays for a proof, since an operator gives only its own statement", () => {
  const relays = { genesis, faulty: 0, shedding: () => false, links: Array(5).fill({ readyAt: 0 }), now: () => 2, time: () => 2 };
  assert.equal(new Quest().nodesToAsk(relays, 1), 3);
});

/** Returns how many nodes are asked in which millisecond after an expiry, until all are. */
function askings(t, { oldest = false, shedsUntil = Infinity, statementAt }) {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const nodes = { genesis, faulty: 1, shedding: () => now < shedsUntil, links: Array(5).fill({ readyAt: 0 }), now: () => now, time: () => now }, quest = new Quest(), asked = {};
  for (; now < 20_000; now += 50) {
    if (now === statementAt) quest.add(genesis, proof.id, proof.statements[0]);
    const count = quest.nodesToAsk(nodes, -1, oldest);
    if (count > 0) asked[now] = count;
    if (count === nodes.links.length) break;
  }
  return asked;
}

test("an overloaded network gets time to sign before more nodes are asked", (t) => {
  assert.deepEqual(askings(t, { oldest: true }), { 0: 2, 4000: 3, 12_000: 5 });
  assert.deepEqual(askings(t, { statementAt: 1000 }), { 0: 2, 5000: 3, 13_000: 5 });
});

test("the end of an overload brings no storm of Watches, since the oldest flight asks for the rest", (t) => {
  assert.deepEqual(askings(t, { shedsUntil: 2000 }), { 0: 2, 8000: 3, 16_000: 5 });
  assert.deepEqual(askings(t, { shedsUntil: 2000, oldest: true }), { 0: 2, 2000: 3, 3000: 5 });
});
