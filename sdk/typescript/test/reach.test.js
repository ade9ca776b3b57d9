// A caller is told when its transaction went to too few operators for a fair position, and only then.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, Genesis, Key, verifyReceipt } from "../dist/index.js";
import { Link } from "../dist/nodes.js";
import { Marks, noteReach } from "../dist/reach.js";
import { eventually, HANG_MS, Localnet, refusal } from "./support/network.js";

const SUBMIT = 1, BUSY = 8;
const key = Key.generate();
let network;
before(async () => (network = await Localnet.start()));
after(() => network.remove());

async function connect(t, { down = 0, relays = 0 }) {
  const { proxies, file } = await network.proxied(t);
  for (const proxy of proxies.slice(proxies.length - down)) proxy.down = true;
  const client = await Client.connect(Genesis.parse(file), { relays: proxies.slice(0, relays).map(({ url }) => url) });
  t.after(() => client.close());
  return { client, proxies };
}

for (const [name, options, told] of [
  ["a new client that reaches all", {}, undefined],
  ["a client that misses f operators", { down: 1 }, undefined],
  ["a client that chose a relay", { down: 4, relays: 1 }, undefined],
  ["a client that misses f+1 operators", { down: 2 }, true],
]) {
  test(`${name} is ${told ? "" : "not "}told that it reached too few`, { timeout: HANG_MS }, async (t) => {
    const { client } = await connect(t, options), transaction = await client.sign(key, name);
    const receipt = await client.submit(transaction);
    assert.equal(receipt.reachedTooFew, told);
    await verifyReceipt(client.genesis, JSON.stringify(receipt), transaction.id);
  });
}

test("operators that refuse a transaction are not reached, though the rest seem to have taken it", { timeout: HANG_MS }, async (t) => {
  const { client, proxies } = await connect(t, {}), transaction = await client.sign(key, "refused by two", { lifetimeMs: 25_000 });
  for (const [index, proxy] of proxies.entries()) {
    proxy.toNode = (frame, { reply }) => {
      if (frame[0] !== SUBMIT) return [frame];
      if (index >= 3) reply(refusal(transaction.id, BUSY));
      return [];
    };
  }
  const receipt = client.submit(transaction);
  await eventually("all were sent it twice", () => proxies.every(({ received }) => received.filter(([kind]) => kind === SUBMIT).length > 1));
  await Promise.all(proxies.slice(3).map((proxy) => proxy.tell(refusal(transaction.id, BUSY))));
  await network.command("submit", "--signed", Buffer.from(transaction.bytes).toString("hex"));
  assert.equal((await receipt).reachedTooFew, true);
});

test("operators that hold a transaction back are not reached", { timeout: HANG_MS }, async (t) => {
  const { client, proxies } = await connect(t, {});
  for (const holders of [1, 2]) {
    const transaction = await client.sign(key, `held by ${holders}`, { lifetimeMs: 25_000 });
    for (const proxy of proxies) proxy.toNode = (frame) => (frame[0] === SUBMIT ? [] : [frame]);
    const receipt = client.submit(transaction), bytes = Buffer.from(transaction.bytes);
    await eventually("all were sent it", () => proxies.every(({ received }) => received.some((frame) => Buffer.from(frame).includes(bytes))));
    await Promise.all(proxies.slice(-holders).map((proxy) => proxy.tell(Buffer.from(`8f00000001${transaction.id}`, "hex"))));
    await network.command("submit", "--signed", bytes.toString("hex"));
    assert.equal((await receipt).reachedTooFew, holders > 1 || undefined);
  }
});

test("lines that have just died silently are not reached", { timeout: HANG_MS }, async (t) => {
  for (const dead of [1, 2]) {
    const { client, proxies } = await connect(t, {});
    for (const proxy of proxies.slice(-dead)) proxy.toNode = proxy.toClient = () => [];
    const receipt = await client.submit(await client.sign(key, `${dead} are dead`, { lifetimeMs: 25_000 }));
    assert.equal(receipt.reachedTooFew, dead > 1 || undefined);
  }
});

test("operators that confirmed a copy stay reached through an outage", () => {
  const told = (headAt) => {
    const links = Array.from({ length: 5 }, () => Object.assign(new Link({ connectMs: 1 }), { headAt }));
    const pending = { flight: { attemptAt: 1000, carriers: new Set(links) } }, marks = [];
    for (const link of links) noteReach(link, pending);
    pending.refusers = new Set(links);
    new Marks({ relayed: false, links, faulty: 1 }).add(pending, undefined, (tooFew) => marks.push(tooFew));
    return marks;
  };
  assert.deepEqual([told(999), told(1001)], [[true], [false]]);
});
