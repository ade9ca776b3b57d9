// A client that sends seldom hears little. Each trap here is a way to go wrong by that.
import assert from "node:assert/strict";
import { after, before, test as nodeTest } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Genesis, Key } from "../dist/index.js";
import { eventually, HANG_MS, Localnet } from "./support/network.js";

const SUBMIT = 1, WATCH = 2, RECEIPTS = 130, HEAD = 133;

const test = (name, body) => nodeTest(name, { timeout: HANG_MS }, body);
const key = Key.generate();
let network;
before(async () => (network = await Localnet.start(9)));
after(() => network.remove());

async function connect(t, prepare = () => {}) {
  const { proxies, file } = await network.proxied(t);
  prepare(proxies);
  const client = await Client.connect(Genesis.parse(file));
  t.after(() => client.close());
  await eventually("all are connected", () => client.status().every(({ connected }) => connected));
  return { client, proxies, submit: async () => client.submit(await client.sign(key, "buy")) };
}

const asked = (proxies) => proxies.filter(({ received }) => received.some((frame) => frame[0] === WATCH || frame[1] & 1));

test("an idle client sends nothing, hears nothing and keeps its connections", async (t) => {
  const { proxies } = await connect(t);
  await sleep(500);
  let heard = 0;
  for (const proxy of proxies) [proxy.probes, proxy.toClient] = [0, (frame) => (heard++, [frame])];
  await sleep(4000); // longer than a probe has
  assert.deepEqual([heard, proxies.filter(({ received, probes }) => received.length + probes > 0)], [0, []]);
});

test("frames of unknown kinds are skipped", async (t) => {
  const { client, submit } = await connect(t, (proxies) => proxies.forEach((proxy) => (proxy.toClient = (frame) => [frame, Buffer.of(200, 1, 2)])));
  await submit();
  assert.ok(client.status().every(({ problem }) => problem === undefined));
});

test("trap: an overdue client asks f+1 operators", async (t) => {
  const { proxies, submit } = await connect(t), liars = new Set();
  // The two that are asked withhold, and their Heads never show the receipt to be due.
  for (const proxy of proxies) {
    proxy.toNode = (frame) => (frame[0] === SUBMIT && frame[1] & 1 && liars.size < 2 && liars.add(proxy), [frame]);
    proxy.toClient = (frame) => (!liars.has(proxy) ? [frame] : frame[0] === RECEIPTS ? [] : [frame[0] === HEAD ? Buffer.from(frame).fill(0, 17, 25) : frame]);
  }
  await submit();
  assert.ok(liars.size === 2 && asked(proxies).length >= 3);
});

for (const [when, writes] of [["after many writes", 16], ["after a sleep", 1]]) {
  test(`trap: a connection that is only written to notices unacknowledged writes ${when}`, async (t) => {
    const { client, proxies, submit } = await connect(t);
    await submit();
    const proxy = proxies.find((other) => !asked(proxies).includes(other)), [socket] = proxy.sockets.clients;
    proxy.toClient = (frame, connection) => (connection.socket === socket ? [] : [frame]);
    await sleep(400);
    if (writes === 1) {
      const now = Date.now;
      Date.now = () => now() + 31_000;
      t.after(() => (Date.now = now));
    }
    // The wall clock has moved alone, so the transaction may be refused.
    for (let write = 0; write < writes; write++) await submit().catch(({ code }) => assert.equal(code, "expiry_too_far"));
    await eventually("it hangs up", () => !proxy.sockets.clients.has(socket)); // status() would probe
    assert.match(client.status()[proxies.indexOf(proxy)].problem, /owes an answer/);
  });
}

test("trap: a stale \"not ready\" does not silence an operator for ever", async (t) => {
  const { proxies, submit } = await connect(t, (all) => {
    for (const proxy of all) proxy.toClient = (frame) => [frame[0] === HEAD ? Uint8Array.from(frame).with(-1, 0) : frame];
  });
  await sleep(100);
  for (const proxy of proxies) proxy.toClient = (frame) => [frame];
  await sleep(1000);
  await submit();
});
