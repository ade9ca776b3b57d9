// Runs in Node and in a page alike. Each result is microseconds of wall time for one item.
import { Client, Genesis, Key, Transaction, verifyReceipt } from "../dist/index.js";

export async function measure(file) {
  const results = {}, genesis = Genesis.parse(file), client = await Client.connect(genesis, { unordered: true });
  const time = async (name, count, work) => {
    const began = performance.now(), value = await work();
    results[name] = Math.round((10_000 * (performance.now() - began)) / count) / 10;
    return value;
  };
  const oneByOne = async (items, work) => {
    for (const item of items) await work(item);
  };
  const many = (count, work) => Promise.all(Array.from({ length: count }, (_, index) => work(index)));
  const follow = (name, receipts) => time(name, receipts.length, async () => {
    const from = receipts.reduce((least, { entry }) => Math.min(least, entry.position), Infinity);
    for await (const page of client.follow(from)) if (page.next >= from + receipts.length) break;
  });
  const key = Key.generate(), receipts = [];
  await many(500, () => client.sign(key, "warm"));
  await time("sign 100 B, one at a time", 500, () => oneByOne(Array(500), () => client.sign(key, new Uint8Array(100))));
  await time("submit one, to its receipt", 50, () => oneByOne(Array(50), async () => receipts.push(await client.submit(await client.sign(key, "one")))));
  const stream = client.stream();
  await time("stream one, to its receipt", 50, () => oneByOne(Array(50), () => stream.submit({ signer: key, payload: "one" })));
  const stranger = Genesis.parse(file);
  await time("verify a receipt alone", 50, () => oneByOne(receipts, (receipt) => verifyReceipt(stranger, receipt)));

  // Each burst is within what one account may send in a second.
  for (const [size, count] of [[100, 15_000], [4096, 1000]]) {
    const account = Key.generate();
    const signed = await time(`sign ${size} B, ${count} at once`, count, () => many(count, () => client.sign(account, new Uint8Array(size), { lifetimeMs: 29_000 })));
    await time(`check a stranger's ${size} B`, 1000, () => many(1000, (index) => Transaction.parse(genesis, signed[index].bytes).verify()));
    const done = await time(`submit ${size} B, ${count} at once`, count, () => many(count, (index) => client.submit(signed[index])));
    await follow(`follow ${size} B`, done);
    const bulk = client.stream({ lifetimeMs: 29_000 }), call = { signer: Key.generate(), payload: new Uint8Array(size) };
    await follow(`follow ${size} B in bundles`, await time(`stream ${size} B, ${count} at once`, count, () => many(count, () => bulk.submit(call))));
  }
  client.close();
  return results;
}
