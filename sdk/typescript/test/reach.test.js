// A caller is told when its transaction went to too few operators for a fair position, and only then.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, Genesis, Key, verifyReceipt } from "../dist/index.js";
import { Marks, Reach } from "../dist/reach.js";
import { eventually, HANG_MS, Localnet, refusal } from "./support/network.js";

const SUBMIT = 1, SUBMIT_BUNDLE = 5, ADVICE = 135, TALLY = 144, BUSY = 8;
const key = Key.generate();
let network;
before(async () => (network = await Localnet.start()));
after(() => network.remove());

async function connect(t, { down = 0, relays = 0, old = 0 }) {
  const { proxies, file } = await network.proxied(t);
  for (const proxy of proxies.slice(proxies.length - down)) proxy.down = true;
  for (const proxy of proxies.slice(proxies.length - old)) proxy.toClient = (frame) => (frame[0] === TALLY ? [] : [frame]);
  const client = await Client.connect(Genesis.parse(file), { relays: proxies.slice(0, relays).map(({ url }) => url) });
  t.after(() => client.close());
  return { client, proxies };
}

for (const [name, options, told] of [
  ["a new client that reaches all", {}, undefined],
  ["a client that misses f operators", { down: 1 }, undefined],
  ["a client that chose a relay", { down: 4, relays: 1 }, undefined],
  ["a client of f operators that send no tallies", { old: 1 }, undefined],
  ["a client of f+1 operators that send no tallies", { old: 2 }, true],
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

test("lines that have just died silently are not reached", { timeout: HANG_MS }, async (t) => {
  for (const dead of [1, 2]) {
    const { client, proxies } = await connect(t, {});
    for (const proxy of proxies.slice(-dead)) proxy.toNode = proxy.toClient = () => [];
    const receipt = await client.submit(await client.sign(key, `${dead} are dead`, { lifetimeMs: 25_000 }));
    assert.equal(receipt.reachedTooFew, dead > 1 || undefined);
  }
});

for (const strained of [false, true]) {
  test(`a heartbeat${strained ? " with advice" : ""} confirms no unread call`, { timeout: HANG_MS }, async (t) => {
    for (const deaf of [1, 2]) {
      const { client, proxies } = await connect(t, {}), life = { lifetimeMs: 25_000 };
      await eventually("all are ready", () => client.status().every(({ ready }) => ready));
      for (const proxy of proxies.slice(-deaf)) {
        proxy.toNode = (frame) => (frame[0] === SUBMIT || frame[0] === SUBMIT_BUNDLE ? [] : [frame]);
        if (strained) await proxy.tell(Buffer.of(ADVICE, 0x4b, 0, 0, 0));
      }
      const receipts = [await client.submit(await client.sign(key, "unread", life)), await client.stream(life).submit({ signer: key, payload: "unread" })];
      assert.deepEqual(receipts.map(({ reachedTooFew }) => reachedTooFew), Array(2).fill(deaf > 1 || undefined));
    }
  });
}

test("operators that read a call too late are not reached", { timeout: HANG_MS }, async (t) => {
  const { client, proxies } = await connect(t, {}), transaction = await client.sign(key, "late", { lifetimeMs: 25_000 });
  const late = Buffer.from(`9100000001${transaction.id}`, "hex");
  for (const proxy of proxies.slice(3)) proxy.toNode = (frame, { reply }) => (frame[0] === SUBMIT && reply(late), [frame]);
  assert.equal((await client.submit(transaction)).reachedTooFew, true);
});

test("a repeat that awaits its mark holds no other receipt", () => {
  const links = Array.from({ length: 5 }, () => ({ connection: { tally: { offered: true, counted: 1 } }, confirmMs: 300, askForTally() {} }));
  const marks = new Marks({ links, faulty: 1 }), told = [];
  for (const [id, number] of [["repeat", 2], ["fresh", 1]]) {
    const reach = new Reach();
    for (const link of links) reach.add({ link, tally: link.connection.tally, number });
    marks.add(id, reach, id === "repeat", (tooFew) => told.push([id, tooFew]));
  }
  const atOnce = [...told];
  for (const link of links) link.connection.tally.counted = 2;
  marks.settle();
  assert.deepEqual(atOnce, [["fresh", false]]);
  assert.deepEqual(told, [["fresh", false], ["repeat", false]]);
});
