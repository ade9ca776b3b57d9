// By default, an account's next format 1 call is sent only once its last is decided.
import assert from "node:assert/strict";
import { after, before, describe, test as nodeTest } from "node:test";
import { setImmediate as settled } from "node:timers/promises";
import { notSent } from "../dist/errors.js";
import { Client, Genesis, Key, NeverError, Transaction, UnknownOutcomeError } from "../dist/index.js";
import { Lines, MAX_WAITING_BYTES, MAX_WAITING_CALLS } from "../dist/lines.js";
import { Nodes } from "../dist/nodes.js";
import { Quest } from "../dist/quest.js";
import { Sender } from "../dist/sender.js";
import { eventually, HANG_MS, Localnet, Proxy, refusal } from "./support/network.js";

const SUBMIT = 1, HEAD = 133, NEVER = 140, CLOCK_AT = 25, PRUNED = 12, TOO_FAR = 7, BUSY = 8, LONG = { lifetimeMs: 29_000 }, SHORT = { lifetimeMs: 2000 };
const TOO_FAST = { code: "busy", notSent: true, message: /use a Stream, or set unordered/ };
const test = (name, body) => nodeTest(name, { timeout: HANG_MS }, body);

describe("against real operators", { concurrency: 4 }, () => {
  let network;
  before(async () => (network = await Localnet.start()));
  after(() => network.remove());

  /** The operators get no copy of the order: `answer` is told of each instead. `left` says whether any byte of a call has been written. */
  async function loseOrder(t, options, life, answer = () => []) {
    const { proxies, file } = await network.proxied(t), client = await Client.connect(Genesis.parse(file), options), key = Key.generate();
    t.after(() => client.close());
    await eventually("all are ready", () => client.status().every(({ ready }) => ready));
    const order = await client.sign(key, "order", life), cancel = await client.sign(key, "cancel", LONG);
    for (const proxy of proxies) proxy.toNode = (frame, { reply }) => (frame[0] === SUBMIT && frame.includes(order.bytes) ? (answer(order).forEach(reply), []) : [frame]);
    const left = ({ id, bytes }) => proxies.some(({ received }) => received.some((frame) => frame.includes(bytes) || frame.includes(Buffer.from(id, "hex"))));
    const passOthers = async () => client.submit(await client.sign(Key.generate(), "another account", LONG));
    const leak = () => network.command("submit", "--signed", Buffer.from(order.bytes).toString("hex")).then((text) => JSON.parse(text).entry.position);
    return { client, proxies, key, order, cancel, left, passOthers, leak };
  }

  const busy = ({ id }) => [refusal(id, BUSY)];

  for (const [how, options, answer, signal] of [
    ["gets no answer", {}],
    ["is refused", {}, busy],
    ["is refused, and its caller is told", { endOnRefusal: true }, busy],
    ["is said to expire too far ahead", { endOnRefusal: true }, ({ id }) => [refusal(id, TOO_FAR)]],
    ["is no longer waited for", {}, undefined, new AbortController()],
  ]) {
    test(`a cancel stays behind an order that ${how}, and that a liar lists later`, async (t) => {
      const { client, order, cancel, left, passOthers, leak } = await loseOrder(t, options, LONG, answer);
      const first = client.submit(order, { signal: signal?.signal }).catch((error) => error), second = client.submit(cancel);
      await eventually("the order has left", () => left(order));
      signal?.abort();
      if (signal ?? options.endOnRefusal) assert.ok(await first instanceof Error);
      await passOthers();
      assert.ok(!left(cancel));
      const position = await leak(), { entry, outOfOrder } = await second;
      assert.deepEqual([position < entry.position, outOfOrder], [true, undefined]);
    });
  }

  test("a relay with a false clock cannot say that an order is beyond the cap", async (t) => {
    const relay = await Proxy.start(network.file.operators[0].client_url), key = Key.generate();
    t.after(() => relay.stop());
    relay.toClient = (frame) => (frame[0] === HEAD && frame.writeBigUint64BE(frame.readBigUint64BE(CLOCK_AT) - 36_000_000_000n, CLOCK_AT), [frame]);
    const client = await Client.connect(Genesis.parse(network.file), { relays: [relay.url] }), order = await client.sign(key, "order", LONG);
    t.after(() => client.close());
    relay.toNode = (frame, { reply }) => (frame[0] === SUBMIT && frame.includes(order.bytes) ? (reply(refusal(order.id, TOO_FAR)), []) : [frame]);
    await assert.rejects(client.submit(order), { code: "expiry_too_far" });
    await assert.rejects(client.submit(await client.sign(key, "cancel", SHORT)), TOO_FAST);
  });

  test("a relay that says it has pruned an order frees no turn", async (t) => {
    const relay = await Proxy.start(network.file.operators[0].client_url), key = Key.generate();
    t.after(() => relay.stop());
    const client = await Client.connect(Genesis.parse(network.file), { relays: [relay.url], patienceMs: 100 }), order = await client.sign(key, "order", { lifetimeMs: 100 });
    t.after(() => client.close());
    relay.toNode = (frame, { reply }) => (frame.includes(order.bytes) || frame.includes(Buffer.from(order.id, "hex")) ? (reply(refusal(order.id, PRUNED)), []) : [frame]);
    client.submit(order).catch(() => undefined);
    await assert.rejects(client.submit(await client.sign(key, "cancel", { lifetimeMs: 4000 })), TOO_FAST);
  });

  for (const endOnRefusal of [false, true]) {
    test(`a cancel leaves once its order is proven never to be ordered${endOnRefusal ? ", though that has no caller" : ""}`, async (t) => {
      const { client, order, cancel } = await loseOrder(t, { endOnRefusal }, SHORT, busy);
      const [first, second] = await Promise.allSettled([client.submit(order), client.submit(cancel)]);
      assert.equal(first.reason.code, endOnRefusal ? "busy" : "never");
      assert.ok(Number(second.value.entry.time) / 10_000 > order.expiry);
    });
  }

  test("a refused order is sent again while a cancel waits, and is then not marked", async (t) => {
    const { client, proxies, order, cancel, passOthers } = await loseOrder(t, {}, LONG, busy), first = client.submit(order);
    await eventually("all have refused it", () => proxies.every(({ received }) => received.length > 0));
    await passOthers();
    for (const proxy of proxies) proxy.toNode = (frame) => [frame];
    const [second, { entry, reachedTooFew }] = await Promise.all([client.submit(cancel), first]);
    assert.deepEqual([entry.position < second.entry.position, reachedTooFew], [true, undefined]);
  });

  test("a call that expires in the line, finds no room or is closed there was not sent", async (t) => {
    const { client, key, order, cancel, left } = await loseOrder(t, { maxPending: 2 }, LONG), brief = await client.sign(key, "brief", { lifetimeMs: 500 });
    const extra = await client.sign(key, "extra", LONG), first = assert.rejects(client.submit(order), { code: "closed", notSent: false });
    await assert.rejects(client.submit(brief), TOO_FAST);
    const second = assert.rejects(client.submit(cancel), { code: "closed", notSent: true });
    await assert.rejects(client.submit(extra), { code: "full", notSent: true });
    client.close();
    await Promise.all([first, second]);
    assert.ok(![brief, cancel, extra].some(left));
  });

  test("a call that is beyond the cap, or long expired, holds up no other", async (t) => {
    const { client, key, order, cancel } = await loseOrder(t, {}, LONG);
    const dated = (aheadMs) => Transaction.sign(client.genesis, key, { payload: new Uint8Array(), nonce: 0, expiry: Date.now() + aheadMs });
    await Promise.all([assert.rejects(client.submit(await dated(3_600_000)), { code: "expiry_too_far" }), client.submit(cancel)]);
    client.submit(order).catch(() => undefined);
    await assert.rejects(client.submit(await dated(-60_000)), NeverError);
  });
});

