// How each runtime reaches a node.
import assert from "node:assert/strict";
import callbackDns from "node:dns";
import dns from "node:dns/promises";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Address } from "../dist/address.js";
import * as node from "../dist/platform/node.js";
import * as web from "../dist/platform/web.js";
import { openPage } from "./support/browser.js";

const failureOf = (platform, url) => new Promise((closed) => {
  const socket = platform.openSocket({ door: new Address(url, "a door") }, {
    closed: (cause) => {
      closed(cause);
      socket.close();
    },
  });
});

test("in Node, all who wait for a slow name share one lookup", async (t) => {
  const url = "http://slow.invalid", failure = new Error("no name server answers");
  let giveUp;
  const silence = new Promise((_, reject) => (giveUp = reject));
  const lookups = [t.mock.method(dns, "lookup", () => silence), t.mock.method(callbackDns, "lookup", (...given) => silence.catch(given.at(-1)))];
  const waiting = [node.resolve(url), failureOf(node, url), failureOf(node, url), node.request(url, {}, t.signal).catch(({ message }) => message)];
  await setImmediate();
  giveUp(failure);
  assert.deepEqual(await Promise.all(waiting), [[], failure.message, failure.message, failure.message]);
  assert.deepEqual(lookups.map(({ mock }) => mock.callCount()), [1, 0]);
  lookups[0].mock.mockImplementation(async () => [{ address: "127.0.0.1" }]);
  assert.deepEqual(await node.resolve(url), ["127.0.0.1"]);
});

test("in a browser, a door that failed gets no WebSocket until it has a core", async (t) => {
  let opened = 0, hasCore = false;
  const { WebSocket } = globalThis;
  t.after(() => (globalThis.WebSocket = WebSocket));
  globalThis.WebSocket = class {
    constructor() {
      opened++;
      queueMicrotask(() => this.onclose({ code: 1006 }));
    }
    close() {}
  };
  t.mock.method(globalThis, "setTimeout", () => undefined);
  t.mock.method(globalThis, "fetch", async (url) => ({ status: hasCore || url.endsWith("/health/live") ? 200 : 503 }));
  for (let i = 0; i < 3; i++) await failureOf(web, "http://door.invalid");
  assert.equal(opened, 1);
  hasCore = true;
  await failureOf(web, "http://door.invalid");
  assert.equal(opened, 2);
});

test("in Chromium, all tabs share the places at which requests wait", async (t) => {
  const { page, close } = await openPage(fileURLToPath(new URL("../dist/platform/web.js", import.meta.url)));
  t.after(close);
  const [other] = await Promise.all([page.waitForEvent("popup"), page.evaluate(() => void globalThis.open("/"))]);
  await other.waitForFunction(() => globalThis.app);
  const take = (tab) => tab.evaluate(async () => (await Promise.all([1, 2].map(() => globalThis.app.leaveToWait("a host")))).filter(Boolean).length);
  assert.deepEqual([await take(page), await take(other)], [2, 1]);
});

test("a page that may use no locks keeps its own count", async () => {
  const releases = await Promise.all([1, 2, 3, 4].map(() => web.leaveToWait("a host")));
  assert.equal(releases.filter(Boolean).length, 3);
  releases.find(Boolean)();
  assert.ok(await web.leaveToWait("a host"));
});
