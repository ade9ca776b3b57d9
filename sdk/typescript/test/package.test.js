// The packed package, installed outside the checkout, used from TypeScript in Node and from a bundle in Chromium.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { openPage } from "./support/browser.js";
import { HANG_MS, Localnet, packageDir, run } from "./support/network.js";
import { vectors } from "./support/vectors.js";

let network, cwd;
before(async () => {
  network = await Localnet.start();
  cwd = network.dir;
  // `npm test` has built it, and building again would rewrite files that other tests are reading.
  const { stdout } = await run("npm", ["pack", "--silent", "--ignore-scripts", "--pack-destination", cwd], { cwd: packageDir });
  await writeFile(join(cwd, "package.json"), '{"type": "module"}');
  await run("npm", ["install", "--prefer-offline", `./${stdout.trim()}`], { cwd });
  await writeFile(join(cwd, "app.js"), 'export * from "@tidewater/client";');
});
after(() => network.remove());

test("the lock file names no registry", async () => {
  assert.doesNotMatch(await readFile(join(packageDir, "package-lock.json"), "utf8"), /"resolved":/);
});

test("the manual's example compiles strictly, runs in Node and exits", { timeout: HANG_MS }, async () => {
  const manual = await readFile(join(packageDir, "../../docs/clients.md"), "utf8");
  await writeFile(join(cwd, "example.ts"), /```ts\n(.*?)```/s.exec(manual)[1].replace("localnet/", "net/"));
  const tools = join(packageDir, "node_modules");
  await run(join(tools, ".bin/tsc"), ["--strict", "--module", "nodenext", "--types", "node", "--typeRoots", join(tools, "@types"), "example.ts"], { cwd });
  const { stdout, stderr } = await run(process.execPath, ["example.js"], { cwd, timeout: HANG_MS });
  assert.equal(stdout + stderr, "ordered at 0\n0 buy 10 at 99\n");
});

for (const webCrypto of [true, false]) {
  test(`in Chromium, ${webCrypto ? "with" : "without"} Web Crypto`, { timeout: HANG_MS }, async (t) => {
    const { page, errors, close } = await openPage(join(cwd, "app.js"));
    t.after(close);
    // A page that is not served over HTTPS has none.
    if (!webCrypto) await page.evaluate("delete Crypto.prototype.subtle");

    await t.test("the vectors", async () => {
      assert.deepEqual(await page.evaluate(judgeVectors, vectors), {
        network: vectors.network,
        signed: vectors.transactions.map(({ transaction, id, ref }) => [transaction, id, ref]),
        invalid: vectors.invalid_transactions.map(({ code }) => code),
        signatures: vectors.signatures.map(({ valid }) => (valid ? "valid" : "bad_signature")),
        receipts: [...vectors.receipts.map(() => "valid"), ...vectors.invalid_receipts.map(() => "bad_proof")],
      });
    });

    await t.test("submitting, looking up and following, with one operator out of reach", async (t) => {
      const { proxies, file } = await network.proxied(t);
      proxies[0].down = true;
      const operators = network.file.operators.with(0, file.operators[0]);
      const { ids, receipts, found, feed } = await page.evaluate(trade, { ...file, operators });
      assert.deepEqual(receipts.map(({ entry }) => entry.id), ids);
      assert.equal(found, "order 7");
      assert.deepEqual(feed.toSorted(), ids.toSorted());
      await writeFile(join(cwd, "receipt.json"), JSON.stringify(receipts[7]));
      await network.command("verify", "receipt.json");
    });

    await t.test("a stream, its bundles in the feed, the settled time and a proof of never", async () => {
      const { positions, feed, found, proof } = await page.evaluate(tradeOnAStream, network.file);
      assert.deepEqual(positions, positions.toSorted((a, b) => a - b));
      assert.deepEqual(feed, [...Array.from({ length: 100 }, (_, index) => `order ${index}`), "cancel"]);
      assert.equal(found, "order 7");
      await writeFile(join(cwd, "never.json"), JSON.stringify(proof));
      await network.command("verify", "--never", "never.json");
    });
    assert.deepEqual(errors, []);
  });
}

// These run in the page.

async function judgeVectors(vectors) {
  const { Genesis, Key, Transaction, verifyReceipt } = globalThis.app, genesis = Genesis.parse(vectors.genesis);
  const bytes = (hex) => Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
  const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const verdicts = (items, check) => Promise.all(items.map((item) => check(item).then(() => "valid", (error) => error.code)));
  const check = async ({ transaction }) => Transaction.parse(genesis, bytes(transaction)).verify();
  const signed = await Promise.all(vectors.transactions.map(({ seed, payload, nonce, expiry_ms }) =>
    Transaction.sign(genesis, Key.fromSeed(bytes(seed)), { payload: bytes(payload), nonce: BigInt(nonce), expiry: expiry_ms })));
  return {
    network: genesis.network,
    signed: signed.map((transaction) => [hex(transaction.bytes), transaction.id, transaction.ref]),
    invalid: await verdicts(vectors.invalid_transactions, check),
    signatures: await verdicts(vectors.signatures, check),
    receipts: await verdicts([...vectors.receipts, ...vectors.invalid_receipts.map(({ receipt }) => receipt)], (receipt) => verifyReceipt(genesis, receipt)),
  };
}

async function trade(file) {
  const { Client, Genesis, Key } = globalThis.app;
  const client = await Client.connect(Genesis.parse(file), { unordered: true }), key = Key.generate();
  const transactions = await Promise.all(Array.from({ length: 100 }, (_, index) => client.sign(key, `order ${index}`)));
  const receipts = await Promise.all(transactions.map((transaction) => client.submit(transaction)));
  const found = await client.transaction(transactions[7].id), feed = [];
  for await (const { entries } of client.follow(Math.min(...receipts.map(({ entry }) => entry.position)))) {
    if (feed.push(...entries.map(({ id }) => id)) >= transactions.length) break;
  }
  client.close();
  return { ids: transactions.map(({ id }) => id), receipts, found: new TextDecoder().decode(found.transaction.payload), feed };
}

async function tradeOnAStream(file) {
  const { Client, Delay, Genesis, Key } = globalThis.app, text = ({ transaction }) => new TextDecoder().decode(transaction.payload);
  const client = await Client.connect(Genesis.parse(file)), stream = client.stream({ lifetimeMs: 25_000 }), signer = Key.generate();
  const never = client.outcome((await client.sign(signer, "unsent", { lifetimeMs: 1 })).id).catch((error) => error);
  const tickets = Array.from({ length: 100 }, (_, index) => stream.send({ signer, payload: `order ${index}` }));
  tickets.push(stream.send({ signer, payload: "cancel" }, { after: tickets[99] }));
  const entries = (await Promise.all(tickets.map((ticket) => ticket.wait()))).map(([{ entry }]) => entry), delay = new Delay(50), feed = [];
  for await (const page of client.follow(entries[0].position, { settled: true })) {
    for (const entry of page.entries) delay.add(entry, text(entry));
    if (feed.push(...delay.due(page.settled)) >= entries.length) break;
  }
  const found = text(await client.transaction(entries[7].id)), { proof } = await never;
  client.close();
  return { positions: entries.map(({ position }) => position), feed, found, proof };
}
