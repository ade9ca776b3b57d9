// Where HTTP requests go, and what their failures mean, against stand-ins for nodes.
import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { BEAT_MS, Connection } from "../dist/connection.js";
import { Genesis, verifyReceipt } from "../dist/index.js";
import { Nodes } from "../dist/nodes.js";
import { eventually, HANG_MS } from "./support/network.js";
import { vectors } from "./support/vectors.js";

const { genesis: file, handovers, receipts } = vectors.epochs;

async function serve(t, answer) {
  const server = createServer(answer).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return server.address().port;
}

/** Returns the URL of a node that fails its first request, and then gives handovers. */
async function failingOnce(t) {
  let requests = 0;
  return `http://127.0.0.1:${await serve(t, ({ url }, response) => {
    const handover = handovers.find(({ committee }) => url.endsWith(`/${committee.epoch}`));
    response.writeHead(requests++ === 0 ? 502 : handover ? 200 : 404).end(JSON.stringify(handover));
  })}`;
}

test("requests go to the address that the stream chose", { timeout: HANG_MS }, async (t) => {
  const host = `doors.test:${await serve(t, ({ headers }, response) => response.end(JSON.stringify(headers.host)))}`;
  const lookup = t.mock.method(dns, "lookup", async () => Array(2).fill({ address: "127.0.0.1" }));
  t.mock.method(Connection.prototype, "greet", async () => undefined);
  const [{ doors }] = new Nodes(Genesis.parse(file), [`http://${host}`]).links;
  (await doors.connect(t.signal)).close();
  lookup.mock.mockImplementation(() => Promise.reject(new Error("it went by name")));
  assert.equal(await doors.get("/", t.signal), host);
});

test("a thread that is never idle still leaves a silent node, but only after reading its socket", async (t) => {
  let now = 0;
  const connection = new Connection(Genesis.parse(file), { door: new Nodes(Genesis.parse(file), [`http://127.0.0.1:${await serve(t, () => undefined)}`]).links[0].doors.home });
  const close = t.mock.method(connection, "close"), closed = [];
  t.after(() => connection.close());
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const next = connection.next(3000).catch(() => undefined);
  for (let beat = 0; beat < 3; beat++) {
    now += 5000;
    t.mock.timers.tick(BEAT_MS);
    closed.push(close.mock.callCount() > 0);
  }
  assert.deepEqual(closed, [false, false, true]);
  await next;
});

test("a failed fetch of a handover is no false proof", { timeout: HANG_MS }, async (t) => {
  const { seats, links, genesis } = new Nodes(Genesis.parse(file), [await failingOnce(t)]);
  const verify = () => seats.verified(links[0], () => verifyReceipt(genesis, receipts[1]));
  await assert.rejects(verify(), { code: "unreachable" });
  await verify();
});

test("a client whose operators are behind asks again for a handover that it missed", { timeout: HANG_MS }, async (t) => {
  const client_url = await failingOnce(t), genesis = Genesis.parse({ ...file, operators: file.operators.map((operator) => ({ ...operator, client_url })) });
  const nodes = new Nodes(genesis);
  t.after(() => nodes.close());
  await nodes.seats.moved(nodes.links[0], genesis.epoch + 2);
  for (const link of nodes.links) Object.assign(link, { head: { ready: false }, connection: { probe() {}, close() {} } });
  nodes.attend();
  await eventually("it has the handovers", () => genesis.latest.epoch === genesis.epoch + 2);
});

test("an idle client dials before it refuses a call", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const [link] = new Nodes(Genesis.parse(file)).links;
  await link.pause(0, t.signal);
  assert.equal(link.reachable, false);
  now = 3000;
  assert.equal(link.reachable, true);
});
