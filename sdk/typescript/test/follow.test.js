// Reading from stand-ins for nodes, on a clock that moves only as they say.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { TidewaterError } from "../dist/errors.js";
import { follow } from "../dist/follow.js";
import { lookUp } from "../dist/lookup.js";
import { Nodes } from "../dist/nodes.js";

const SIZE = 100_000;

function unconnected(urls) {
  return new Nodes({ faulty: 1, latest: { operators: urls.map((clientUrl) => ({ clientUrl })) } });
}

/**
 * Reads the feed to its end from five nodes, nearest first, and returns how long that took. Each takes `dialMs` to
 * connect, and `pageMs` for a page of `entries`. One that `bursts` overflows the stream after each page.
 * With `handoverMs`, each page is of a new committee, which takes that long to get.
 */
async function timeToRead(t, conductOf, onPage) {
  let now = 0, pageEnd;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const nodes = unconnected(Array(5).fill("http://127.0.0.1:1"));
  const pass = (ms) => t.mock.timers.tick(((now += ms), ms));
  nodes.size = () => SIZE;
  nodes.seats.verified = async (link) => {
    const { handoverMs } = conductOf(nodes.links.indexOf(link), now);
    if (handoverMs) (pass(handoverMs), (nodes.genesis.latest = { ...nodes.genesis.latest }));
    return { next: pageEnd };
  };
  for (const [index, link] of nodes.links.entries()) {
    link.doors.connect = async (signal) => {
      const { dialMs = 10, pageMs = 10, entries = 1000, bursts, refuses } = conductOf(index, now);
      for (let left = dialMs; left > 0; left -= 10) if ((pass(10), signal.aborted)) throw new TidewaterError("unreachable", "no answer in time");
      return {
        overdueMs: 0,
        send: (frame) => (pageEnd = Number(Buffer.from(frame).readBigUInt64BE(1))),
        close() {},
        async next(limitMs) {
          if (refuses) return { kind: "error", code: refuses, message: "" };
          if (this.overflowed) throw new TidewaterError("unreachable", "overflow");
          pass(Math.min(pageMs, limitMs));
          if (pageMs > limitMs) throw ((this.overdueMs = limitMs), new TidewaterError("unreachable", "silent"));
          [pageEnd, this.overflowed] = [pageEnd + entries, bursts];
          return { kind: "page" };
        },
      };
    };
  }
  let over = false;
  const reading = (async () => {
    const feed = follow(nodes, 0);
    for await (const page of feed) if ((await onPage?.(feed)) || page.next >= SIZE) break;
  })().finally(() => (over = true));
  reading.catch(() => {});
  // The reader stops of itself only to sleep between rounds.
  for (await turn(); !over; await turn()) {
    if ((pass(250), now > 3_600_000)) nodes.close();
  }
  await reading;
  return now;
}

for (const [fault, conduct] of Object.entries({
  "passes its own bursts off as a slow reader": { dialMs: 2500, entries: 64, bursts: true },
  "gains slowly": { pageMs: 1000 },
  "takes its time over a handover for each page": { handoverMs: 1000 },
  "never finishes its greeting": { dialMs: 3_600_000 },
})) {
  test(`the feed leaves a node that ${fault}`, async (t) => {
    assert.ok(await timeToRead(t, (index) => (index === 0 ? conduct : {})) < 15_000);
  });
}

test("the feed gets through a line on which a page takes 16 s", async (t) => {
  assert.ok(await timeToRead(t, () => ({ pageMs: 16_000, entries: 10_000 })) < 200_000);
});

test("the feed waits for the one node that has not pruned to restart", async (t) => {
  await timeToRead(t, (index, now) => ({ refuses: index < 4 ? "pruned" : now < 10_000 && "behind" }));
});

test("one node cannot keep a reader from learning that the feed is pruned", async (t) => {
  await assert.rejects(timeToRead(t, (index) => ({ refuses: index < 4 ? "pruned" : "not_held" })), { code: "pruned" });
});

test("what a reader throws into the feed ends it", async (t) => {
  await timeToRead(t, () => ({}), async (feed) => (await assert.rejects(feed.throw(new Error("mine")), /mine/), true));
});

/** Returns nodes of which the second answers `second`, or never, and the rest have nothing. Their time limit never comes. */
async function answering(t, second) {
  const server = createServer(({ url }, response) => {
    if (!url.startsWith("/1/")) response.writeHead(404).end(JSON.stringify({ error: { code: "not_found", message: "" } }));
    else if (second) response.end(second);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  t.mock.timers.enable({ apis: ["setTimeout"] });
  return unconnected([0, 1, 2, 3, 4].map((index) => `http://127.0.0.1:${server.address().port}/${index}`));
}

test("a lookup does not wait for one silent node to learn that there is nothing", async (t) => {
  assert.equal(await lookUp(await answering(t), "/x", assert.fail), undefined);
});

test("a lookup ends with its signal while one node's answer is being checked", async (t) => {
  const nodes = await answering(t, "{}"), caller = new AbortController();
  nodes.links[1].doors.connectMs = -1;
  await assert.rejects(lookUp(nodes, "/x", () => new Promise(() => caller.abort(new Error("mine"))), caller.signal), /mine/);
});

test("a slow lookup probes the doors", async (t) => {
  const nodes = await answering(t), refresh = t.mock.method(nodes, "refresh"), lookup = lookUp(nodes, "/x", assert.fail);
  t.mock.timers.tick(500);
  await lookup;
  assert.equal(refresh.mock.callCount(), 1);
});

test("the feed leaves a node that is slow to give a handover", async (t) => {
  let asked;
  const request = new Promise((resolve) => (asked = resolve)), server = createServer(asked);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const nodes = unconnected(Array(5).fill(`http://127.0.0.1:${server.address().port}`)), { seats } = nodes, { verified } = seats;
  t.after(() => nodes.close());
  for (const link of nodes.links) link.doors.connect = async () => ({ overdueMs: 0, send() {}, close() {}, next: async () => ({ kind: "page" }) });
  nodes.genesis.latest.epoch = 0;
  seats.verified = (link, _, signal) => verified.call(seats, link, async () => {
    if (link === nodes.links[0]) throw new TidewaterError("unknown_committee", "");
    return { next: 1 };
  }, signal);
  const page = follow(nodes, 0).next();
  await request;
  t.mock.timers.tick(3000);
  assert.equal((await page).value.next, 1);
});

test("an idle reader asks for a handover when more than f operators have gone", async (t) => {
  const nodes = await answering(t, "{}"), learnt = new Promise((learn) => (nodes.genesis.learn = learn));
  for (const link of nodes.links) [link.connection, link.doors.connect] = [{ probe() {} }, () => new Promise(() => {})];
  nodes.links[1].doors.connectMs = -1;
  void follow(nodes, 0).next();
  nodes.links[0].connection = nodes.links[2].connection = undefined;
  t.mock.timers.tick(1000);
  assert.deepEqual(await learnt, {});
  nodes.close();
});
