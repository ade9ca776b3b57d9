// Streams against real operators. These tests assert what happens, never how fast.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test as nodeTest } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Bundle } from "../dist/bundle/bundle.js";
import { toHex } from "../dist/bytes.js";
import { Client, Genesis, Key, NeverError, UnknownOutcomeError, verifyNever, verifyReceipt } from "../dist/index.js";
import { Quest } from "../dist/quest.js";
import { eventually, HANG_MS, Localnet, refusal } from "./support/network.js";

const SUBMIT = 1, WATCH = 2, SUBMIT_BUNDLE = 5, BUNDLE_RECEIPTS = 138, NEVER = 140, BUSY = 8, PRUNED = 12, NOT_ENABLED = 17;
const LONG = { lifetimeMs: 25_000 }, SHORT = { lifetimeMs: 1000 };

const test = (name, body) => nodeTest(name, { timeout: HANG_MS }, body);
const key = Key.generate(), call = (payload = "quote", signer = key) => ({ signer, payload });
const upTo = (count) => Array.from({ length: count }, (_, index) => index);
const positions = (receipts) => receipts.flat().map(({ entry }) => entry.position);
const assertRising = (numbers) => assert.deepEqual(numbers, numbers.toSorted((a, b) => a - b));
const failure = (promise) => promise.then(() => assert.fail("it succeeded"), (error) => error);
let network;
before(async () => (network = await Localnet.start()));
after(() => network.remove());

async function connect(t, options) {
  const { proxies, file } = await network.proxied(t), client = await Client.connect(Genesis.parse(file), options);
  t.after(() => client.close());
  await eventually("all are ready", () => client.status().every(({ ready }) => ready));
  return { client, proxies };
}

const bundleOf = (frame) => Bundle.parse(Genesis.parse(network.file), frame.subarray(2));
const idOf = (bundle) => toHex(bundle.header.id);
/** The bundles that a proxy was sent, once each. */
const bundlesOf = ({ received }) => [...new Map(received.filter((frame) => frame[0] === SUBMIT_BUNDLE).map(bundleOf).map((bundle) => [idOf(bundle), bundle])).values()];

/** Keeps bundles from the operators, if `keeps` says so, and refuses them if there is a code. */
function keep(proxies, code, keeps = () => true) {
  for (const proxy of proxies) {
    proxy.toNode = (frame, { reply }) => {
      if (frame[0] !== SUBMIT_BUNDLE || !keeps(frame, proxy)) return [frame];
      if (code) reply(refusal(idOf(bundleOf(frame)), code));
      return [];
    };
  }
}

