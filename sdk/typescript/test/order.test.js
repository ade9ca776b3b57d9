// The order of a caller's transactions, on the wire and in the feed, and the secrecy of a URL's password.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { after, before, test as nodeTest } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { Client, Genesis, Key, Transaction } from "../dist/index.js";
import { Flight } from "../dist/flight.js";
import { watchFrame } from "../dist/frames.js";
import { STAMPS_PER_MS } from "../dist/nodes.js";
import { Outbox } from "../dist/outbox.js";
import { verdict } from "../dist/verdict.js";
import { eventually, HANG_MS, Localnet, refusal } from "./support/network.js";

const SUBMIT = 1, WATCH = 2, REFUSALS = 132, HEAD = 133, EXPIRED = 6, TOO_FAR = 7, BUSY = 8, BEHIND = 10;
const CLOCK_AT = 25;
const LONG = { lifetimeMs: 25_000 };

const test = (name, body) => nodeTest(name, { timeout: HANG_MS }, body);
const key = Key.fromSeed(new Uint8Array(32).fill(9));
let network;
before(async () => (network = await Localnet.start()));
after(() => network.remove());

const UNORDERED = { unordered: true, endOnRefusal: true };

/** Connects through proxies, of which the first `relays` are used as relays. */
async function connect(t, relays = 0, options = UNORDERED) {
  const { proxies, file } = await network.proxied(t);
  const client = await Client.connect(Genesis.parse(file), { ...options, relays: proxies.slice(0, relays).map(({ url }) => url) });
  t.after(() => client.close());
  await eventually("all are ready", () => client.status().every(({ ready }) => ready));
  return { client, proxies: relays ? proxies.slice(0, relays) : proxies };
}

const numbered = (client, count, payload = "quote") => Promise.all(Array.from({ length: count }, (_, nonce) => client.sign(key, payload, { ...LONG, nonce })));
const upTo = (count) => Array.from({ length: count }, (_, index) => index);

function noncesOf(frame) {
  const nonces = [];
  for (let at = 6; frame[0] === SUBMIT && at < frame.length; at += 124 + frame.readUint32BE(at + 56)) nonces.push(Number(frame.readBigUint64BE(at + 42)));
  return nonces;
}

/** Keeps every frame from the operators, so that all stays pending. Returns the nonces that each connection carried, without repeats. */
function swallow(proxies) {
  const carried = new Map();
  for (const proxy of proxies) {
    proxy.toNode = (frame, connection) => {
      carried.set(connection, [...new Set([...carried.get(connection) ?? [], ...noncesOf(frame)])]);
      return [];
    };
  }
  return carried;
}

const abandon = (receipt) => receipt.catch(({ code }) => assert.equal(code, "closed"));

async function assertInOrder(receipts) {
  const positions = (await Promise.all(receipts)).map(({ entry }) => entry.position);
  assert.deepEqual(positions, positions.toSorted((a, b) => a - b));
}

/** Signs `count` calls, in runs of `each` from one account. */
function inRuns(client, count, each) {
  const keys = upTo(count / each).map(() => Key.generate());
  return upTo(count).map((nonce) => client.sign(keys[Math.floor(nonce / each)], "quote", { ...LONG, nonce }));
}

const assertRunsInOrder = (receipts, each) => Promise.all(upTo(receipts.length / each).map((run) => assertInOrder(receipts.slice(run * each, (run + 1) * each))));

test("bytes submitted together keep their order, among checked transactions and forgeries", async (t) => {
  const { client } = await connect(t, 0, {}), transactions = await Promise.all(inRuns(client, 300, 12));
  await assertRunsInOrder(transactions.map((transaction, index) => {
    if (index % 5 === 0) void assert.rejects(client.submit(transaction.bytes.with(-40, transaction.bytes.at(-40) ^ 1)), { code: "bad_signature" });
    return client.submit(index % 3 === 2 ? transaction : transaction.bytes);
  }), 12);
});

test("default nonces rise, across clients too, so that a rollup which forgets old nonces drops no order", async (t) => {
  const clients = [(await connect(t)).client, (await connect(t)).client];
  const signed = await Promise.all(upTo(300).map((index) => clients[index % 2].sign(key, "quote")));
  await sleep(2);
  signed.push(await clients[0].sign(key, "quote"));
  assert.ok(signed.slice(1).every(({ nonce }, index) => nonce > signed[index].nonce));
});

