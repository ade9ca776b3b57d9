// The client against real operators. These tests assert what happens, never how fast.
import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test as nodeTest } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Genesis, Key, Transaction, verifyReceipt } from "../dist/index.js";
import { eventually, failsToConnect, HANG_MS, Localnet } from "./support/network.js";

const SUBMIT = 1, WATCH = 2, FOLLOW = 3, HELLO = 128, CERTIFICATE = 129, RECEIPTS = 130, PAGE = 131, REFUSALS = 132, HEAD = 133, ERROR = 134, ALLOWANCE = 146;
const BAD_SIGNATURE = 5, EXPIRED = 6, BUSY = 8, PRUNED = 12;

const test = (name, body) => nodeTest(name, { timeout: HANG_MS }, body);
const key = Key.fromSeed(new Uint8Array(32).fill(7));
let network;
before(async () => (network = await Localnet.start()));
after(() => network.remove());

/** A test that may overload the operators. They may go on refusing for 3 s, so the next test gets new ones. */
const bulkTest = (name, body) => test(name, (t) => body(t).finally(async () => {
  await network.remove();
  network = await Localnet.start();
}));

async function connect(t, file = network.file, options = {}) {
  const client = await Client.connect(Genesis.parse(file), { endOnRefusal: true, unordered: true, ...options }); // lines.test.js and sequel.test.js have the defaults
  t.after(() => client.close());
  return client;
}

async function connectByProxy(t, options) {
  const { proxies, file } = await network.proxied(t);
  return { proxies, client: await connect(t, file, options) };
}

const sign = (client, count, payload = "buy", signer = key) => Promise.all(Array.from({ length: count }, () => client.sign(signer, payload, { lifetimeMs: 25_000 })));
const submitAll = (client, transactions) => Promise.all(transactions.map((transaction) => client.submit(transaction)));
const submitOne = async (client) => (await submitAll(client, await sign(client, 1)))[0];
const flipped = (frame, at) => Uint8Array.from(frame).with(at, frame.at(at) ^ 1);
const refusal = (id, code) => Buffer.concat([Buffer.of(REFUSALS, 0, 0, 0, 1), Buffer.from(id, "hex"), Buffer.of(code)]);
const sentOf = (proxy, kind) => proxy.received.filter((frame) => frame[0] === kind);

/** Submits more than starved operators can take. They rightly shed it, so the same bytes go again until they expire. */
const submitBulk = (client, transactions) => Promise.all(transactions.map(async (transaction) => {
  for (;;) {
    try {
      return await client.submit(transaction);
    } catch (error) {
      if (error.code !== "busy" && error.code !== "behind") throw error;
      await sleep(500);
    }
  }
}));

/** Reads the feed's entries from `from` to `to`, and demands that they are consecutive. */
async function readFeed(client, from, to, onPage) {
  const entries = [];
  for await (const page of client.follow(from)) {
    for (const entry of page.entries) assert.equal(entry.position, from + entries.push(entry) - 1);
    if (page.next >= to) break;
    await onPage?.(page);
  }
  return entries.slice(0, to - from);
}

/** Orders enough to fill a dozen pages, and returns the entries by position. */
async function fillPages(client) {
  const receipts = await submitBulk(client, await sign(client, 750, new Uint8Array(4096), Key.generate()));
  const entries = receipts.map(({ entry }) => entry).sort((a, b) => a.position - b.position);
  await eventually("all have them", () => client.status().every(({ size }) => size > entries.at(-1).position));
  return entries;
}

async function readAgain(client, entries, onPage) {
  const feed = await readFeed(client, entries[0].position, entries.at(-1).position + 1, onPage);
  assert.deepEqual(feed.map(({ position, batch, time, id, ref }) => ({ position, batch, time, id, ref })), entries);
}

/** Makes the first proxy to carry a page to the client change each page. */
function corruptPages(proxies, change) {
  const liars = new Set();
  for (const proxy of proxies) {
    proxy.toClient = (frame, connection) => {
      if (frame[0] === PAGE && liars.size === 0) liars.add(proxy);
      return frame[0] === PAGE && liars.has(proxy) ? change(frame, connection) : [frame];
    };
  }
  return liars;
}

