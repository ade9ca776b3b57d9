// What only a follower serves.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, Genesis, Key } from "../dist/index.js";
import { HANG_MS, Localnet, Proxy } from "./support/network.js";

const key = Key.generate(), other = Key.generate(), MARKUP = '<img src=x onerror="document.title=1">\u202e';
let network, genesis, trader, stream, receipts;
before(async () => {
  network = await Localnet.start();
  genesis = Genesis.parse(network.file);
  trader = await Client.connect(genesis);
  stream = trader.stream({ lifetimeMs: 25_000 });
  receipts = await stream.send([{ signer: other, payload: "a" }, { signer: key, payload: MARKUP }]).wait();
  receipts.push(await trader.submit(await trader.sign(key, "format 1", { lifetimeMs: 25_000 })));
});
after(async () => {
  trader.close();
  await network.remove();
});

test("the feed filtered by account", { timeout: HANG_MS }, async (t) => {
  const follower = await network.follower(t, "--from", "1"), liar = await Proxy.start(follower), operator = network.file.operators[0].client_url;
  t.after(() => liar.stop());
  const read = async (relays, from, count) => {
    const client = await Client.connect(genesis, { relays }), entries = [];
    t.after(() => client.close());
    for await (const { calls } of client.followAccount(key.publicKey, from)) {
      if (entries.push(...calls.map(({ receipt }) => receipt.entry)) >= count) return entries;
    }
  };

  liar.answer = (status, page) => [status, { ...page, next: 0 }];
  const reading = read([operator, liar.url, follower], 1, 3), live = await stream.submit({ signer: key, payload: "live" });
  assert.deepEqual(await reading, [receipts[1].entry, receipts[2].entry, live.entry]);
  await assert.rejects(read([follower], 0, 1), { code: "pruned" });
  await assert.rejects(read([operator], 0, 1), /only followers/);
  assert.throws(() => trader.followAccount(key.publicKey), /only followers/);

  const { entry } = await stream.submit({ signer: other, payload: "b" });
  await stream.submit({ signer: key, payload: "last" });
  await read([follower], entry.position, 1);
  const [one, two, stranger] = await Promise.all([1, 2, entry.position].map(async (at) => (await fetch(`${follower}/v1/positions/${at}`)).json()));
  for (const calls of [[two, one], [one, one], [stranger], [{ ...two, receipt: one.receipt }]]) {
    liar.answer = () => [200, { calls, next: 99 }];
    await assert.rejects(read([liar.url], 1, 1), { code: "bad_proof" });
  }

  const idle = await Client.connect(genesis, { relays: [follower] }), waiting = idle.followAccount(key.publicKey, 99).next();
  idle.close();
  await assert.rejects(waiting, { code: "closed" });
});
