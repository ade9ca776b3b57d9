// Checks an echo server with Node's own WebSocket, and prints how the stream closed.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";

const socket = new WebSocket(process.argv[2]);
socket.binaryType = "arraybuffer";
socket.onerror = (event) => assert.fail(event.message);
await once(socket, "open");
for (const size of [1, 125, 126, 65535, 65536, 1 << 20]) {
  const sent = randomBytes(size);
  socket.send(sent);
  const [{ data }] = await once(socket, "message");
  assert.ok(sent.equals(Buffer.from(data)), `${size} bytes came back changed`);
}
if (process.argv[3] === "client") socket.close(1000);
else socket.send(Buffer.from("close"));
const [{ code, reason, wasClean }] = await once(socket, "close");
console.log(code, reason, wasClean);