/** Makes each proxy give its allowance in place of the operator, and waits until the client has heard. */
async function advise(client, proxies, rates) {
  for (const [index, rate] of rates.entries()) {
    const advice = Buffer.of(ALLOWANCE, 0, 0, 0, 0);
    advice.writeFloatBE(rate, 1);
    proxies[index].toClient = (frame) => (frame[0] === ALLOWANCE ? [] : frame[0] === HEAD ? [frame, advice] : [frame]);
  }
  await hear(client, rates);
}

const hear = (client, rates) => eventually("the allowance is heard", () => rates.every((rate, index) => client.status()[index].allowance === (Math.fround(rate) || Infinity)));

/** Submits one frame's worth while the client hears `rates`, and returns those that were not held back. They must be ordered. */
async function passed(client, rates, transactions) {
  await hear(client, rates);
  const receipts = await Promise.all(transactions.map((transaction) => client.submit(transaction).catch(({ code, retry, final, notSent }) => {
    assert.deepEqual([code, retry, final, notSent], ["busy", true, false, true]);
  })));
  return transactions.filter((_, index) => receipts[index]);
}

/** A hundred transactions of an account that has sent nothing yet. */
function hundred(client) {
  const account = Key.generate();
  return Promise.all(Array.from({ length: 100 }, () => client.sign(account, "quote", { lifetimeMs: 25_000 })));
}

test("a receipt verifies in Go, and Go's keys, transactions and receipts work here", async (t) => {
  const client = await connect(t);
  await network.command("keygen", "account.key");
  const shared = Key.fromPem(await readFile(join(network.dir, "account.key"), "utf8"));
  const transaction = await client.sign(shared, "buy 10 at 99");
  await writeFile(join(network.dir, "receipt.json"), JSON.stringify(await client.submit(transaction)));
  await network.command("verify", "receipt.json", "--transaction", Buffer.from(transaction.bytes).toString("hex"));

  const hex = (await network.command("submit", "--key", "account.key", "--sign-only", "sell")).trim();
  const fromGo = await verifyReceipt(client.genesis, await network.command("submit", "--signed", hex));
  assert.deepEqual((await client.submit(Buffer.from(hex, "hex"))).entry, fromGo.entry);
  assert.deepEqual(Transaction.parse(client.genesis, Buffer.from(hex, "hex")).account, shared.publicKey);
});

bulkTest("every operator gets the same frames, split at both limits", async (t) => {
  const { client, proxies } = await connectByProxy(t);
  const transactions = [...await sign(client, 4100), ...await sign(client, 300, new Uint8Array(4096))];
  await advise(client, proxies, Array(5).fill(0));
  const receipts = await submitBulk(client, transactions);
  assert.deepEqual(receipts.map(({ entry }) => entry.id), transactions.map(({ id }) => id));
  for (const index of [0, 2000, 4099, 4399]) await verifyReceipt(client.genesis, receipts[index]);

  await eventually("all have the frames", () => proxies.every((proxy) => sentOf(proxy, SUBMIT).length >= 3));
  const frames = proxies.map((proxy) => sentOf(proxy, SUBMIT).slice(0, 3));
  for (const own of frames) assert.ok(own.every((frame, index) => frame.subarray(2).equals(frames[0][index].subarray(2))));
  assert.equal(frames[0][0].readUint32BE(2), 4096);
  assert.equal(frames[0].reduce((sum, frame) => sum + frame.readUint32BE(2), 0), 4400);
  assert.equal(frames.filter(([first]) => first[1] === 1).length, 2);
});

test("a repeat gets the same position: while pending, once final and once expired", async (t) => {
  const client = await connect(t), transaction = await client.sign(key, "once", { lifetimeMs: 3000 });
  const receipts = await submitAll(client, [transaction, transaction.bytes]);
  receipts.push(await client.submit(transaction));
  await sleep(transaction.expiry - Date.now() + 200);
  receipts.push(await client.submit(transaction), await client.receipt(transaction.id));
  for (const { entry } of receipts) assert.deepEqual(entry, receipts[0].entry);
  assert.equal((await submitOne(client)).entry.position, receipts[0].entry.position + 1);
});