test("through a relay that gives no proof, a turn's last search begins at a certificate that is well past its expiry", async (t) => {
  const network = await Localnet.start(), genesis = Genesis.parse(network.file), relay = await Proxy.start(network.file.operators[0].client_url);
  const nodes = new Nodes(genesis, [relay.url]), sender = new Sender(nodes, { maxPending: 10, patienceMs: 100 }), ended = [];
  t.after(() => (nodes.close(), sender.close(), relay.stop(), network.remove()));
  t.mock.method(Quest.prototype, "heldMs", () => 0);
  let lookups = 0;
  relay.toClient = (frame) => (frame[0] === NEVER ? [] : [frame]);
  relay.answer = (status, body) => (lookups++, [status, { ...body, votes: [] }]);
  await genesis.settle();
  nodes.start(sender);
  for (const agoMs of [1000, 200_000]) {
    const call = await Transaction.sign(genesis, Key.generate(), { payload: new Uint8Array(), nonce: 0, expiry: Date.now() - agoMs });
    void sender.decided(call).then(() => ended.push(agoMs));
  }
  await eventually("each has had several forged certificates", () => lookups > 6);
  assert.deepEqual(ended, []);
  relay.answer = (status, body) => (lookups++, [status, body]);
  await eventually("the older has ended", () => ended.length > 0);
  lookups = 0;
  await eventually("the newer has had several certificates", () => lookups > 2);
  assert.deepEqual(ended, [200_000]);
});

