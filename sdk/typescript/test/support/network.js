// Runs the real tidewater program, and puts a proxy that can misbehave in front of each operator.
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import WebSocket, { WebSocketServer } from "ws";

export const run = promisify(execFile);
export const packageDir = fileURLToPath(new URL("../..", import.meta.url));

/** A wait that only a broken system outlasts. */
export const HANG_MS = 120_000;

const PROBE = Buffer.of(2, 0, 0, 0, 0), REFUSALS = 132;

export const refusal = (id, code) => Buffer.concat([Buffer.of(REFUSALS, 0, 0, 0, 1), Buffer.from(id, "hex"), Buffer.of(code)]);

export async function eventually(what, done) {
  for (const began = Date.now(); !(await done()); await sleep(20)) {
    if (Date.now() - began > HANG_MS) throw new Error(`gave up waiting until ${what}`);
  }
}

/**
 * Demands that `connect`, given a timeout, fails with a message that matches `cause`. It reports only what it has
 * heard by then, and always takes the whole time, so the timeout starts short and grows.
 */
export async function failsToConnect(connect, cause) {
  for (let connectTimeoutMs = 250; ; connectTimeoutMs *= 2) {
    const { code, message } = await connect(connectTimeoutMs).then(() => assert.fail("it connected"), (error) => error);
    assert.equal(code, "unreachable", message);
    if (cause.test(message) || connectTimeoutMs > HANG_MS / 8) return assert.match(message, cause);
  }
}

/** A `tidewater localnet` in a folder of its own. $TIDEWATER names the program; without it, it is built. */
export class Localnet {
  #process;

  static async start(operators = 5, doors = 0) {
    const network = new Localnet();
    [network.operators, network.doors] = [operators, doors];
    network.dir = await mkdtemp(join(tmpdir(), "tidewater-sdk-"));
    network.binary = process.env.TIDEWATER ?? join(network.dir, "tidewater");
    if (!process.env.TIDEWATER) await run("go", ["build", "-o", network.binary, "./cmd/tidewater"], { cwd: join(packageDir, "../..") });
    await network.resume();
    network.genesisPath = join(network.dir, "net", "genesis.json");
    network.file = JSON.parse(await readFile(network.genesisPath, "utf8"));
    return network;
  }

  async resume() {
    const child = spawn(this.binary, ["localnet", "-n", String(this.operators), "--doors", String(this.doors), "--dir", join(this.dir, "net"), "--port", "0"]);
    const stop = () => child.kill();
    process.once("exit", stop);
    child.once("exit", () => process.off("exit", stop));
    this.#process = child;
    let output = "";
    for (const pipe of [child.stdout, child.stderr]) pipe.on("data", (data) => (output += data));
    await eventually("the network is ready", () => {
      if (child.exitCode !== null) throw new Error(`tidewater localnet ended: ${output}`);
      return output.includes("Ready:");
    });
  }