test("bad input is refused here, and the operators' refusals are not final", async (t) => {
  const { client, proxies } = await connectByProxy(t, { maxPending: 1 });
  const [good, extra] = await sign(client, 2), fields = { payload: new Uint8Array(), nonce: 0 };
  await assert.rejects(client.submit(flipped(good.bytes, -40)), { code: "bad_signature", final: true });
  await assert.rejects(client.submit("text"), { code: "malformed" });
  const foreign = await Transaction.sign(Genesis.parse({ ...network.file, name: "other" }), key, { ...fields, expiry: 1 });
  await assert.rejects(client.submit(foreign), { code: "wrong_network", final: true });
  assert.deepEqual(proxies.flatMap(({ received }) => received), []);

  for (const [ahead, code] of [[-60_000, "expired"], [600_000, "expiry_too_far"]]) {
    await assert.rejects(client.submit(await Transaction.sign(client.genesis, key, { ...fields, expiry: Date.now() + ahead })), { code, final: false });
  }
  await Promise.all([client.submit(good), assert.rejects(client.submit(extra), { code: "full", retry: true })]);
});

test("an ordered transaction is not called expired or refused by nodes that never looked or cannot know", async (t) => {
  const { client, proxies } = await connectByProxy(t), [transaction] = await sign(client, 1), { entry } = await client.submit(transaction);
  // Only one that was not asked at first still has it.
  const keeper = proxies.find((proxy) => sentOf(proxy, SUBMIT)[0]?.[1] === 0) ?? proxies[0];
  for (const proxy of proxies) {
    proxy.toNode = (frame, { reply }) => {
      const asked = frame[0] === WATCH || frame[1] & 1;
      if (asked && proxy === keeper) return [frame];
      reply(refusal(transaction.id, asked ? PRUNED : EXPIRED));
      return [];
    };
  }
  assert.deepEqual((await client.submit(transaction)).entry, entry);

  for (const proxy of proxies) {
    proxy.toNode = (frame) => [frame];
    proxy.toClient = (frame) => [frame[0] === HEAD ? Uint8Array.from(frame).with(-1, 0) : frame];
  }
  await eventually("none is ready", () => client.status().every(({ ready }) => !ready));
  // The client's stopwatch stands still, so that a slow machine has time to find the receipt.
  const stopped = performance.now();
  performance.now = () => stopped;
  t.after(() => delete performance.now);
  assert.deepEqual((await client.submit(transaction)).entry, entry);
});

test("one node's word that a transaction has expired is no outcome, whatever those say that cannot know", async (t) => {
  const { client, proxies } = await connectByProxy(t, { patienceMs: 300 });
  const transaction = await Transaction.sign(client.genesis, key, { payload: new Uint8Array(), nonce: 0, expiry: Date.now() - 60_000 });
  for (const proxy of proxies) proxy.toNode = (frame, { reply }) => (reply(refusal(transaction.id, proxy === proxies[0] ? EXPIRED : PRUNED)), []);
  await assert.rejects(client.submit(transaction), { code: "no_receipt" });
});

test("calls that share a signal add one listener to it, and all end with it", async (t) => {
  const { client, proxies } = await connectByProxy(t), stop = new AbortController(), { signal } = stop;
  for (const proxy of proxies) proxy.toNode = () => [];
  const calls = (await sign(client, 50)).map((transaction) => assert.rejects(client.submit(transaction, { signal }), /enough/));
  await eventually("they are sent", () => proxies[0].received.length > 0);
  assert.equal(getEventListeners(signal, "abort").length, 1);
  stop.abort(new Error("enough"));
  await Promise.all(calls);
});