// Most of their time is spent waiting for an expiry.
describe("streams", { concurrency: 4 }, () => {
  test("the usual lifetime keeps clear of a low cap, at which a node whose clock trails would refuse it", async (t) => {
    const { client } = await connect(t);
    client.genesis.maxExpiryMs = 1000;
    assert.equal(client.stream().chain.lifetimeMs, 500);
  });

  test("calls that fit in a bundle are taken in one send", async (t) => {
    const { client } = await connect(t), stream = client.stream(LONG), large = call(new Uint8Array(3986));
    assert.equal((await stream.submit(Array(65).fill(large))).length, 65);
    await assert.rejects(stream.submit(Array(66).fill(large)), { code: "too_large" });
  });

  test("a send is not split to fill a bundle", async (t) => {
    const { client } = await connect(t), stream = client.stream(LONG), calls = Array(40).fill(call(new Uint8Array(3986)));
    for (const receipts of await Promise.all([stream.submit(calls), stream.submit(calls)])) assert.ok(receipts.every(({ entry }) => entry.ref === receipts[0].entry.id));
  });

  test("twins have one outcome, though one's signer fails", async (t) => {
    const { client } = await connect(t), { nodes } = client.stream().chain, now = nodes.now();
    Object.assign(nodes, { now: () => now, roundTripMs: () => 0 });
    const wallet = { publicKey: key.publicKey, sign: () => Promise.reject(new Error("it is in use")) };
    for (const [nonce, signers] of [[key, wallet], [wallet, key]].entries()) {
      const [first, second] = await Promise.allSettled(signers.map((signer) => client.stream(LONG).submit({ ...call("twin", signer), nonce })));
      assert.equal(first.status, second.status);
    }
  });

  test("a bundle whose twin has left is not called unsent", async (t) => {
    const { client, proxies } = await connect(t), [first, second] = [client.stream(LONG), client.stream(LONG)], { nodes } = first.chain, now = nodes.now();
    Object.assign(nodes, { now: () => now, roundTripMs: () => 0 });
    keep(proxies);
    const wallet = { publicKey: key.publicKey, sign: () => new Promise(() => undefined) };
    const sent = first.send({ ...call(), nonce: 1 }), twin = second.send({ ...call("quote", wallet), nonce: 1 });
    assert.deepEqual(await sent.ids(), await twin.ids());
    await eventually("it has left", () => bundlesOf(proxies[0]).length > 0);
    client.close();
    await assert.rejects(twin.wait(), UnknownOutcomeError);
  });

  test("calls made together share a bundle, and each has a receipt that verifies in Go", async (t) => {
    const { client, proxies } = await connect(t), stream = client.stream(LONG), other = Key.generate(), payload = Uint8Array.of(1);
    const first = stream.submit({ signer: other, payload, nonce: 5 }), ticket = stream.send([call("a"), call("b")]);
    payload[0] = 2;
    const receipts = [await first, ...await ticket.wait()], [{ entry }] = receipts;
    assert.deepEqual(positions(receipts), upTo(3).map((index) => entry.position + index));
    assert.deepEqual(receipts.map((receipt) => receipt.entry.id), [entry.ref, ...await ticket.ids()]);
    for (const receipt of receipts) await verifyReceipt(client.genesis, JSON.stringify(receipt));
    await writeFile(join(network.dir, "call.json"), JSON.stringify(receipts[2]));
    await network.command("verify", "call.json");
    const { transaction } = await client.transaction(entry.id);
    assert.deepEqual([transaction.account, transaction.nonce, transaction.payload], [other.publicKey, 5n, Uint8Array.of(1)]);
    for (const receipt of receipts) assert.deepEqual((await client.outcome(receipt.entry.id)).entry, receipt.entry);
    await eventually("all have it", () => proxies.every((proxy) => bundlesOf(proxy).length === 1));
  });

  test("bundles are cut at both limits, signed side by side, and sent in order, each after the last", async (t) => {
    const { client, proxies } = await connect(t, { ignoreAdvice: true }), stream = client.stream(LONG), asked = [];
    const wallet = { publicKey: key.publicKey, sign: (message) => new Promise((resolve) => asked.push(() => resolve(key.sign(message)))) };
    const receipts = Promise.all([...upTo(1025).map(() => stream.submit(call("", wallet))), ...upTo(70).map(() => stream.submit(call(new Uint8Array(4096), wallet)))]);
    await eventually("all are being signed", () => asked.length === 3);
    for (const answer of asked.toReversed()) await sleep(20, answer());
    assertRising(positions(await receipts));
    await eventually("it has them", () => bundlesOf(proxies[0]).length === 3);
    const bundles = bundlesOf(proxies[0]);
    assert.deepEqual(bundles.map(({ calls }) => calls.length), [1024, 63, 8]);
    assert.deepEqual(bundles.map(({ header }) => header.after), [undefined, ...bundles.slice(0, 2).map(idOf)]);
  });

  test("bad input is refused at once, and holds nothing up", async (t) => {
    const { client } = await connect(t, { maxPending: 2 }), stream = client.stream(LONG);
    for (const calls of [[], call(7), { ...call(), nonce: -1 }, { payload: "x" }]) assert.throws(() => stream.send(calls), { code: "malformed", notSent: false });
    await assert.rejects(stream.submit(call(), call()), { code: "malformed", message: /one array/ });
    for (const calls of [call(new Uint8Array(4097)), Array(1025).fill(call())]) await assert.rejects(stream.submit(calls), { code: "too_large" });
    assert.throws(() => client.stream({ lifetimeMs: 600_001 }), { code: "malformed" });
    await assert.rejects(client.outcome("00"), { code: "malformed" });
    await assert.rejects(stream.submit(Array(3).fill(call())), { code: "full", notSent: true });
    for (let round = 0; round < 2; round++) await stream.submit([call(), call()]);
  });

  test("trap: a call stays behind one that reaches the operators later", async (t) => {
    const { client, proxies } = await connect(t), stream = client.stream(LONG);
    for (const proxy of proxies) {
      let held;
      proxy.toNode = (frame) => (frame[0] !== SUBMIT_BUNDLE ? [frame] : frame.includes("order") ? ((held = frame), []) : [frame, held]);
    }
    const order = stream.submit(call("order"));
    stream.flush();
    assertRising(positions(await Promise.all([order, stream.submit(call("cancel"))])));
  });

  test("calls keep their order through cut connections", async (t) => {
    const { client, proxies } = await connect(t, { ignoreAdvice: true }), stream = client.stream(LONG), receipts = [];
    for (const index of upTo(100)) {
      receipts.push(stream.submit(call()));
      if (index % 30 === 10) proxies[index % 4].cut();
      await sleep(2);
    }
    assertRising(positions(await Promise.all(receipts)));
  });

  test("trap: a refusal ends no call, since one operator may have taken it", async (t) => {
    const { client, proxies } = await connect(t);
    keep(proxies.slice(1), BUSY);
    assert.equal((await client.stream(LONG).submit(call())).reachedTooFew, true);
  });

  test("a bundle that all refuse is sent again if another waits behind it", async (t) => {
    const { client, proxies } = await connect(t), stream = client.stream({ lifetimeMs: 25_000 }), refused = new Set();
    keep(proxies, BUSY, (frame, proxy) => frame.includes("order") && !refused.has(proxy) && refused.add(proxy));
    const order = stream.submit(call("order"));
    stream.flush();
    assertRising(positions(await Promise.all([order, stream.submit(call("cancel"))])));
    assert.equal(refused.size, 5);
  });

  test("trap: a node that proves only some calls of a bundle gives no outcome", async (t) => {
    const { client, proxies } = await connect(t), stream = client.stream(LONG), calls = [call(), call(), call()];
    for (const proxy of proxies) proxy.toClient = (frame) => (frame[0] === BUNDLE_RECEIPTS ? [] : [frame]);
    const ticket = stream.send(calls), ids = await ticket.ids();
    await client.outcome(ids[1]);
    // The receipt of the first call alone, as an ordinary Receipts frame.
    let receipt;
    await eventually("it is found", async () => (receipt = await client.receipt(ids[0])));
    await proxies[0].tell(certificateFrame(receipt));
    await proxies[0].tell(receiptsFrame(receipt));
    assert.equal((await client.outcome(ids[2])).entry.position, receipt.entry.position + 2);
    assert.ok(await failure(ticket.wait({ signal: AbortSignal.abort() })) instanceof UnknownOutcomeError);
    assert.equal(client.status()[0].problem, undefined, "the frames were true");
  });

  test("a call that no operator takes ends as never, with a proof that verifies in Go, and the stream goes on", async (t) => {
    const { client, proxies } = await connect(t), stream = client.stream(SHORT);
    keep(proxies, BUSY, (frame) => frame.includes("lost"));
    const ticket = stream.send([call("lost"), call("lost")]), error = await failure(ticket.wait()), ids = await ticket.ids();
    assert.ok(error instanceof NeverError, error);
    assert.deepEqual([error.code, error.refusal, error.final, error.notSent], ["never", "busy", true, false]);
    await verifyNever(client.genesis, JSON.stringify(error.proof), ids[0]);
    await writeFile(join(network.dir, "never.json"), JSON.stringify(error.proof));
    await network.command("verify", "--never", "never.json");
    await verifyNever(client.genesis, (await failure(client.outcome(ids[1]))).proof, ids[1]);
    await verifyNever(client.genesis, await network.command("receipt", "--never", ids[1]), ids[1]);
    keep(proxies);
    const [next] = await stream.send(call()).ids();
    await eventually("it is sent", () => bundlesOf(proxies[0]).length === 2);
    assert.deepEqual([idOf(bundlesOf(proxies[0])[1]), bundlesOf(proxies[0])[1].header.after], [next, undefined]);
  });

  for (const others of ["silent", "pruned"]) test(`trap: f statements and forged ones prove nothing while the rest are ${others}, so the outcome is not known`, async (t) => {
    const { client, proxies } = await connect(t, { patienceMs: 4000 });
    let statements = 0;
    keep(proxies);
    proxies[0].toClient = (frame) => {
      if (frame[0] !== NEVER) return [frame];
      statements++;
      return [frame, frame, Uint8Array.from(frame).with(9, 1)];
    };
    const ticket = client.stream(SHORT).send([call(), call()]), waiting = failure(ticket.wait());
    const [id] = await ticket.ids();
    if (others === "silent") { // The client would outwait a held horizon, for two minutes.
      const { heldMs } = Quest.prototype;
      t.mock.method(Quest.prototype, "heldMs", function (nodes, pending) { return pending.id === id ? 0 : heldMs.call(this, nodes, pending); });
    }
    for (const proxy of proxies.slice(1)) proxy.toClient = (frame) => (frame[0] !== NEVER ? [frame] : others === "pruned" ? [refusal(id, PRUNED)] : []);
    await network.command("receipt", "--never", id);
    const error = await waiting;
    assert.ok(error instanceof UnknownOutcomeError, error);
    assert.deepEqual([error.ids, error.final, error.retry, error.notSent, error.cause.code], [await ticket.ids(), false, false, false, "timeout"]);
    assert.ok(statements > 0);
  });

  test("before the seam, a call ends as never and the next is not sent, both with not_enabled", async (t) => {
    const { client, proxies } = await connect(t), stream = client.stream(SHORT);
    keep(proxies, NOT_ENABLED);
    const ticket = stream.send(call()), [id] = await ticket.ids();
    await eventually("all were sent it", () => proxies.every((proxy) => bundlesOf(proxy).length === 1));
    await Promise.all(proxies.map((proxy) => proxy.tell(refusal(id, NOT_ENABLED))));
    assert.throws(() => stream.send(call()), { code: "not_enabled", notSent: true, retry: true });
    await assert.rejects(ticket.wait(), { code: "never", refusal: "not_enabled" });
  });

  test("a stream whose first bundle is overdue signs no more, and another stream is free", async (t) => {
    const { client, proxies } = await connect(t), stream = client.stream({ lifetimeMs: 3000 });
    keep(proxies, undefined, (frame) => frame.includes("stuck"));
    stream.send(call("stuck"));
    // A new client takes the usual wait for 1.1 s or so, and the first receipt only lowers that.
    await client.stream(LONG).submit(call());
    await eventually("it is overdue", () => {
      try {
        return !stream.send(call("stuck"));
      } catch ({ message, notSent }) {
        return notSent && /overdue/.test(message);
      }
    });
    assert.ok(client.stream(LONG).send(call()));
  });

  test("a signer that fails or never answers sends nothing, nor what was linked behind it, and the stream goes on", async (t) => {
    const { client, proxies } = await connect(t, { ignoreAdvice: true }), stream = client.stream(LONG), declined = new Error("declined");
    const first = stream.send(call("first"));
    const [failed, behind] = [{ publicKey: key.publicKey, sign: () => Promise.reject(declined) }, key].map((signer) => (stream.flush(), stream.send(call("unsent", signer))));
    stream.flush();
    await assert.rejects(failed.wait(), { code: "not_sent", notSent: true, cause: declined });
    await assert.rejects(behind.wait(), { code: "not_sent", notSent: true });
    const silent = { publicKey: key.publicKey, sign: () => new Promise(() => {}) };
    await assert.rejects(client.stream({ lifetimeMs: 50 }).submit(call("unsent", silent)), { notSent: true });
    assertRising(positions([await first.wait(), await stream.submit(call("last"))]));
    assert.ok(proxies.every(({ received }) => received.every((frame) => !frame.includes("unsent"))));
  });

  test("with too few operators a call expires as not sent, and with none it is refused at once", async (t) => {
    const { client, proxies } = await connect(t), stream = client.stream({ lifetimeMs: 100 });
    for (const count of [4, 5]) {
      for (const proxy of proxies.slice(0, count)) (proxy.down = true), proxy.cut();
      await eventually("they are gone", () => client.status().filter(({ connected }) => !connected).length === count);
      await assert.rejects(stream.submit(call()), { code: "unreachable", notSent: true, message: count === 4 ? /expired/ : /no node/ });
    }
    assert.deepEqual(proxies.flatMap(bundlesOf), []);
  });

  test("aborting or closing says whether the call was sent, and gives the ID of one that was", async (t) => {
    const { client, proxies } = await connect(t), stream = client.stream(LONG), reason = new Error("enough");
    await assert.rejects(stream.submit(call(), { signal: AbortSignal.abort(reason) }), { notSent: true, cause: reason });
    const ticket = stream.send(call()), error = await failure(ticket.wait({ signal: AbortSignal.abort(reason) }));
    assert.deepEqual([error instanceof UnknownOutcomeError, error.cause, error.ids], [true, reason, (await ticket.wait()).map(({ entry }) => entry.id)]);

    keep(proxies);
    const sent = stream.send(call()), ids = await sent.ids(), awaited = client.outcome(ids[0]);
    await eventually("it is sent", () => bundlesOf(proxies[0]).length === 2);
    const gathered = stream.send(call());
    client.close();
    await Promise.all([sent.wait(), awaited].map((wait) => assert.rejects(wait, { name: "UnknownOutcomeError", ids })));
    for (const wait of [() => gathered.wait(), () => stream.submit(call())]) await assert.rejects(wait, { code: "closed", notSent: true });
  });

  test("a format 1 transaction's outcome outlasts its refusal", async (t) => {
    const { client, proxies } = await connect(t, { endOnRefusal: true, unordered: true }), [lost, taken] = await Promise.all([SHORT, LONG].map((life) => client.sign(key, "refused", life)));
    for (const proxy of proxies) {
      proxy.toNode = (frame, { reply }) => {
        if (frame[0] !== SUBMIT) return [frame];
        reply(refusal(frame.includes(lost.bytes) ? lost.id : taken.id, BUSY));
        return [];
      };
    }
    const outcomes = [failure(client.outcome(lost.id)), client.outcome(taken.id)];
    for (const transaction of [lost, taken]) await assert.rejects(client.submit(transaction), { final: false });
    await network.command("submit", "--signed", toHex(taken.bytes));
    await verifyNever(client.genesis, (await outcomes[0]).proof, lost.id);
    assert.equal((await outcomes[1]).entry.id, taken.id);
    assert.ok(proxies.some(({ received }) => received.some((frame) => frame[0] === WATCH)));
  });

  test("a follower forwards a stream in order, and passes on proofs and the settled time", async (t) => {
    const client = await Client.connect(Genesis.parse(network.file), { relays: [await network.follower(t)], ignoreAdvice: true });
    t.after(() => client.close());
    const stream = client.stream(LONG), unsent = await client.sign(key, "never sent", SHORT), never = failure(client.outcome(unsent.id));
    const receipts = await Promise.all(upTo(20).map(() => (stream.flush(), stream.submit([call(), call()])))), { entry } = receipts.flat().at(-1);
    assertRising(positions(receipts));
    for await (const { settled } of client.follow(entry.position, { settled: true })) if (settled > Number(entry.time) / 10_000) break;
    await verifyNever(client.genesis, (await never).proof, unsent.id);
  });
});

