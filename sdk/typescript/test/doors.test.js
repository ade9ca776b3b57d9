// Doors that die or hang, as real processes, under clients in Node and in Chromium.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Address } from "../dist/address.js";
import { Doors } from "../dist/doors.js";
import * as app from "../dist/index.js";
import { openPage } from "./support/browser.js";
import { eventually, HANG_MS, Localnet, packageDir } from "./support/network.js";

/** Waits until a door lists another, and returns that one's URL. */
async function otherDoor(door) {
  let other;
  const list = () => fetch(`${door}/v1/doors`).then((answer) => answer.json(), (error) => assert.fail(`${door}: ${error.cause}`));
  await eventually("another door is listed", async () => (other = (await list()).doors.find((url) => url !== door)));
  return other;
}

for (const runtime of ["Node", "Chromium"]) {
  for (const signal of ["SIGKILL", "SIGSTOP"]) {
    test(`in ${runtime}, clients spread over the doors, and leave in order those that get ${signal}`, { timeout: HANG_MS }, async (t) => {
      // The browser comes first: it raises its own priority, and on few cores its start leaves operators behind.
      let call = (work, argument) => work(argument);
      globalThis.app = app;
      if (runtime === "Chromium") {
        const { page, close } = await openPage(join(packageDir, "dist/index.js"));
        t.after(close);
        call = (work, argument) => page.evaluate(work, argument);
      }
      const network = await Localnet.start(5, 1), doors = await network.doorProcesses();
      const resume = () => signal === "SIGSTOP" && doors.forEach((id) => process.kill(id, "SIGCONT"));
      t.after(() => (globalThis.traders?.forEach(({ client, timer }) => (clearInterval(timer), client.close())), resume(), network.remove()));
      assert.equal(doors.length, 5);
      // The genesis leads to the doors that will fail, so a client has only the list to go by.
      const operators = await Promise.all(network.file.operators.map(async (operator) => ({ ...operator, client_url: await otherDoor(operator.client_url) })));
      await Promise.all(operators.map(({ client_url }) => otherDoor(client_url)));
      await call(connect, { file: { ...network.file, operators }, connectTimeoutMs: HANG_MS });
      const spread = await call(atHome);
      assert.ok(spread.includes(true) && spread.includes(false));
      await call(start);
      await sleep(1000);
      for (const id of doors) process.kill(id, signal);
      await sleep(3000);
      await eventually("all have left", async () => !(await call(atHome)).includes(true));
      resume(); // a paused door now hands over what it had not read
      await sleep(500);
      for (const { ids, receipts, longestMs } of await call(finish)) {
        const positions = receipts.map(({ entry }) => entry.position);
        assert.deepEqual(positions, positions.toSorted((a, b) => a - b));
        for (const [index, id] of ids.entries()) await app.verifyReceipt(app.Genesis.parse(network.file), receipts[index], id);
        t.diagnostic(`${ids.length} calls; the longest wait was ${Math.round(longestMs)} ms`);
      }
    });
  }
}

/** A client counts a door's silence in beats, which a thread that is never idle hardly gets. So a trader skips its turn while the thread is nearly full. */
function restWhileBusy() {
  let since;
  return () => {
    if (since && performance.eventLoopUtilization(since).utilization > 0.75) return true;
    since = performance.eventLoopUtilization();
    return false;
  };
}

test("clients come back to a door that was away, and keep their order", { timeout: HANG_MS }, async (t) => {
  const network = await Localnet.start(5, 1), [door] = await network.doorProcesses(), { returnMs } = Doors;
  t.after(() => {
    Doors.returnMs = returnMs;
    globalThis.traders?.forEach(({ client, timer }) => (clearInterval(timer), client.close()));
    process.kill(door, "SIGCONT");
    return network.remove();
  });
  [globalThis.app, Doors.returnMs] = [app, 100];
  await Promise.all(network.file.operators.map(({ client_url }) => otherDoor(client_url)));
  // Of 32 clients, some draw the door that will hang.
  globalThis.traders = await Promise.all(Array.from({ length: 32 }, async () =>
    ({ everyMs: 200, rests: restWhileBusy(), client: await app.Client.connect(app.Genesis.parse(network.file), { connectTimeoutMs: HANG_MS }), ids: [], receipts: [], longestMs: 0 })));
  const url = await network.urlOfDoor(door), there = () => globalThis.traders.filter(({ client }) => client.status().some((node) => node.door === url));
  await eventually("some are at the door", () => there().length > 0);
  const own = there();
  start();
  process.kill(door, "SIGSTOP");
  await eventually("all have left", () => there().length === 0);
  process.kill(door, "SIGCONT");
  await eventually("they are back, but for any that were only passing", () => there().filter((trader) => own.includes(trader)).length >= own.length / 2);
  const sent = own.map(({ ids }) => ids.length);
  await eventually("they have sent since", () => own.every(({ ids }, index) => ids.length > sent[index]));
  for (const { receipts } of await finish()) {
    const positions = receipts.map(({ entry }) => entry.position);
    assert.deepEqual(positions, positions.toSorted((a, b) => a - b));
  }
});