test("a wrong clock on this machine does not matter", async (t) => {
  const now = Date.now;
  Date.now = () => now() - 3_600_000;
  t.after(() => (Date.now = now));
  const client = await connect(t);
  // With fewer, a liar could hold the median, and `connect` does not wait for so many.
  await eventually("2f+1 are ready", () => client.status().filter(({ ready }) => ready).length > 2 * client.genesis.faulty);
  assert.ok(await submitOne(client));
});

test("the first call after this machine's clock is set goes by the operators'", async (t) => {
  const client = await connect(t), now = Date.now;
  // The client waits only a second for the time, which a busy machine may miss. So each try is a new step.
  let hours = 0;
  for (const direction of [1, -1]) {
    await eventually("a first call has the right expiry", async () => {
      const step = direction * ++hours * 3_600_000;
      Date.now = () => now() + step;
      const { expiry } = await client.sign(key, "buy").finally(() => (Date.now = now));
      return Math.abs(expiry - now()) < HANG_MS;
    });
  }
});

test("connecting to another network, or to nothing, says why", async (t) => {
  await failsToConnect((connectTimeoutMs) => connect(t, { ...network.file, name: "other" }, { connectTimeoutMs }), /wrong_network/);
  const { proxies, file } = await network.proxied(t);
  for (const proxy of proxies.slice(1)) proxy.down = true;
  await assert.rejects(connect(t, file, { connectTimeoutMs: 500 }), /of 5 nodes answered/);
  await assert.rejects(connect(t, file, { relays: ["localhost:1"] }), /http or https URL/);
});

for (const [fault, change] of Object.entries({
  "withhold": () => [],
  "forge": (frame) => [flipped(frame, 20)],
  "garble": (frame) => [frame.subarray(0, 30)],
})) {
  test(`receipts come although the two operators asked ${fault} them`, async (t) => {
    const { client, proxies } = await connectByProxy(t);
    const liars = new Set();
    for (const proxy of proxies) {
      proxy.toNode = (frame) => (frame[0] === SUBMIT && frame[1] & 1 && liars.size < 2 && liars.add(proxy), [frame]);
      proxy.toClient = (frame) => (frame[0] === RECEIPTS && liars.has(proxy) ? change(frame) : [frame]);
    }
    await verifyReceipt(client.genesis, await submitOne(client));
    assert.equal(liars.size, 2);
    for (const liar of liars) assert.ok(client.status().find(({ url }) => url === liar.url).avoided);
  });
}

test("a liar's refusal is ignored, and everyone's is reported", async (t) => {
  const { client, proxies } = await connectByProxy(t), [first, second] = await sign(client, 2);
  const refuse = (id, code) => (frame, { reply }) => (reply(refusal(id, code)), []);
  proxies[0].toNode = refuse(first.id, BAD_SIGNATURE);
  await client.submit(first);
  for (const proxy of proxies) proxy.toNode = refuse(second.id, proxy === proxies[0] ? BAD_SIGNATURE : BUSY);
  await assert.rejects(client.submit(second), { code: "busy", retry: true, final: false });
});

test("a lost frame is sent again, and refusals of a later copy do not end the wait", async (t) => {
  const { client, proxies } = await connectByProxy(t), [transaction] = await sign(client, 1);
  for (const proxy of proxies) {
    proxy.toNode = (frame, { reply }) => {
      const attempt = sentOf(proxy, SUBMIT).length;
      if (frame[0] === SUBMIT && attempt === 2) reply(refusal(transaction.id, BUSY));
      return frame[0] === WATCH || attempt > 2 ? [frame] : [];
    };
  }
  assert.equal((await client.submit(transaction)).entry.id, transaction.id);
  for (const frame of sentOf(proxies[0], SUBMIT)) assert.ok(frame.subarray(6).equals(transaction.bytes));
});

test("no receipt by the expiry is an error that is not final", async (t) => {
  const { client, proxies } = await connectByProxy(t, { patienceMs: 200 });
  for (const proxy of proxies) proxy.toNode = () => [];
  await assert.rejects(client.submit(await client.sign(key, "lost", { lifetimeMs: 300 })), { code: "no_receipt", final: false });
});

