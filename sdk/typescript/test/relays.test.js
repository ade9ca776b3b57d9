// What one of two relays cannot do with its Heads.
import assert from "node:assert/strict";
import { after, before, test as nodeTest } from "node:test";
import { Client, Genesis, Key } from "../dist/index.js";
import { eventually, HANG_MS, Localnet } from "./support/network.js";

const HEAD = 133, FOLLOW = 3, SIZE = 9, TIME = 17, CLOCK = 25, PAGES = [131, 139];
const test = (name, body) => nodeTest(name, { timeout: HANG_MS }, body);
let network;
before(async () => (network = await Localnet.start()));
after(() => network.remove());

/** Adds to some fields of a Head. */
function changed(frame, fields, change) {
  const copy = Buffer.from(frame);
  if (frame[0] === HEAD) for (const at of fields) copy.writeBigUInt64BE(change(copy.readBigUInt64BE(at)), at);
  return copy;
}

async function connect(t, lie) {
  const relays = (await network.proxied(t)).proxies.slice(0, 2);
  lie(relays);
  const client = await Client.connect(Genesis.parse(network.file), { relays: relays.map(({ url }) => url) });
  t.after(() => client.close());
  await eventually("both have spoken", () => client.status().every(({ connected }) => connected));
  return { client, relays };
}

const order = (client) => client.stream().submit({ signer: Key.generate(), payload: "an order" });
const followed = ({ received }) => received.filter(([kind]) => kind === FOLLOW).length;

test("one relay's clock stops no stream", async (t) => {
  const { client } = await connect(t, ([liar]) => (liar.toClient = (frame) => [changed(frame, [TIME, CLOCK], (stamp) => stamp + 200_000_000n)]));
  assert.ok(await order(client));
});

test("a reader stays with its relay when another only claims a longer feed", async (t) => {
  const { client, relays } = await connect(t, () => undefined), feed = client.follow(0);
  await order(client);
  await feed.next();
  const [liar, honest] = relays.toSorted((a, b) => followed(a) - followed(b));
  let asked = 0;
  liar.toClient = (frame) => [changed(frame, [SIZE], (size) => size + 1_000_000n)];
  honest.answer = (...answer) => (asked++, answer);
  (async () => { for await (const page of feed) assert.ok(page); })().catch(() => undefined);
  await eventually("it has judged the relay a few times", () => asked > 2 || followed(liar) > 0);
  assert.equal(followed(liar), 0);
});

test("a reader leaves a relay that hides the feed's growth", async (t) => {
  const { client, relays } = await connect(t, () => undefined), { entry } = await order(client);
  let liar;
  for (const relay of relays) {
    relay.toNode = (frame) => ((liar ??= frame[0] === FOLLOW ? relay : undefined), [frame]);
    relay.toClient = (frame) => (relay !== liar ? [frame] : PAGES.includes(frame[0]) ? [] : [changed(frame, [SIZE], () => 0n)]);
  }
  assert.equal((await client.follow(entry.position).next()).value.entries[0].id, entry.id);
});