test("in an overload a stream sheds before it signs, and a cancel passes and follows its order alone", async (t) => {
  const { client, proxies } = await connect(t), stream = client.stream(LONG);
  keep(proxies, undefined, (frame) => frame.includes("stuck"));
  // The client's stopwatch stands still, so that it sends no second copy on a slow machine.
  const stopped = performance.now();
  performance.now = () => stopped;
  t.after(() => delete performance.now);
  let signed = 0;
  const wallet = { publicKey: key.publicKey, sign: (message) => (signed++, key.sign(message)) };
  const stuck = stream.send(call("stuck")), later = (stream.flush(), stream.send(call("stuck"))), [id] = await stuck.ids();
  await eventually("all were sent them", () => proxies.every((proxy) => bundlesOf(proxy).length === 2));
  await Promise.all(proxies.map((proxy) => proxy.tell(refusal(id, BUSY))));
  await assert.rejects(stream.submit(call("shed", wallet)), { code: "busy", notSent: true, retry: true, final: false });
  assert.equal(signed, 0);

  const [waiting] = await stream.send(call("cancel"), { after: stuck }).ids();
  await eventually("it has the first, which is signed beside the second", () => bundlesOf(proxies[0]).length === 3);
  const { entry } = await stream.submit(call("cancel"), { after: null });
  await eventually("it has them", () => bundlesOf(proxies[0]).length === 4);
  assert.deepEqual(bundlesOf(proxies[0]).slice(1).map((bundle) => [idOf(bundle), bundle.header.after]), [[...await later.ids(), id], [waiting, id], [entry.id, undefined]]);
  assert.equal(await client.receipt(waiting), undefined);

  // Two that are signed side by side may leave in either order, and neither follows the other.
  const [beside] = await stream.send(call("cancel"), { after: stuck }).ids(), free = await stream.submit(call("cancel"), { after: null });
  await eventually("it has both", () => bundlesOf(proxies[0]).length === 6);
  assert.deepEqual(new Map(bundlesOf(proxies[0]).slice(4).map((bundle) => [idOf(bundle), bundle.header.after])), new Map([[beside, id], [free.entry.id, undefined]]));
});

