// What differs between runtimes, for Node. See web.ts.
import { hash } from "node:crypto";
import WebSocket from "ws";
import { MAX_NODE_FRAME, type Socket, type SocketEvents } from "./socket.js";

export function sha256(bytes: Uint8Array): Uint8Array {
  // Asking for a Buffer costs several times the hash of a short input. A string and a small array stay on the heap.
  const text = hash("sha256", bytes, "binary"), digest = new Uint8Array(32);
  for (let i = 0; i < digest.length; i++) digest[i] = text.charCodeAt(i);
  return digest;
}

export function toHex(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("hex");
}

export function openSocket(url: string, events: SocketEvents): Socket {
  const socket = new WebSocket(url, { maxPayload: MAX_NODE_FRAME, perMessageDeflate: false });
  socket.on("message", (data: Buffer, binary) => {
    // Not a Buffer, whose slice() shares memory where a Uint8Array's copies.
    events.message(new Uint8Array(data.buffer, data.byteOffset, binary ? data.length : 0));
  });
  socket.on("error", (error) => {
    events.closed(error.message);
  });
  socket.on("close", (code) => {
    events.closed(`the connection closed with code ${code}`);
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
