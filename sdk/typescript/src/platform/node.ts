// What differs between runtimes, for Node. See web.ts.
import WebSocket from "ws";
import { MAX_NODE_FRAME, type Socket, type SocketEvents } from "./socket.js";

export { sha256 } from "@noble/hashes/sha2.js";
export { bytesToHex as toHex } from "@noble/hashes/utils.js";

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