test("a relay forwards, and a silent one is passed over", async (t) => {
  const { proxies } = await network.proxied(t), relays = proxies.slice(0, 2);
  const client = await connect(t, network.file, { relays: relays.map(({ url }) => `${url}/`) });
  let silent;
  for (const relay of relays) relay.toNode = (frame) => ((silent ??= relay) === relay ? [] : [frame]);
  const { entry } = await submitOne(client);
  assert.deepEqual(relays.map((relay) => sentOf(relay, SUBMIT)[0][1]), [3, 3]);
  assert.equal((await readFeed(client, entry.position, entry.position + 1))[0].id, entry.id);
});

test("a client that ignores advice holds nothing back", async (t) => {
  const { client, proxies } = await connectByProxy(t, { ignoreAdvice: true }), heavy = await hundred(client), rates = Array(5).fill(0.001);
  await advise(client, proxies, rates);
  assert.deepEqual(await passed(client, rates, heavy), heavy);
});

test("the second lowest allowance holds back only the excess, and one operator's holds back nothing", async (t) => {
  const { client, proxies } = await connectByProxy(t), heavy = await hundred(client);
  const rates = [0, 40, 1000, 0.001, 0];
  await advise(client, proxies, rates);
  // A quarter of a second's worth may go at once.
  const sent = heavy.slice(0, 11);
  assert.deepEqual(await passed(client, rates, heavy), sent);
  await eventually("all have the frame", () => proxies.every((proxy) => sentOf(proxy, SUBMIT).length > 0));
  for (const frame of proxies.flatMap((proxy) => sentOf(proxy, SUBMIT))) assert.deepEqual(frame.subarray(6), Buffer.concat(sent.map(({ bytes }) => bytes)));

  const lone = [0, 0, 0, 0.001, 0];
  await advise(client, proxies, lone);
  assert.deepEqual(await passed(client, lone, heavy), heavy);
});

test("what is held back is never sent, and takes no room", async (t) => {
  const { client, proxies } = await connectByProxy(t, { maxPending: 100 }), rates = Array(5).fill(1e-30), transactions = await hundred(client);
  await advise(client, proxies, rates);
  await passed(client, rates, await sign(client, 1));
  await eventually("all have the frame", () => proxies.every((proxy) => sentOf(proxy, SUBMIT).length > 0));
  for (const proxy of proxies) proxy.received.length = 0;
  for (let round = 0; round < 2; round++) assert.deepEqual(await passed(client, rates, transactions), []);
  await advise(client, proxies, Array(5).fill(0));
  const { entry } = await submitOne(client);
  for (const frame of proxies.flatMap((proxy) => sentOf(proxy, SUBMIT))) assert.equal(Transaction.parse(client.genesis, frame.subarray(6)).id, entry.id);
});

test("an allowance lapses with its connection", async (t) => {
  const { client, proxies } = await connectByProxy(t), rates = [40, 40, 0, 0, 0], lapsed = [0, 40, 0, 0, 0];
  await advise(client, proxies, rates);
  proxies[0].toClient = (frame) => (frame[0] === ALLOWANCE ? [] : [frame]);
  assert.equal((await passed(client, rates, await hundred(client))).length, 11);
  proxies[0].cut();
  await eventually("it is back", () => client.status()[0].problem && client.status()[0].connected);
  assert.equal((await passed(client, lapsed, await hundred(client))).length, 100);
});

test("an allowance still holds after the program has been too busy to read heartbeats", async (t) => {
  const { client, proxies } = await connectByProxy(t), rates = Array(5).fill(40), transactions = await hundred(client);
  await advise(client, proxies, rates);
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1500);
  assert.equal((await passed(client, [], transactions)).length, 11);
});