/** Lines before a sender that only records. Time moves only by `pass`. */
function stage(t) {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const sent = [], undecided = [], held = { calls: 0, bytes: 0 };
  const lines = new Lines({ now: () => now, skewMs: () => 0 }, {
    submit: ({ id }, { placed } = {}) => new Promise((resolve, reject) => sent.push({ id, reject, place: () => (placed(), resolve(id)) })),
    decided: () => new Promise((resolve) => undecided.push(resolve)),
    noteWaiting: (calls, bytes) => Object.assign(held, { calls: held.calls + calls, bytes: held.bytes + bytes }),
    checkRoom() {},
    worthResending: () => false,
  });
  const submit = (id, { lifeMs = 10_000, length = 100 } = {}) => lines.submit({ id, account: Uint8Array.of(1), expiry: now + lifeMs, bytes: new Uint8Array(length) });
  return { submit, sent, undecided, held, ids: () => sent.map(({ id }) => id), pass: (ms) => t.mock.timers.tick(((now += ms), ms)) };
}

test("a line has a limit in calls and in bytes", async (t) => {
  const { submit, sent, held } = stage(t);
  submit("first");
  submit("large", { length: MAX_WAITING_BYTES - 100 });
  await assert.rejects(submit("over", { length: 101 }), TOO_FAST);
  sent[0].place();
  for (let id = 0; id < MAX_WAITING_CALLS; id++) submit(id);
  await assert.rejects(submit("over"), TOO_FAST);
  for (let turn = 1; turn < sent.length; turn++) sent[turn].place();
  assert.deepEqual([sent.length, held], [MAX_WAITING_CALLS + 2, { calls: 0, bytes: 0 }]);
});

test("a call is refused at once if it would wait for half its life, and ends once it would expire in the line", async (t) => {
  const { submit, sent, pass, ids } = stage(t);
  submit("first");
  pass(400);
  sent[0].place(); // A turn now counts as 100 ms.
  const [, early] = [submit("second"), submit("third", { lifeMs: 200 })];
  await assert.rejects(submit("fourth", { lifeMs: 399 }), TOO_FAST);
  submit("fifth", { lifeMs: 400 });
  pass(100);
  await assert.rejects(early, TOO_FAST);
  sent[1].place();
  assert.deepEqual(ids(), ["first", "second", "fifth"]);
});

test("a repeat shares its call's place, and the turn outlasts a copy that sent nothing", async (t) => {
  const { submit, sent, undecided, ids } = stage(t), outcomes = Promise.allSettled(["a", "b", "a", "b"].map((id) => submit(id)));
  sent[0].reject(notSent("busy", "it was held back"));
  await settled();
  sent[1].reject(new UnknownOutcomeError(["a"], "no answer"));
  await settled();
  assert.deepEqual(ids(), ["a", "a"]);
  undecided[0]();
  await settled();
  sent[2].place();
  assert.deepEqual([ids(), (await outcomes).map(({ value }) => value)], [["a", "a", "b"], [undefined, "b", undefined, "b"]]);
});

test("the proof of an unanswered call is sought as soon as it has expired, if another waits", (t) => {
  const { submit, undecided, pass } = stage(t);
  submit("first", { lifeMs: 2000 });
  submit("second");
  const sought = [1950, 50, 50].map((ms) => (pass(ms), undecided.length));
  assert.deepEqual(sought, [0, 1, 1]);
});