test("chains of sign and submit keep the order of the sign calls", async (t) => {
  const { client } = await connect(t, 0, {}), keys = [key, Key.generate(), Key.generate()], signed = [];
  await Promise.all(upTo(300).map((nonce) => client.sign(keys[nonce % 3], "quote", { ...LONG, nonce }).then(() => signed.push(nonce))));
  assert.deepEqual(signed, upTo(300));
  await assertRunsInOrder(inRuns(client, 300, 12).map((signing) => signing.then((transaction) => client.submit(transaction))), 12);
  const wallet = (ms) => ({ publicKey: key.publicKey, sign: (message) => sleep(ms).then(() => key.sign(message)) });
  await assertInOrder([wallet(60), wallet(30), key, wallet(0)].map(async (signer) => client.submit(await client.sign(signer, "slow", LONG))));
});

test("a wallet that fails or never answers holds up no other account, nor its own for ever", async (t) => {
  const { client } = await connect(t), done = [];
  void client.sign({ publicKey: key.publicKey, sign: () => new Promise(() => {}) }, "ignored", { lifetimeMs: 2000 });
  await Promise.all([
    assert.rejects(client.sign({ publicKey: key.publicKey, sign: () => Promise.reject(new Error("declined")) }, "no"), /declined/),
    client.sign(key, "same").then(() => done.push("same")),
    client.sign(Key.generate(), "other").then(() => done.push("other")),
  ]);
  assert.deepEqual(done, ["other", "same"]);
});

for (const [route, relays] of [["to operators", 0], ["through relays", 2]]) {
  test(`${route}, each new connection starts from the oldest pending transaction`, async (t) => {
    const { client, proxies } = await connect(t, relays), carried = swallow(proxies), transactions = await numbered(client, 40);
    for (const [index, transaction] of transactions.entries()) {
      abandon(client.submit(transaction));
      await sleep(25);
      if (index % 6 === 1 && index < 30) proxies[Math.floor(index / 6) % proxies.length].cut();
    }
    await eventually("all is sent", () => [...carried.values()].filter((nonces) => nonces.includes(39)).length >= proxies.length);
    assert.ok(carried.size > proxies.length);
    for (const nonces of carried.values()) assert.deepEqual(nonces, upTo(nonces.length));
  });
}

test("a connection that was full misses nothing", async (t) => {
  const { client, proxies } = await connect(t), carried = swallow(proxies.slice(0, 1)), count = 8000;
  for (const proxy of proxies.slice(1)) proxy.toNode = () => [];
  const transactions = await numbered(client, count + 1, new Uint8Array(4096)), [socket] = proxies[0].sockets.clients;
  // The client's stopwatch stands still. A resend would hide what was missed, and on a slow machine would never reach the end.
  const stopped = performance.now();
  performance.now = () => stopped;
  t.after(() => delete performance.now);
  socket.pause();
  for (const transaction of transactions.slice(0, count)) abandon(client.submit(transaction));
  await eventually("the others have them", () => proxies[1].received.some((frame) => noncesOf(frame).includes(count - 1)));
  socket.resume();
  await sleep(300);
  abandon(client.submit(transactions[count]));
  await eventually("the last has come", () => [...carried.values()].some((nonces) => nonces.includes(count)));
  for (const nonces of carried.values()) assert.ok(nonces.every((nonce, index) => nonce === index));
});

test("what was lost in a blackout goes first when the operators are ready again", async (t) => {
  const { client, proxies } = await connect(t, 0, { endOnRefusal: true }), [order, cancel] = await numbered(client, 2);
  const carried = swallow(proxies), first = client.submit(order);
  await eventually("all were sent the order", () => carried.size >= 5);
  for (const proxy of proxies) {
    proxy.toClient = (frame) => [frame[0] === HEAD ? Uint8Array.from(frame).with(-1, 0) : frame];
    proxy.toNode = (frame, { reply }) => (frame[0] === SUBMIT && reply(refusal(order.id, BEHIND)), []);
    proxy.cut();
  }
  await eventually("all are back", () => client.status().every(({ connected, problem }) => connected && problem));
  await assert.rejects(client.submit(await client.sign(Key.generate(), "too soon")), { code: "behind", retry: true, final: false, notSent: true });
  for (const proxy of proxies) proxy.toNode = proxy.toClient = (frame) => [frame];
  await eventually("all are ready", () => client.status().every(({ ready }) => ready));
  await assertInOrder([first, client.submit(cancel)]);
});