test("a caller that retries without a pause lets the client hear that the allowance is lifted", async (t) => {
  const { client, proxies } = await connectByProxy(t), [transaction] = await sign(client, 1);
  await advise(client, proxies, Array(5).fill(1e-30));
  await submitOne(client);
  const lifted = advise(client, proxies, Array(5).fill(0));
  for (let receipt; !receipt;) {
    let turned = false;
    setTimeout(() => (turned = true));
    receipt = await client.submit(transaction).catch(({ code }) => {
      assert.deepEqual([code, turned], ["busy", true]);
    });
  }
  await lifted;
});

test("relays must all advise, and the highest counts", async (t) => {
  const { proxies } = await network.proxied(t);
  const client = await connect(t, network.file, { relays: proxies.slice(0, 4).map(({ url }) => url) });
  // One that is out of reach has no say.
  proxies[3].down = true;
  proxies[3].cut();
  await eventually("it is gone", () => !client.status()[3].connected);
  for (const [rates, count] of [[[40, 40, 0], 100], [[40, 80, 40], 21]]) {
    await advise(client, proxies, rates);
    assert.equal((await passed(client, rates, await hundred(client))).length, count);
  }
});

test("one relay's allowance counts while the others shed load, but for no less than they advise", async (t) => {
  const { proxies } = await network.proxied(t), shedding = Buffer.of(135, 0, 0, 0, 0);
  const client = await connect(t, network.file, { relays: proxies.slice(0, 2).map(({ url }) => url) });
  shedding.writeFloatBE(40, 1);
  await advise(client, proxies, [0.001]);
  proxies[1].toClient = (frame) => (frame[0] === HEAD ? [frame, shedding] : [frame]);
  await eventually("the advice is heard", () => client.status()[1].advice === 40);
  assert.equal((await passed(client, [0.001], await hundred(client))).length, 11);
});

test("lookups pass over false answers", async (t) => {
  const { client, proxies } = await connectByProxy(t), [wanted, other, unsent] = await sign(client, 3);
  const [receipt, decoy] = await submitAll(client, [wanted, other]);
  await eventually("all have it", () => client.status().every(({ size }) => size > decoy.entry.position));
  const body = Buffer.from(other.bytes).toString("hex");
  proxies[0].answer = (status, answer) => [200, answer.receipt ? { ...answer, transaction: body } : decoy];
  proxies[1].answer = () => [404, { error: { code: "not_found", message: "" } }];
  proxies[2].answer = () => [200, "x".repeat(2 << 20)];
  proxies[3].answer = () => new Promise(() => {});
  assert.deepEqual((await client.receipt(wanted.id)).entry, receipt.entry);
  assert.deepEqual((await client.transaction(wanted.id)).transaction.bytes, wanted.bytes);
  assert.equal(await client.receipt(unsent.id), undefined);
  proxies[4].down = true;
  await assert.rejects(client.transaction(wanted.id), { code: "unreachable" });
  await assert.rejects(client.receipt("../status"), { code: "malformed" });
});

for (const [fault, change] of Object.entries({
  "skips a page": (frame, connection) => ((connection.pages = (connection.pages ?? 0) + 1) === 2 ? [] : [frame]),
  "repeats a page": (frame) => [frame, frame],
  "changes a transaction": (frame) => [flipped(frame, -70)],
  "withholds pages": () => [],
  "says that it has pruned": () => [Buffer.of(ERROR, PRUNED)],
})) {
  bulkTest(`the feed has no gap or repeat when a node ${fault}`, async (t) => {
    const { client, proxies } = await connectByProxy(t), entries = await fillPages(client);
    const liars = corruptPages(proxies, change);
    await readAgain(client, entries);
    assert.ok(proxies.some((proxy) => !liars.has(proxy) && sentOf(proxy, FOLLOW).length > 0));
  });
}