  async stop() {
    if (this.#process.kill("SIGINT")) await once(this.#process, "exit");
  }

  async remove() {
    await this.stop();
    await rm(this.dir, { recursive: true });
  }

  /** Returns the IDs of the separate doors' processes. */
  async doorProcesses() {
    const { stdout } = await run("ps", ["-A", "-ww", "-o", "pid=,ppid=,args="]);
    return stdout.split("\n").map((line) => line.trim().split(/\s+/))
      .filter(([, parent, , command]) => Number(parent) === this.#process.pid && command === "door").map(([id]) => Number(id));
  }

  /** Returns the client URL of one of those. */
  async urlOfDoor(id) {
    const { stdout } = await run("ps", ["-ww", "-o", "args=", "-p", String(id)]);
    return /^url = .(.*).$/m.exec(await readFile(/--config (.*\.toml)/.exec(stdout)[1], "utf8"))[1];
  }

  /** Starts a follower for the length of a test, and returns its URL once it serves. */
  async follower(t, ...flags) {
    const probe = createServer();
    await once(probe.listen(0, "127.0.0.1"), "listening");
    const address = `127.0.0.1:${probe.address().port}`, data = await mkdtemp(join(this.dir, "follower-"));
    await once(probe.close(), "close");
    const child = spawn(this.binary, ["follow", "--genesis", this.genesisPath, "--data-dir", data, "--listen", address, ...flags], { stdio: "ignore" });
    t.after(async () => child.kill() && await once(child, "exit"));
    await eventually("the follower serves", () => {
      assert.equal(child.exitCode, null);
      return fetch(`http://${address}/health/serving`).then(({ ok }) => ok, () => false);
    });
    return `http://${address}`;
  }

  /** Runs a command of the program, and returns its output. */
  async command(...args) {
    return (await run(this.binary, args, { cwd: this.dir, env: { ...process.env, TIDEWATER_GENESIS: this.genesisPath } })).stdout;
  }

  /** Returns a proxy for each operator, and the genesis file that leads to them. */
  async proxied(t) {
    const proxies = await Promise.all(this.file.operators.map(({ client_url }) => Proxy.start(client_url)));
    t.after(() => proxies.forEach((proxy) => proxy.stop()));
    const operators = this.file.operators.map((operator, index) => ({ ...operator, client_url: proxies[index].url }));
    return { proxies, file: { ...this.file, operators } };
  }
}

export class Proxy {
  /** Every frame that clients sent, but for probes, which are counted and always pass. */
  received = [];
  probes = 0;
  /** Every Authorization header that clients sent. */
  logins = new Set();
  /** Each turns a frame into those to pass on. `connection` is scratch space, with the client's `url` and `socket`, and `reply` to answer it. */
  toNode = (frame) => [frame];
  toClient = (frame) => [frame];
  /** Turns the status and body of an HTTP answer into those to pass on. */
  answer = (status, body) => [status, body];
  /** Turns a selection into the bytes to pass on, or into a status and an error. */
  selection = (answer) => answer;
  down = false;
  /** A dial is never answered unless an earlier one still hangs. */
  hangs = false;
  #hung = new Set();

  static async start(target) {
    const proxy = new Proxy();
    proxy.server = createServer(async (request, response) => {
      try {
        if (proxy.down) throw new Error("down");
        proxy.logins.add(request.headers.authorization);
        const upstream = await fetch(target + request.url, request.method === "POST" ? { method: "POST", body: await buffer(request) } : {});
        if (upstream.ok && request.url.startsWith("/v1/selection")) {
          const passed = proxy.selection(Buffer.from(await upstream.arrayBuffer()));
          response.writeHead(passed.status ?? 200).end(passed.status ? JSON.stringify(passed) : passed);
          return;
        }
        const [status, body] = await proxy.answer(upstream.status, await upstream.json());
        response.writeHead(status).end(JSON.stringify(body));
      } catch {
        response.destroy();
      }
    });
    proxy.sockets = new WebSocketServer({ server: proxy.server, verifyClient: ({ req }, answer) => proxy.#hang(req.socket) || answer(!proxy.down) });
    proxy.sockets.on("connection", (client, { url, headers }) => {
      proxy.logins.add(headers.authorization);
      proxy.#join(client, new WebSocket(target.replace("http", "ws") + url), url);
    });
    await once(proxy.server.listen(0, "127.0.0.1"), "listening");
    proxy.url = `http://127.0.0.1:${proxy.server.address().port}`;
    return proxy;
  }

  #hang(socket) {
    if (!this.hangs || this.#hung.size > 0) return false;
    this.#hung.add(socket.resume().on("error", () => undefined).once("end", () => socket.destroy()).once("close", () => this.#hung.delete(socket)));
    return true;
  }

  #join(client, node, url) {
    const connection = { url, reply: (frame) => client.send(frame), socket: client };
    client.on("message", (frame) => {
      if (frame.equals(PROBE)) {
        this.probes++;
        node.send(frame);
        return;
      }
      this.received.push(frame);
      for (const passed of this.toNode(frame, connection)) node.send(passed);
    });
    node.on("message", (frame) => this.toClient(frame, connection).forEach(connection.reply));
    for (const event of ["close", "error"]) {
      client.on(event, () => node.terminate());
      node.on(event, () => client.terminate());
    }
  }

  /** Sends every client a frame, and resolves once they have read it. */
  async tell(frame) {
    await Promise.all([...this.sockets.clients].map((client) => {
      client.send(frame);
      client.ping();
      return once(client, "pong");
    }));
  }

  cut() {
    for (const client of this.sockets.clients) client.terminate();
  }

  stop() {
    this.cut();
    this.server.close();
    this.server.closeAllConnections();
  }
}