test("after an outage nothing is sent until all but f are back, or the rest have had their time", async (t) => {
  const { client, proxies } = await connect(t), [transaction] = await numbered(client, 1);
  for (const proxy of proxies) proxy.down = true;
  for (const proxy of proxies) proxy.cut();
  await eventually("all are gone", () => client.status().every(({ connected }) => !connected));
  const receipt = client.submit(transaction), back = performance.now();
  let sentAt;
  for (const proxy of proxies.slice(0, 3)) {
    proxy.toNode = (frame) => ((sentAt ??= performance.now()), [frame]);
    proxy.down = false;
  }
  await receipt;
  assert.ok(sentAt - back >= 1500);
});

test("all that an outage held is sent, in order", async (t) => {
  const { client, proxies } = await connect(t, 0, {}), [old, recent] = await numbered(client, 2);
  for (const proxy of proxies) proxy.down = true;
  for (const proxy of proxies) proxy.cut();
  await eventually("all are gone", () => client.status().every(({ connected }) => !connected));
  const first = client.submit(old);
  await sleep(2100);
  const second = client.submit(recent);
  await sleep(100);
  for (const proxy of proxies) proxy.down = false;
  await assertInOrder([first, second]);
});

/** Returns an outbox with a call every 10 ms for each expiry, and what it sends. Its clock stands at 0. */
function backlog(expiries, { length = 1000, accounts = 1 } = {}) {
  const sent = [], link = { connection: { writable: true }, send: (frame) => sent.push(frame), submit: (frame) => void sent.push(frame) };
  const outbox = new Outbox({ writable: () => [link], regrouping: () => false, now: () => 0, faulty: 0 });
  for (const [index, expiry] of expiries.entries()) {
    const flight = Object.assign(new Flight(), { madeAt: 10 * index });
    flight.add({ id: "00".repeat(32), expiry, transaction: { account: Uint8Array.of(index % accounts), bytes: new Uint8Array(length) } });
    outbox.add(flight);
  }
  return { outbox, sent };
}

test("a backlog is replayed over several sweeps", () => {
  const { outbox, sent } = backlog(Array(100).fill(20_000));
  for (let sweeps = 1; sweeps <= 10; sweeps++) {
    outbox.flush(true);
    outbox.flush();
    assert.equal(sent.length, 10 * sweeps);
  }
});

test("a replay slows to keep each account within its limit", () => {
  const sweepsFor = (accounts) => { // 3 s of calls, which together come to half of one account's limit
    const { outbox, sent } = backlog(Array(300).fill(20_000), { length: 25_600, accounts });
    let sweeps = 0;
    for (; sent.length < 300; sweeps++) outbox.flush(true);
    return sweeps;
  };
  assert.deepEqual([sweepsFor(1), sweepsFor(5)], [39, 30]);
});

test("a replay takes no account over its limit that kept to it, and lets a faster one catch up", () => {
  const replayed = (rate) => { // of one account, for 3 s
    const { outbox, sent } = backlog(Array(300).fill(20_000), { length: 256 * rate / 100, accounts: 1 });
    let sweeps = 0;
    for (; sent.length < 300; sweeps++) outbox.flush(true);
    return 3 * rate / (sweeps / 20);
  };
  const modest = replayed(16_000), reserved = replayed(40_000);
  assert.ok(modest > 17_000 && modest < 20_000 && reserved > 55_000, `they are replayed at ${modest} and ${reserved} a second`);
});

test("a replay only asks for what has expired, and its pace lets nothing else expire", () => {
  const { outbox, sent } = backlog(Array(100).fill(20_000).fill(-1, 0, 30).with(69, 100));
  outbox.flush(true);
  assert.deepEqual(sent.map(([kind]) => kind), Array(70).fill(SUBMIT).fill(WATCH, 0, 30));
});

/** The frame without its first transaction. */
const behead = (frame) => Buffer.concat([frame.subarray(0, 2), Buffer.of(0, 0, 0, 1), frame.subarray(6 + 124 + frame.readUint32BE(6 + 56))]);

/**
 * Has the operator behind a proxy refuse some frames of one transaction. It gets a stand-in
 * that expires too late, and the proxy trades the two IDs in what either side says.
 */
async function overload(proxy, transactions, refuses) {
  const standIns = await Promise.all(transactions.map(({ nonce }) => Transaction.sign(Genesis.parse(network.file), key, { payload: new Uint8Array(), nonce, expiry: Date.now() + 3_600_000 })));
  const trade = (frame, from, to) => Buffer.from(from.reduce((hex, { id }, index) => hex.replaceAll(id, to[index].id), Buffer.from(frame).toString("hex")), "hex");
  proxy.toClient = (frame) => [frame[0] === REFUSALS ? trade(frame, standIns, transactions) : frame];
  proxy.toNode = (frame, connection) => {
    if (frame[0] !== SUBMIT) return [frame];
    const refused = (nonce) => (connection[nonce] ??= refuses(nonce));
    const bodies = noncesOf(frame).map((nonce) => (refused(nonce) ? standIns : transactions)[nonce].bytes);
    const watch = frame[1] & 1 ? [watchFrame(noncesOf(frame).map((nonce) => transactions[nonce].id))] : [];
    return [...bodies.map((body) => Buffer.concat([frame.subarray(0, 2), Buffer.of(0, 0, 0, 1), body])), ...watch];
  };
}