test("a lone refused bundle is sent again once it holds back a call", async (t) => {
  const { client, proxies } = await connect(t), stream = client.stream(LONG);
  keep(proxies);
  let now = performance.now();
  performance.now = () => now;
  t.after(() => delete performance.now);
  const [id] = await stream.send(call()).ids();
  const copies = (count) => () => proxies.every(({ received }) => received.filter((frame) => frame[0] === SUBMIT_BUNDLE).length === count);
  await eventually("all were sent it", copies(1));
  await Promise.all(proxies.map((proxy) => proxy.tell(refusal(id, BUSY))));
  now += 400;
  await assert.rejects(stream.submit(call()), { code: "busy", notSent: true });
  await eventually("all were sent it again", copies(2));
});

test("through a restart of every operator, the feed has just the calls that have receipts, in their order", async (t) => {
  const client = await Client.connect(Genesis.parse(network.file)), stream = client.stream(), trader = Key.generate(), outcomes = [];
  t.after(() => client.close());
  const from = (await client.stream(LONG).submit(call())).entry.position + 1;
  let restarted = false, through = false;
  const restart = sleep(100).then(() => network.stop()).then(() => network.resume()).finally(() => (restarted = true));
  for (let nonce = 0; !through; nonce++) {
    const late = restarted;
    outcomes.push(stream.submit({ ...call("quote", trader), nonce }).then(() => ((through ||= late), nonce), (error) => {
      assert.ok(error.notSent || error instanceof NeverError, error);
    }));
    await sleep(3);
  }
  await restart;
  const ordered = (await Promise.all(outcomes)).filter((nonce) => nonce !== undefined), feed = [];
  const end = (await client.stream(LONG).submit(call(), { after: null })).entry.position;
  for await (const page of client.follow(from)) if (feed.push(...page.entries) > end - from) break;
  assert.deepEqual(feed.slice(0, end - from).map(({ transaction }) => Number(transaction.nonce)), ordered);
  assert.ok(ordered.length < outcomes.length);
});

