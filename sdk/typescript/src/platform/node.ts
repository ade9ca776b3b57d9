// What differs between runtimes, for Node. See web.ts.
import { hash } from "node:crypto";
import dns from "node:dns/promises";
import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import { isIP, type LookupFunction } from "node:net";
import { HttpsProxyAgent } from "https-proxy-agent";
import WebSocket from "ws";
import type { Route } from "../doors.js";
import { explain, messageOf } from "../errors.js";
import { proxyFor } from "./node-proxy.js";
import { type Answer, closedWith, MAX_NODE_FRAME, type Socket, type SocketEvents } from "./socket.js";

export function sha256(bytes: Uint8Array): Uint8Array {
  // Asking for a Buffer costs several times the hash of a short input. A string and a small array stay on the heap.
  const text = hash("sha256", bytes, "binary"), digest = new Uint8Array(32);
  for (let i = 0; i < digest.length; i++) digest[i] = text.charCodeAt(i);
  return digest;
}

export function toHex(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("hex");
}

/** Tunnels through the environment's proxy, if it names one for this URL. */
function tunnel(url: string): { agent?: http.Agent } {
  const proxy = proxyFor(new URL(url));
  if (!proxy) return {};
  // The value is not quoted, since it may hold a password.
  if (!/^https?:/i.test(proxy) || !URL.canParse(proxy)) throw new Error("HTTPS_PROXY or HTTP_PROXY is not an http or https URL");
  return { agent: new HttpsProxyAgent(proxy) };
}

const lookups = new Map<string, Promise<string[]>>();

/** Node runs two lookups at a time and can cancel none. So all who want a name share one, and a slow name leaves room for the rest. */
function addressesOf(hostname: string): Promise<string[]> {
  const lookup = lookups.get(hostname)
    ?? dns.lookup(hostname, { all: true }).then((found) => found.map(({ address }) => address)).finally(() => lookups.delete(hostname));
  lookups.set(hostname, lookup);
  return lookup;
}

/** Gives a connection the `pinned` address, or else those of its host. */
function lookupFor(pinned?: string): LookupFunction {
  return (hostname, { all }, done) => {
    (pinned ? Promise.resolve([pinned]) : addressesOf(hostname)).then((ips) => {
      const [first = ""] = ips;
      setImmediate(done, null, all ? ips.map((address) => ({ address, family: isIP(address) })) : first, isIP(first));
    }, (error: unknown) => setImmediate(done, error as Error, ""));
  };
}

/** Returns the IP addresses of a URL's host. Returns none if a proxy or the connection itself should resolve it. */
export async function resolve(url: string): Promise<string[]> {
  const { hostname } = new URL(url);
  if (hostname.startsWith("[") || proxyFor(new URL(url))) return [];
  return addressesOf(hostname).catch(() => []);
}

/** Returns what ends a request's leave to wait at a host, or nothing if too many wait there. */
export const leaveToWait: (host: string) => Promise<(() => void) | undefined> = () => Promise.resolve(() => undefined);

export async function request(url: string, headers: Record<string, string>, signal: AbortSignal, ip?: string): Promise<Answer> {
  // Node keeps idle connections by `hostname`, and checks a certificate against the Host header.
  const pinned = ip ? { hostname: ip, headers: { ...headers, host: new URL(url).host } } : {};
  const call = (url.startsWith("https:") ? https : http).get(url, { headers, signal, lookup: lookupFor(), ...pinned, ...tunnel(url) });
  call.on("error", () => undefined); // After the answer has begun, its body has the error.
  const [answer] = (await once(call, "response")) as [http.IncomingMessage];
  return { status: answer.statusCode ?? 0, location: answer.headers.location, body: answer };
}

export function openSocket({ door, ip, settled }: Route, events: SocketEvents): Socket {
  const socket = new WebSocket(door.streamUrl({ login: false, settled }), {
    headers: door.headers, maxPayload: MAX_NODE_FRAME, perMessageDeflate: false, lookup: lookupFor(ip), ...tunnel(door.url),
  });
  socket.on("unexpected-response", (_, answer) => {
    let body = "";
    answer.on("data", (chunk: Buffer) => (body += chunk.toString()).length > 1024 && answer.destroy());
    answer.on("close", () => { events.closed(explain(answer.statusCode ?? 0, answer.headers.location, body).message); });
  });
  socket.on("message", (data: Buffer, binary) => {
    // Not a Buffer, whose slice() shares memory where a Uint8Array's copies.
    events.message(new Uint8Array(data.buffer, data.byteOffset, binary ? data.length : 0));
  });
  socket.on("error", (error) => {
    events.closed(messageOf(error));
  });
  socket.on("close", (code, reason) => {
    events.closed(closedWith(code, reason.toString()));
  });
  return {
    get bufferedAmount() {
      return socket.bufferedAmount;
    },
    send: (frame) => {
      socket.send(frame);
    },
    close: () => {
      socket.terminate();
    },
  };
}