test("a cancel does not pass an order that only some operators admitted", async (t) => {
  const { client, proxies } = await connect(t, 0, {}), transactions = await numbered(client, 2);
  for (const proxy of proxies.slice(0, 3)) await overload(proxy, transactions, (nonce) => nonce === 0);
  await assertInOrder(transactions.map((transaction) => client.submit(transaction)));
});

test("receipts keep the order of the calls through refusals by lot and cut connections", async (t) => {
  const { client, proxies } = await connect(t, 0, {}), transactions = await Promise.all(inRuns(client, 60, 12)), outcomes = [];
  const lot = (...seeds) => createHash("sha256").update(seeds.join()).digest()[0] / 256;
  // Two operators refuse nothing, so every call is alive.
  for (const [index, proxy] of proxies.slice(0, 3).entries()) await overload(proxy, transactions, (nonce) => lot(index, nonce) < 0.6);
  for (const [nonce, transaction] of transactions.entries()) {
    outcomes.push(client.submit(transaction));
    if (lot("cut", nonce) < 0.25) proxies[nonce % 3].cut();
    await sleep(5);
  }
  await assertRunsInOrder(outcomes, 12);
});

/** Submits a call that every operator reads before the line drops, and refuses with `code` from then on. */
async function afterALostCopy(t, code) {
  const { client, proxies } = await connect(t), transaction = await client.sign(key, "lost", LONG), carried = swallow(proxies);
  const outcome = client.submit(transaction).catch((error) => error);
  await eventually("all were sent it", () => proxies.every(({ received }) => received.some((frame) => frame[0] === SUBMIT)) && carried.size >= 5);
  for (const proxy of proxies) {
    proxy.toNode = (frame, { reply }) => (frame[0] === SUBMIT ? (reply(refusal(transaction.id, code)), []) : [frame]);
    proxy.cut();
  }
  return { client, proxies, outcome, id: transaction.id };
}

for (const [name, code] of Object.entries({ expired: EXPIRED, expiry_too_far: TOO_FAR })) {
  test(`${name} ends a call though an earlier copy was lost`, async (t) => {
    assert.equal((await (await afterALostCopy(t, code)).outcome).code, name);
  });
}

test("what all refuse after a lost copy is sent again", async (t) => {
  const { proxies, outcome, id } = await afterALostCopy(t, BUSY);
  await eventually("the replay is refused", () => proxies.every(({ received }) => received.filter((frame) => frame[0] === SUBMIT).length > 1));
  for (const proxy of proxies) proxy.toNode = (frame) => [frame];
  assert.equal((await outcome).entry.id, id);
});

test("one relay of two cannot say that a call has expired", () => {
  const links = [{ connection: {} }, { connection: {} }], nodes = { faulty: 0, relayed: true, links, genesis: { faulty: 1 }, skewMs: () => 0 };
  const pending = { refusals: new Map([[links[0], "expired"]]), flight: new Flight() };
  assert.equal(verdict(nodes, pending, [], true), undefined);
  pending.refusals.set(links[1], "busy");
  assert.notEqual(verdict(nodes, pending, [], true)?.code, "expired");
  pending.refusals.set(links[1], "expired");
  assert.equal(verdict(nodes, pending, [], true).code, "expired");
});

