// What differs between runtimes, for browsers. The "imports" of package.json choose between this file and node.ts.
import type { Socket, SocketEvents } from "./socket.js";

// Web Crypto's digest returns a promise, which costs more than hashing one node of a tree.
export { sha256 } from "@noble/hashes/sha2.js";
export { bytesToHex as toHex } from "@noble/hashes/utils.js";

export function openSocket(url: string, events: SocketEvents): Socket {
  const socket = new WebSocket(url);
  socket.binaryType = "arraybuffer";
  socket.onmessage = ({ data }) => {
    events.message(data instanceof ArrayBuffer ? new Uint8Array(data) : new Uint8Array());
  };
  socket.onclose = ({ code }) => {
    events.closed(`the connection closed with code ${code}`);
  };
  return socket;
}