test("a stream that opens at an address which its seat has left is dropped", { timeout: HANG_MS }, async (t) => {
  const network = await Localnet.start(), { signal } = new AbortController();
  t.after(() => network.remove());
  const [old, moved] = network.file.operators.map(({ client_url }) => new Address(client_url, "home"));
  const doors = new Doors(app.Genesis.parse(network.file), old, false), opening = doors.connect(signal);
  doors.move(moved);
  await assert.rejects(opening.then((stream) => stream.close()));
  assert.equal(doors.current, moved);
});

test("a node cannot send its clients where they would not go", () => {
  const home = new Address("https://ann:pw@venue.example", "home");
  const kept = [
    "https://a.venue.example:7100/", "https://203.0.113.5/tw", "http://b.venue.example", "https://localhost", "https://127.0.0.1:7100", "https://[::1]",
    "https://10.0.0.1", "https://0x7f.1", "https://[fe80::1]", "https://ann:pw@c.venue.example", "https://d.venue.example/x?", "file:///x", "%",
  ].flatMap((url) => home.sibling(url) ?? []);
  assert.deepEqual(kept.map(({ url, headers }) => [url, headers]), [["https://a.venue.example:7100", {}], ["https://203.0.113.5/tw", {}]]);
});

// These run in either runtime.

/** A client rightly stays at the first door if the one that it drew is slow. It counts that time in beats, so these stop, and the lot alone decides. */
async function connect({ file, connectTimeoutMs }) {
  const { Client, Genesis } = globalThis.app, { setInterval } = globalThis;
  globalThis.setInterval = (beat, ms) => setInterval(() => globalThis.setInterval === setInterval && beat(), ms);
  try {
    // Makers, and clients that send too seldom to get Heads.
    globalThis.traders = await Promise.all([10, 100, 400, 400, 700, 700].map(async (everyMs) =>
      ({ everyMs, client: await Client.connect(Genesis.parse(file), { connectTimeoutMs }), ids: [], receipts: [], longestMs: 0 })));
    while (!globalThis.traders.every(({ client }) => client.status().every(({ ready }) => ready))) await new Promise((resolve) => setTimeout(resolve, 20));
  } finally {
    globalThis.setInterval = setInterval;
  }
}

function start() {
  for (const trader of globalThis.traders) {
    const { client, everyMs } = trader, key = globalThis.app.Key.generate();
    // Fast traders need a stream to keep their order.
    const life = { lifetimeMs: 29_000 }, stream = everyMs < 400 && client.stream(life);
    const send = async () => {
      if (!stream) return client.sign(key, "quote", life).then((transaction) => [transaction.id, client.submit(transaction)]);
      const ticket = stream.send({ signer: key, payload: "quote" });
      return [(await ticket.ids())[0], ticket.wait().then(([receipt]) => receipt)];
    };
    trader.timer = setInterval(() => trader.rests?.() || trader.receipts.push(send().then(async ([id, outcome]) => {
      const sent = performance.now();
      trader.ids.push(id);
      const receipt = await outcome;
      trader.longestMs = Math.max(trader.longestMs, performance.now() - sent);
      return receipt;
    })), everyMs);
  }
}

function atHome() {
  return globalThis.traders.flatMap(({ client }) => client.status().map(({ url, door }) => url === door));
}

function finish() {
  return Promise.all(globalThis.traders.map(async (trader) => {
    clearInterval(trader.timer);
    const receipts = await Promise.all(trader.receipts).finally(() => trader.client.close());
    return { ids: trader.ids, receipts, longestMs: trader.longestMs };
  }));
}
