// What becomes of a format 1 call that every operator has refused.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Genesis, Key, verifyNever } from "../dist/index.js";
import { eventually, HANG_MS, Localnet, refusal } from "./support/network.js";

const SUBMIT = 1, TALLY = 144, BUSY = 8, key = Key.generate();
let network;
before(async () => (network = await Localnet.start()));
after(() => network.remove());

/** Has all operators refuse one call, and order the next. */
async function refuseOne(t, lifetimeMs) {
  const { proxies, file } = await network.proxied(t), client = await Client.connect(Genesis.parse(file), { patienceMs: HANG_MS, unordered: true });
  t.after(() => client.close());
  await eventually("all are ready", () => client.status().every(({ ready }) => ready));
  const refused = await client.sign(key, "order", { lifetimeMs });
  for (const proxy of proxies) proxy.toNode = (frame, { reply }) => (frame[0] === SUBMIT && frame.includes(refused.bytes) ? (reply(refusal(refused.id, BUSY)), []) : [frame]);
  const outcome = client.submit(refused).catch((error) => error);
  await eventually("it has left", () => proxies.every(({ received }) => received.some((frame) => frame[0] === SUBMIT)));
  await client.submit(await client.sign(key, "cancel", { lifetimeMs: 29_000 }));
  return { client, proxies, refused, outcome };
}

test("a refused call that is ordered after all gets its receipt, with marks", { timeout: HANG_MS }, async (t) => {
  const { refused, outcome } = await refuseOne(t, 29_000);
  await network.command("submit", "--signed", Buffer.from(refused.bytes).toString("hex"));
  const { entry, outOfOrder, reachedTooFew } = await outcome;
  assert.deepEqual([entry?.id, outOfOrder, reachedTooFew], [refused.id, true, true]);
});

test("a copy that is sent once it has its position lifts no mark", { timeout: HANG_MS }, async (t) => {
  const { client, proxies, refused, outcome } = await refuseOne(t, 29_000), held = [];
  for (const proxy of proxies) {
    proxy.toNode = (frame) => (frame[0] === SUBMIT ? [frame, frame] : [frame]); // The node has yet to count the first copy.
    proxy.toClient = (frame, { reply }) => (frame[0] === TALLY ? [frame] : (held.push(() => reply(frame)), []));
  }
  await network.command("submit", "--signed", Buffer.from(refused.bytes).toString("hex"));
  await sleep(1500); // Its refusals have ended the sending, and its position is well past.
  const copies = () => proxies.map(({ received }) => received.filter((frame) => frame.includes(refused.bytes)).length), before = copies();
  const repeat = client.submit(refused);
  await eventually("all have another copy", () => copies().every((count, node) => count > before[node]));
  for (const proxy of proxies) proxy.toClient = (frame) => [frame];
  for (const pass of held) pass();
  assert.equal((await outcome).reachedTooFew, true);
  await repeat;
});

test("any other ends with a proof", { timeout: HANG_MS }, async (t) => {
  const { client, refused, outcome } = await refuseOne(t, 2000);
  await verifyNever(client.genesis, (await outcome).proof, refused.id);
  await assert.rejects(client.outcome("7f".repeat(32)), /expiry_too_far/);
});

test("so does one that expires unanswered", { timeout: HANG_MS }, async (t) => {
  const { proxies, file } = await network.proxied(t), client = await Client.connect(Genesis.parse(file), { patienceMs: HANG_MS / 2 });
  t.after(() => client.close());
  await eventually("all are ready", () => client.status().every(({ ready }) => ready));
  for (const proxy of proxies) proxy.toNode = (frame) => (frame[0] === SUBMIT ? [] : [frame]);
  const lost = await client.sign(key, "order", { lifetimeMs: 2000 });
  await verifyNever(client.genesis, (await client.submit(lost).catch((error) => error)).proof, lost.id);
});