bulkTest("the feed leaves a node that trickles true pages", async (t) => {
  const { client, proxies } = await connectByProxy(t), entries = await fillPages(client);
  // The first to be asked for the feed gives each page half a second after the reader has had the last, however slow that is.
  let trickler, feed, credit = 0;
  const held = [];
  const release = () => {
    while (credit > 0 && held.length > 0) {
      if (held[0][0] === PAGE) credit--;
      feed.reply(held.shift());
    }
  };
  const allowPage = () => void setTimeout(() => (credit++, release()), 500).unref();
  for (const proxy of proxies) {
    proxy.toNode = (frame, connection) => {
      if (frame[0] === FOLLOW && !feed) {
        [trickler, feed] = [proxy, connection];
        allowPage();
      }
      return [frame];
    };
    proxy.toClient = (frame, connection) => {
      if (connection !== feed || (frame[0] !== PAGE && frame[0] !== CERTIFICATE)) return [frame];
      held.push(frame);
      release();
      return [];
    };
  }
  await readAgain(client, entries, allowPage);
  assert.ok(client.status().find(({ url }) => url === trickler.url).avoided);
});

test("a feed that every node has pruned is an error", async (t) => {
  const { client, proxies } = await connectByProxy(t);
  for (const proxy of proxies) proxy.toNode = (frame, { reply }) => (reply(Buffer.of(ERROR, PRUNED)), []);
  await assert.rejects(client.follow(0).next(), { code: "pruned" });
});

test("a node that falls silent is dropped and dialled again", async (t) => {
  const { client, proxies } = await connectByProxy(t);
  proxies[0].toClient = (frame, connection) => ((connection.fresh ||= frame[0] === HELLO) || frame[0] !== HEAD ? [frame] : []);
  await eventually("it is back", () => /silent/.test(client.status()[0].problem) && client.status()[0].connected);
});

bulkTest("a slow reader's backlog is bounded, and it loses nothing", async (t) => {
  const direct = await connect(t), from = (await submitOne(direct)).entry.position;
  // So many bytes are more than one account may send in a second.
  for (let i = 0; i < 10; i++) await submitBulk(direct, await sign(direct, 500, new Uint8Array(4096), Key.generate()));
  const { client, proxies } = await connectByProxy(t);
  const streams = () => proxies.reduce((sum, proxy) => sum + proxy.sockets.clients.size, 0);
  let paused;
  const entries = await readFeed(client, from, from + 5001, () => (paused ??= eventually("the feed's stream is closed", () => streams() === 5)));
  assert.equal(entries.length, 5001);
  assert.ok(proxies.flatMap((proxy) => sentOf(proxy, FOLLOW)).length > 1);
});

test("receipts and the feed carry on through cut connections and a restart of every operator", async (t) => {
  const { client, proxies } = await connectByProxy(t), from = (await submitOne(client)).entry.position + 1;
  const feed = readFeed(client, from, from + 60), receipts = [];
  for (const proxy of proxies) {
    const pending = submitAll(client, await sign(client, 10));
    await sleep(5);
    proxy.cut();
    receipts.push(...await pending);
  }
  await network.stop();
  await network.resume();
  for (const transaction of await sign(client, 10)) {
    // Operators that are still starting refuse, and sending the same bytes again is what a caller should do.
    await eventually("it is ordered", () => client.submit(transaction).then((receipt) => receipts.push(receipt), (error) => assert.ok(error.retry, error)));
  }
  const byPosition = receipts.map(({ entry }) => entry).sort((a, b) => a.position - b.position);
  assert.deepEqual((await feed).map(({ id }) => id), byPosition.map(({ id }) => id));
});

test("aborting and closing end every call", async (t) => {
  const { client, proxies } = await connectByProxy(t), [transaction] = await sign(client, 1);
  for (const proxy of proxies) [proxy.toNode, proxy.answer] = [() => [], () => new Promise(() => {})];
  const calls = (options) => [client.submit(transaction, options), client.follow(0, options).next(), client.receipt(transaction.id, options)];
  const outlasting = calls().map((call) => assert.rejects(call, { code: "closed" }));
  await Promise.all(calls({ signal: AbortSignal.timeout(50) }).map((call) => assert.rejects(call, { name: "TimeoutError" })));
  client.close();
  await Promise.all([...outlasting, ...calls().map((call) => assert.rejects(call, { code: "closed" }))]);
  await eventually("every stream is closed", () => proxies.every((proxy) => proxy.sockets.clients.size === 0));
});
