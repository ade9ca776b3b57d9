// A caller is told when its transaction went to too few operators for a fair position, and only then.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, Genesis, Key, verifyReceipt } from "../dist/index.js";
import { eventually, HANG_MS, Localnet } from "./support/network.js";

const SUBMIT = 1, REFUSALS = 132, BUSY = 8;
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

test("operators that refuse a transaction are not reached", { timeout: HANG_MS }, async (t) => {
  const { client, proxies } = await connect(t, {}), transaction = await client.sign(key, "refused by two");
  const refusal = Buffer.concat([Buffer.of(REFUSALS, 0, 0, 0, 1), Buffer.from(transaction.id, "hex"), Buffer.of(BUSY)]);
  const heard = new Set();
  for (const [index, proxy] of proxies.entries()) {
    proxy.toNode = (frame, { reply, socket }) => {
      if (frame[0] !== SUBMIT) return [frame];
      if (index < 3) return [];
      reply(refusal);
      socket.once("pong", () => heard.add(index)).ping();
      return [];
    };
  }
  const receipt = client.submit(transaction);
  await eventually("the client has both refusals", () => heard.size === 2);
  await network.command("submit", "--signed", Buffer.from(transaction.bytes).toString("hex"));
  assert.equal((await receipt).reachedTooFew, true);
});