for (const [whose, { third = key, relays = 0, aheadMs = 0 }] of Object.entries({
  "of one account": {},
  "of two accounts": { third: Key.fromSeed(new Uint8Array(32).fill(10)) },
  "through a relay with a clock ahead": { relays: 1, aheadMs: 60_000 },
})) {
  test(`an unordered caller is told of positions ${whose} that are out of order`, async (t) => {
    const { client, proxies } = await connect(t, relays), { client: other } = await connect(t);
    const transactions = (await numbered(client, 4, whose)).with(2, await client.sign(third, whose, LONG));
    let heads = 0;
    proxies[0].toClient = (frame) => {
      if (frame[0] === HEAD && ++heads) frame.writeBigUint64BE(frame.readBigUint64BE(CLOCK_AT) + BigInt(aheadMs * STAMPS_PER_MS), CLOCK_AT);
      return [frame];
    };
    await eventually("it has heard that clock", () => client.status() && heads > 1);
    for (const proxy of proxies) proxy.toNode = (frame) => [frame[0] === SUBMIT ? Buffer.concat([Buffer.of(WATCH, 0, 0, 0, 4), ...transactions.map(({ id }) => Buffer.from(id, "hex"))]) : frame];
    const receipts = transactions.map((transaction) => client.submit(transaction));
    await eventually("all were sent them", () => proxies.every(({ received }) => received.length > 0));
    for (const index of [0, 2, 1, 3]) await Promise.all([other.submit(transactions[index]), receipts[index]]);
    assert.deepEqual((await Promise.all(receipts)).map(({ outOfOrder }) => outOfOrder), [undefined, undefined, undefined, undefined].with(1, true));
  });
}

test("an operator that refused as behind is sent that transaction again before the next", async (t) => {
  const { client, proxies } = await connect(t), [order, cancel] = await numbered(client, 2), sent = [];
  swallow(proxies);
  proxies[0].toNode = (frame, { reply }) => {
    if (frame[0] === SUBMIT && sent.push(...noncesOf(frame)) === 1) for (const answer of [refusal(order.id, BEHIND), Buffer.of(135, 0x4b, 0, 0, 0)]) reply(answer);
    return [];
  };
  abandon(client.submit(order));
  // The advice follows the refusal on the connection, and shows that it has been read.
  await eventually("the refusal is read", () => client.status()[0].advice < Infinity);
  abandon(client.submit(cancel));
  await eventually("the cancel is sent", () => sent.includes(1));
  assert.deepEqual(sent.slice(0, 3), [0, 0, 1]);
});

for (const [fault, answer] of Object.entries({ "is silent": () => [], "refuses": (id) => [refusal(id, BUSY)] })) {
  test(`when a relay ${fault}, later transactions follow the earlier to the next`, async (t) => {
    const { client, proxies } = await connect(t, 2), [order, cancel] = await numbered(client, 2);
    let bad, release;
    const moved = new Promise((resolve) => (release = resolve)), sent = [];
    for (const proxy of proxies) {
      proxy.toNode = (frame, { reply }) => {
        if (frame[0] !== SUBMIT) return [];
        if ((bad ??= proxy) === proxy) answer(order.id).forEach(reply);
        else release(sent.push(...noncesOf(frame)));
        return [];
      };
    }
    abandon(client.submit(order));
    await moved;
    const before = bad.received.length;
    abandon(client.submit(cancel));
    await eventually("the cancel is sent", () => sent.includes(1) || bad.received.slice(before).some((frame) => noncesOf(frame).includes(1)));
    assert.deepEqual(sent.slice(0, 2), [0, 1]);
  });
}

test("a URL's password reaches the relay, and no error or status", async (t) => {
  const { proxies: [proxy] } = await network.proxied(t), genesis = Genesis.parse(network.file);
  const url = proxy.url.replace("//", "//ann:s3cret%2F@");
  const discreet = (error) => (assert.doesNotMatch(inspect(error), /s3cret/), ["unreachable", "malformed"].includes(error.code));
  const client = await Client.connect(genesis, { relays: [url] });
  t.after(() => client.close());
  const { entry } = await client.submit(await client.sign(key, "private", LONG));
  assert.deepEqual((await client.receipt(entry.id)).entry, entry);
  assert.deepEqual([...proxy.logins], [`Basic ${btoa("ann:s3cret/")}`]);

  proxy.down = true;
  await assert.rejects(client.receipt(entry.id), discreet);
  assert.equal(client.status()[0].url, proxy.url);
  const host = new URL(proxy.url).host;
  for (const relay of [url, `ftp://ann:s3cret@${host}`, `ann:s3cret@${host}`, `http://ann:s3cret#@${host}`, `${proxy.url}/s3cret@${host}`, `${url}99999`]) {
    await assert.rejects(Client.connect(genesis, { relays: [relay], connectTimeoutMs: 100 }), discreet);
  }
});

test("an unordered call that a relay has lost is sent again, though a later one has a receipt", async (t) => {
  const { client, proxies } = await connect(t, 1), [order, cancel] = await numbered(client, 2);
  proxies[0].toNode = (frame) => (noncesOf(frame)[0] !== 0 ? [frame] : noncesOf(frame).length > 1 ? [behead(frame)] : []);
  const outcome = client.submit(order);
  await client.submit(cancel);
  proxies[0].toNode = (frame) => [frame];
  assert.ok((await outcome).outOfOrder);
});
