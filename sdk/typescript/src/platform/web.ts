// What differs between runtimes, for browsers. The "imports" of package.json choose between this file and node.ts.
import type { Address } from "../address.js";
import type { Route } from "../doors.js";
import { sleep } from "../wait.js";
import { type Answer, closedWith, type Socket, type SocketEvents, UNEXPLAINED } from "./socket.js";

// Web Crypto's digest returns a promise, which costs more than hashing one node of a tree.
export { sha256 } from "@noble/hashes/sha2.js";
export { bytesToHex as toHex } from "@noble/hashes/utils.js";

/** A browser looks names up by itself. */
export const resolve: (url: string) => Promise<string[]> = () => Promise.resolve([]);

/** A browser has six connections to a host, for all its tabs together, and lookups need some. */
const MAX_WAITING = 3;
const held = new Set<string>();

/** Takes a lock that the origin's tabs share, if it is free. A page that may use none, as over plain HTTP, always gets it. */
function tryLock(name: string): Promise<(() => void) | undefined> {
  return new Promise<(() => void) | undefined>((give, fail) => {
    navigator.locks.request(name, { ifAvailable: true }, (lock) => new Promise<void>((release) => {
      give(lock ? release : undefined);
      if (!lock) release();
    })).catch(fail);
  }).catch(() => () => undefined);
}

export const leaveToWait: (host: string) => Promise<(() => void) | undefined> = async (host) => {
  for (let place = 0; place < MAX_WAITING; place++) {
    const name = `tidewater ${host} ${place}`;
    if (held.has(name)) continue;
    held.add(name);
    const release = await tryLock(name);
    if (release) return () => { held.delete(name); release(); };
    held.delete(name);
  }
  return undefined;
};

export const request: (url: string, headers: Record<string, string>, signal: AbortSignal, ip?: string) => Promise<Answer> = async (url, headers, signal) => {
  const response = await fetch(url, { headers, signal, redirect: "manual" }), reader = response.body?.getReader();
  async function* body() {
    for (let chunk; (chunk = (await reader?.read())?.value);) yield chunk;
  }
  return { status: response.status, location: response.type === "opaqueredirect" ? "a URL that the browser hides" : undefined, body: body() };
};

// Chromium delays a new WebSocket by up to 5 s. The delay doubles with each socket that the page is opening, and with
// the ratio of failures to successes. So we open few at once, and a door that failed must first answer a plain HTTP
// request, which Chromium does not count.
const MAX_OPENING = 8;
/**
 * A socket that takes longer than this to open gives up its place, so that a few silent doors cannot hold up the rest.
 */
const PLACE_MS = 1000;
/**
 * A page's policy may forbid the plain request, so a failed door is dialled this often even without an answer to it.
 */
const DOUBT_MS = 60_000;
const doubted = new Set<string>(), waiting: (() => void)[] = [];
let opening = 0;

/** Waits for a place among those that are opening, and keeps it until `over` aborts. */
async function takePlace(over: AbortSignal): Promise<void> {
  if (opening < MAX_OPENING) opening++;
  else await new Promise<void>((proceed) => waiting.push(proceed));
  void sleep(PLACE_MS, over).then(() => {
    const next = waiting.shift();
    if (next) next();
    else opening--;
  });
}

/** Fails unless a door is up and has its core. /health/live passes without a core, and /health/serving fails where a stream would open. */
async function probe({ url, headers }: Address, signal: AbortSignal): Promise<void> {
  // A relay's password guard may not let a page read any status, so with a password any answer will do.
  const mode = headers.authorization ? "no-cors" : "cors";
  const { status } = await fetch(`${url}/v1/doors`, { method: "HEAD", mode, cache: "no-store", signal });
  if (status >= 500) throw new Error(`HTTP ${String(status)}`);
}

export function openSocket(route: Route, events: SocketEvents): Socket {
  const { door } = route, settled = new AbortController(), { signal } = settled;
  let socket: WebSocket | undefined;
  const open = async () => {
    if (doubted.has(door.url)) await probe(door, signal);
    await takePlace(signal);
    signal.throwIfAborted();
    socket = new WebSocket(door.streamUrl({ login: true, settled: route.settled }));
    socket.binaryType = "arraybuffer";
    let opened = false;
    socket.onopen = () => {
      opened = true;
      doubted.delete(door.url);
      settled.abort();
    };
    socket.onmessage = ({ data }) => {
      events.message(data instanceof ArrayBuffer ? new Uint8Array(data) : new Uint8Array());
    };
    socket.onclose = ({ code, reason }) => {
      if (!opened && !doubted.has(door.url)) {
        doubted.add(door.url);
        setTimeout(() => doubted.delete(door.url), DOUBT_MS);
      }
      events.closed(opened ? closedWith(code, reason) : UNEXPLAINED);
    };
  };
  open().catch((error: unknown) => {
    // The browser's message may quote the URL, password and all.
    events.closed(`${UNEXPLAINED} (${(error as Error).name})`);
  });
  return {
    get bufferedAmount() {
      return socket?.bufferedAmount ?? 0;
    },
    send: (frame) => socket?.send(frame),
    close: () => {
      settled.abort();
      socket?.close();
    },
  };
}