const u64 = (value) => BigInt(value).toString(16).padStart(16, "0"), u32 = (value) => u64(value).slice(8), u8 = (value) => u64(value).slice(14);

function certificateFrame({ certificate: { view, block, result, votes } }) {
  const { height, size, root, batches, time, floor, checkpoint } = result;
  const commit = [u64(view), block, u64(height), u64(size), root, u64(batches), u64(time), u64(floor), checkpoint];
  return Buffer.from(["81", ...commit, u8(votes.length), ...votes.map(({ operator, signature }) => u8(operator) + signature)].join(""), "hex");
}

/** A frame's proof has the siblings from left to right, where a path has them from the leaf up. */
function receiptsFrame({ entry: { position, batch, time, id, ref }, path, certificate }) {
  const left = [], right = [];
  for (let [low, high, at] = [0, certificate.result.size, path.length]; high - low > 1;) {
    const middle = low + 2 ** Math.ceil(Math.log2(high - low) - 1);
    if (position < middle) (right.unshift(path[--at]), (high = middle));
    else (left.push(path[--at]), (low = middle));
  }
  return Buffer.from(["82", u32(1), u64(position), u64(batch), u64(time), id, ref, u32(path.length), ...left, ...right, u32(0)].join(""), "hex");
}

test("a ticket shows its nonces, and urgent calls follow no other", async (t) => {
  const { client, proxies } = await connect(t), stream = client.stream(LONG);
  const order = stream.send([call("order"), { ...call("order"), nonce: 7 }]), cancel = stream.send(call("cancel"), { urgent: true });
  for (const ticket of [order, cancel]) {
    const receipts = await ticket.wait(), nonces = [];
    for await (const page of client.follow(receipts[0].entry.position)) {
      if (nonces.push(...page.entries.map(({ transaction }) => transaction.nonce)) >= receipts.length) break;
    }
    assert.deepEqual(ticket.nonces, nonces.slice(0, receipts.length));
  }
  await eventually("it has both", () => bundlesOf(proxies[0]).length >= 2);
  const [id] = await cancel.ids(), { header } = bundlesOf(proxies[0]).find((bundle) => idOf(bundle) === id);
  assert.deepEqual([header.after, header.expiry % 16], [undefined, 15]);
});

