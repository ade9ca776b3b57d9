// What a sweep touches, and how many IDs a connection is asked to watch.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Flight } from "../dist/flight.js";
import { Outbox } from "../dist/outbox.js";
import { Sweep } from "../dist/sweep.js";

const ID = "00".repeat(32);

function flightOf(count) {
  const flight = Object.assign(new Flight(), { attempts: 1, late: true });
  for (let serial = 1; serial <= count; serial++) flight.add({ id: ID, serial, flight, expiry: 30_000, deadline: 40_000, transaction: { bytes: [] } });
  return flight;
}

test("trap: in a stall a sweep reads only refused flights, rests even those, and still sends all again in order", (t) => {
  let now = 0;
  const judged = [], resent = [];
  t.mock.method(performance, "now", () => now);
  const flights = [flightOf(100), flightOf(100), flightOf(100)], nothing = () => {};
  flights[1].refused = true;
  const nodes = { faulty: 1, links: [], now: () => now, writable: () => [], shedding: () => false };
  const outbox = { flights, reroute: nothing, watch: nothing, flush: nothing, retry: (due) => resent.push(due) };
  const sender = { outbox, sequels: [], judge: ({ flight }) => void judged.push(flight) };
  for (now = 4000; now < 5000; now += 50) {
    if (now === 4100) flights[2].rest = 0;
    new Sweep(nodes, sender, 10_000).run();
  }
  assert.deepEqual([new Set(judged), judged.length], [new Set([flights[1]]), 4 * 100]);
  assert.deepEqual(resent, Array(20).fill(flights));
});

test("trap: a connection watches no more than a loaded door would read", (t) => {
  let now = 0, frames = 0;
  t.mock.method(performance, "now", () => now);
  const outbox = new Outbox({}), flight = flightOf(1000), link = { send: () => frames++ }, askAll = () => {
    for (frames = 0; outbox.ask(flight, link););
    return frames;
  };
  assert.equal(askAll(), 25);
  now += 1000;
  assert.equal(askAll(), 5);
  outbox.answered(link, 2000);
  assert.equal(askAll(), 2);
});

test("the Watches of a dead chain gather for one frame, and a short frame counts as ten IDs", (t) => {
  let frames = 0;
  t.mock.method(performance, "now", () => 0);
  const outbox = new Outbox({}), link = { send: () => frames++ };
  for (let bundle = 0; bundle < 991; bundle++) assert.ok(outbox.ask(flightOf(1), link, true));
  outbox.askGathered();
  assert.equal(frames, 1);
  for (frames = 0; outbox.ask(flightOf(1), link););
  assert.equal(frames, 2400);
});

test("other nodes are asked only about a chain's first bundle", (t) => {
  t.mock.method(performance, "now", () => 1500);
  const flights = [flightOf(1), flightOf(1)], nothing = () => {}, asked = [];
  const chain = { inLine: () => true, leads: ({ first }) => first, needs: () => false, wants: () => false };
  flights.forEach((flight, index) => (flight.bundle = { chain, parcel: { first: index === 0, refusal: "not_enabled" } }));
  const outbox = { flights, reroute: nothing, watch: (_flight, _links, count) => asked.push(count), flush: nothing };
  new Sweep({ faulty: 1, links: [], now: () => 1500, writable: () => [], shedding: () => false }, { outbox, sequels: [] }, 10_000).run();
  assert.deepEqual(asked, [3, 1]);
});

test("what has expired is asked about once, though the budget is spent", (t) => {
  let now = 0, frames = 0;
  t.mock.method(performance, "now", () => now);
  const nothing = () => {}, links = Array.from({ length: 5 }, () => ({ send: () => frames++, refresh: nothing, doors: { connectMs: 0 } }));
  const nodes = { faulty: 1, links, now: () => now, writable: () => links, shedding: () => false };
  const outbox = Object.assign(new Outbox(nodes), { reroute: nothing, flush: nothing, retry: nothing });
  outbox.flights.add(Object.assign(flightOf(10), { watchers: new Set([links[0]]) }));
  for (now = 29_000; now < 35_000; now += 50) new Sweep(nodes, { outbox, sequels: [], restraint: { payWatches: () => false } }, 10_000).run();
  assert.equal(frames, 1);
});

test("a call that a node says has expired seeks its proof at once", (t) => {
  t.mock.method(performance, "now", () => 0);
  const nothing = () => {}, flights = [flightOf(1), flightOf(1)], sought = [];
  for (const pending of Object.assign(flights[1], { refused: true }).pending) pending.refusals = new Map([[{}, "expired"]]);
  const nodes = { faulty: 1, links: [], now: () => 30_500, time: () => 30_100, writable: () => [], shedding: () => false, refresh: nothing, outage: () => "" };
  const outbox = { flights, reroute: nothing, watch: nothing, flush: nothing, retry: nothing };
  new Sweep(nodes, { outbox, sequels: [], limits: {}, judge: nothing, awaitOutcome: ({ flight }) => sought.push(flight) }, 10_000).run();
  assert.ok(sought.length === 1 && sought[0] === flights[1]);
});
