// Reading bundles and the settled time from real operators.
import assert from "node:assert/strict";
import { after, before, test as nodeTest } from "node:test";
import { Client, Delay, Genesis, Key, settledBefore, Transaction } from "../dist/index.js";
import { eventually, HANG_MS, Localnet } from "./support/network.js";

const BUNDLE_PAGE = 139, CAUGHT_UP = 141;
const test = (name, body) => nodeTest(name, { timeout: HANG_MS }, body);
const text = ({ transaction }) => new TextDecoder().decode(transaction.payload);
let network, call;
before(async () => {
  network = await Localnet.start();
  const client = await Client.connect(Genesis.parse(network.file));
  try {
    call = (await client.stream().submit({ signer: Key.generate(), nonce: 7, payload: "from me" })).entry;
  } finally {
    client.close();
  }
  assert.equal(call.ref, call.id, "it is a bundle");
});
after(() => network.remove());

async function connect(t) {
  const { proxies, file } = await network.proxied(t), client = await Client.connect(Genesis.parse(file));
  t.after(() => client.close());
  return { client, proxies };
}

/** Has the first `count` proxies that carry a frame of some kind change all such frames. */
function lie(proxies, count, kind, change) {
  const liars = new Set();
  for (const proxy of proxies) {
    proxy.toClient = (frame) => {
      if (frame[0] === kind && liars.size < count) liars.add(proxy);
      return frame[0] === kind && liars.has(proxy) ? change(frame) : [frame];
    };
  }
  return liars;
}

/** The first bundle's one signature follows its payload. */
function forge(frame) {
  const at = frame.indexOf("from me") + "from me".length;
  return [Uint8Array.from(frame).with(at, frame[at] ^ 1)];
}

test("the feed and lookups give a bundle's call as they give a transaction", async (t) => {
  const { client } = await connect(t), key = Key.generate(), feed = [];
  const { entry } = await client.submit(await client.sign(key, "format 1", { nonce: 8 }));
  for await (const page of client.follow()) if (feed.push(...page.entries) > entry.position) break;
  assert.deepEqual(feed.map((each) => [each.id, each.transaction.nonce, text(each), each.transaction instanceof Transaction]),
    [[call.id, 7n, "from me", false], [entry.id, 8n, "format 1", true]]);
  const found = await client.transaction(call.id);
  assert.deepEqual([found.transaction, found.receipt.entry], [feed[0].transaction, call]);
  assert.deepEqual((await client.receipt(call.id)).entry, call);
});

test("a lookup passes over a call that is not the one ordered", async (t) => {
  const { client, proxies } = await connect(t);
  await eventually("all have it", () => client.status().every(({ size }) => size > call.position));
  for (const proxy of proxies.slice(1)) proxy.answer = (status, answer) => [status, { ...answer, call: answer.call.replace("66726f6d", "66726f67") }];
  assert.equal(text(await client.transaction(call.id)), "from me");
});

test("trap: a badly signed copy of a bundle costs its node the reader, and ends the feed only if all give one", async (t) => {
  const { client, proxies } = await connect(t), first = async (options) => text((await client.follow(0, options).next()).value.entries[0]);
  const liars = lie(proxies, 1, BUNDLE_PAGE, forge);
  assert.equal(await first(), "from me");
  assert.deepEqual(client.status().filter(({ avoided }) => avoided).map(({ url }) => url), [...liars].map(({ url }) => url));
  lie(proxies, 5, BUNDLE_PAGE, forge);
  await assert.rejects(first(), { code: "bad_signature", final: false });
  assert.equal(await first({ skipSignatures: true }), "from me");
});

for (const liars of [0, 1]) {
  test(`a delayed call comes due on an idle network${liars ? ", though a node holds the settled time back" : ""}`, async (t) => {
    const { client, proxies } = await connect(t), delay = new Delay(200), withholders = lie(proxies, liars, CAUGHT_UP, () => []);
    const pages = client.follow(0, { settled: true }), { entry } = await client.submit(await client.sign(Key.generate(), "taker"));
    let settled = 0;
    for await (const page of pages) {
      for (const each of page.entries) {
        assert.ok(settledBefore(each) >= settled);
        if (each.id === entry.id) delay.add(each, text(each));
      }
      settled = Math.max(settled, page.settled);
      const due = [...delay.due(page.settled)];
      if (due.length === 0) continue;
      assert.deepEqual([due, page.entries, page.next], [["taker"], [], entry.position + 1]);
      break;
    }
    assert.ok(settled >= Number(entry.time) / 10_000 + 200);
    assert.equal(withholders.size, liars);
  });
}