test("a cancel passes a hung connection that has a large bundle, and leaves it alone", async (t) => {
  const { client, proxies } = await connect(t), first = new Set(proxies.flatMap(({ sockets }) => [...sockets.clients]));
  await Promise.all(proxies.map((proxy) => proxy.tell(Buffer.from("87447a0000", "hex")))); // Advice, so that it keeps a silent connection for 9 s.
  for (const proxy of proxies) proxy.toNode = proxy.toClient = (frame, { socket }) => (first.has(socket) ? [] : [frame]);
  client.stream(LONG).send(Array.from({ length: 100 }, () => call("x".repeat(1000))));
  await eventually("it is written", () => bundlesOf(proxies[0]).length > 0);
  const stream = client.stream({ lifetimeMs: 1 }), hungUp = () => [...first].some(({ readyState, OPEN }) => readyState !== OPEN);
  let early;
  for (const proxy of proxies) proxy.sockets.once("connection", () => (early ??= !hungUp()));
  while (await stream.submit(call("cancel"), { urgent: true }).then(() => false, (error) => assert.ok(error.notSent || error instanceof NeverError) ?? true)) await sleep(50);
  assert.ok(early, "it dialled only once a connection had ended");
});

test("a cancel gets through though its side connections hang too", async (t) => {
  const { client, proxies } = await connect(t), dark = new Set(proxies.flatMap(({ sockets }) => [...sockets.clients]));
  for (const proxy of proxies) {
    proxy.toClient = (frame, { socket }) => (dark.has(socket) ? [] : [frame]);
    let side;
    proxy.toNode = (frame, { socket }) => {
      if (!dark.has(socket)) dark.add((side ??= socket));
      return dark.has(socket) ? [] : [frame];
    };
  }
  await client.stream(LONG).submit(call("cancel"), { urgent: true });
});

test("a cancel waits for no hung dial", async (t) => {
  const { client, proxies } = await connect(t), stream = client.stream(LONG);
  for (const proxy of proxies) Object.assign(proxy, { hangs: true }).cut();
  await eventually("all are down", () => client.status().every(({ ready }) => !ready));
  while (await stream.submit(call("cancel"), { urgent: true }).then(() => false, (error) => assert.ok(error.notSent) ?? true)) await sleep(50);
});
