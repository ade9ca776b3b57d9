// The client's budgets, against real operators.
import assert from "node:assert/strict";
import { after, before, test as nodeTest } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Genesis, Key } from "../dist/index.js";
import { eventually, HANG_MS, Localnet } from "./support/network.js";

const SUBMIT = 1, WATCH = 2;
const test = (name, body) => nodeTest(name, { timeout: HANG_MS }, body);
const key = Key.generate();
let network;
before(async () => (network = await Localnet.start()));
after(() => network.remove());

/** Connects through proxies that keep all frames from the operators. From then on the client's stopwatch moves only by `clock.now`. */
async function connectStalled(t, options) {
  const { proxies, file } = await network.proxied(t), client = await Client.connect(Genesis.parse(file), { unordered: true, ...options });
  t.after(() => client.close());
  await eventually("all are ready", () => client.status().every(({ ready }) => ready));
  for (const proxy of proxies) proxy.toNode = () => [];
  const clock = { now: performance.now() };
  performance.now = () => clock.now;
  t.after(() => delete performance.now);
  const sign = (count) => Promise.all(Array.from({ length: count }, () => client.sign(key, "quote", { lifetimeMs: 29_000 })));
  const framesOf = (kind) => proxies.flatMap(({ received }) => received).filter((frame) => frame[0] === kind);
  const copiesOf = ({ bytes }) => framesOf(SUBMIT).filter((frame) => frame.includes(bytes)).length;
  /** Submits transactions. Resolves once all operators were sent the last, or with the first error. */
  const send = async (transactions) => {
    let failure;
    for (const transaction of transactions) client.submit(transaction).catch((error) => (failure ??= error));
    await eventually("they are sent or held back", () => failure ?? copiesOf(transactions.at(-1)) >= proxies.length);
    return failure;
  };
  return { client, proxies, clock, sign, send, framesOf, copiesOf };
}

test("trap: a cold client that bursts for 1.5 s before its first receipt loses nothing", async (t) => {
  const { clock, sign, send } = await connectStalled(t);
  for (const burst of await Promise.all(Array.from({ length: 6 }, () => sign(128)))) {
    assert.equal(await send(burst), undefined);
    clock.now += 300;
  }
});

test("a stalled network is sent the oldest frame again, and neither sent nor asked for the whole backlog many times", async (t) => {
  const { proxies, clock, sign, send, framesOf, copiesOf } = await connectStalled(t), firsts = [];
  for (let frame = 0; frame < 6; frame++) {
    const transactions = await sign(120);
    await send(transactions);
    firsts.push(transactions[0]);
  }
  const rounds = () => firsts.map((first) => copiesOf(first) / proxies.length);
  clock.now += 3001;
  await eventually("the credit is spent", () => rounds()[1] === 2);
  await sleep(200);
  assert.deepEqual(rounds(), [2, 2, 1, 1, 1, 1]);
  assert.ok(framesOf(WATCH).length <= 3 + firsts.length, `${framesOf(WATCH).length} watches`);
  clock.now += 100;
  await eventually("time has paid for the next", () => rounds()[2] === 2);
  assert.deepEqual(rounds(), [2, 2, 2, 1, 1, 1]);
});
