// The machines and networks that traders really have.
import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import net from "node:net";
import { join } from "node:path";
import { after, before, test as nodeTest } from "node:test";
import tls from "node:tls";
import { Client, Genesis, Key } from "../dist/index.js";
import { openPage } from "./support/browser.js";
import { eventually, failsToConnect, HANG_MS, Localnet, packageDir, run } from "./support/network.js";

const test = (name, body) => nodeTest(name, { timeout: HANG_MS }, body);
let network, genesis;
before(async () => (genesis = Genesis.parse((network = await Localnet.start()).file)));
after(() => network.remove());

async function listen(t, server, host = "127.0.0.1", port = 0) {
  await once(server.listen(port, host), "listening");
  t.after(() => server.close());
  return server.address().port;
}

/** Joins a connection to the first operator, and takes the prefix /tw off its paths. */
function pass(socket) {
  const node = net.connect(new URL(genesis.operators[0].clientUrl).port, "127.0.0.1");
  socket.on("data", (data) => node.write(data.toString("latin1").replace(/^GET \/tw\//, "GET /"), "latin1"));
  node.pipe(socket);
  for (const event of ["close", "error"]) for (const [one, other] of [[node, socket], [socket, node]]) one.on(event, () => other.destroy());
}

const failsThrough = (relay, cause) => failsToConnect((connectTimeoutMs) => Client.connect(genesis, { relays: [relay], connectTimeoutMs }), cause);

async function tradeThrough(relay) {
  const client = await Client.connect(genesis, { relays: [relay] });
  try {
    const { entry } = await client.submit(await client.sign(Key.generate(), "buy"));
    assert.deepEqual((await client.receipt(entry.id)).entry, entry);
  } finally {
    client.close();
  }
}

test("a genesis saved on Windows is the same network, as text or as bytes", async () => {
  const text = `\uFEFF${(await readFile(network.genesisPath, "utf8")).replaceAll("\n", "\r\n")}`;
  for (const file of [text, Buffer.from(text)]) assert.equal(Genesis.parse(file).network, genesis.network);
});

test("a URL may have an IPv6 address, a path prefix and a trailing slash", async (t) => {
  const port = await listen(t, net.createServer(pass), "::1").catch(() => undefined);
  await tradeThrough(port ? `http://[::1]:${port}/tw/` : `http://127.0.0.1:${await listen(t, net.createServer(pass))}/tw/`);
});

test("an operator with an unusable URL is only down", async (t) => {
  const [first, ...others] = network.file.operators;
  const client = await Client.connect(Genesis.parse({ ...network.file, operators: [{ ...first, client_url: `${first.client_url}/@op0` }, ...others] }));
  t.after(() => client.close());
  await eventually("the others are connected", () => client.status().every(({ connected }, seat) => connected === seat > 0));
});

test("a full door leads to the others", async (t) => {
  const [first, ...others] = network.file.operators;
  const port = await listen(t, createServer(({ url }, response) => {
    if (url === "/v1/doors") response.end(JSON.stringify({ doors: [first.client_url] }));
    else response.writeHead(503).end('{"error": {"code": "limit", "message": "this door is full"}}');
  }));
  const client = await Client.connect(Genesis.parse({ ...network.file, operators: [{ ...first, client_url: `http://127.0.0.1:${port}` }, ...others] }));
  t.after(() => client.close());
  await eventually("it is at the empty door", () => client.status()[0].door === first.client_url);
});

test("every address of a name is tried, even if one accepts and says nothing", async (t) => {
  const port = await listen(t, net.createServer((socket) => socket.resume().on("error", () => {})));
  if (!(await listen(t, net.createServer(pass), "127.0.0.3", port).catch(() => undefined))) return t.skip("this machine has only one loopback address");
  t.mock.method(dns, "lookup", async () => ["127.0.0.1", "127.0.0.2", "127.0.0.3"].map((address) => ({ address })));
  // Each has its own order.
  for (let i = 0; i < 4; i++) (await Client.connect(genesis, { relays: [`http://localhost:${port}`] })).close();
});

test("streams and lookups use the environment's proxy", async (t) => {
  const proxy = createServer().on("connect", ({ url }, socket) => {
    if (url !== "venue.invalid:80") return socket.end("HTTP/1.1 403 Forbidden\r\nContent-Length: 15\r\n\r\nnot on the list");
    socket.write("HTTP/1.1 200 OK\r\n\r\n");
    pass(socket);
  });
  const { env } = process;
  process.env = { HTTP_PROXY: `http://127.0.0.1:${await listen(t, proxy)}` };
  t.after(() => (process.env = env));
  await tradeThrough("http://venue.invalid");
  await failsThrough("http://other.invalid", /403.*not on the list/);
});

test("a private authority is refused by name, and trusted through NODE_EXTRA_CA_CERTS", async (t) => {
  const [key, cert] = ["key.pem", "cert.pem"].map((name) => join(network.dir, name));
  await run("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", cert, "-subj", "/CN=a", "-addext", "subjectAltName=IP:127.0.0.1"]);
  const relay = `https://127.0.0.1:${await listen(t, tls.createServer({ key: await readFile(key), cert: await readFile(cert) }, pass))}`;
  await failsThrough(relay, /self.signed certificate/);
  const { stdout } = await run(process.execPath, ["--input-type=module", "-e", `
    import { Client, Genesis } from "./dist/index.js";
    const client = await Client.connect(Genesis.parse(${JSON.stringify(network.file)}), { relays: ["${relay}"] });
    console.log(await client.receipt("00".repeat(32)));
    client.close();`], { cwd: packageDir, env: { ...process.env, NODE_EXTRA_CA_CERTS: cert } });
  assert.equal(stdout, "undefined\n");
});

test("a failure to connect names its cause, in Node and in Chromium", async (t) => {
  const { page, close } = await openPage(join(packageDir, "dist/index.js"));
  t.after(close);
  for (const [cause, status, headers, body] of [
    [/limit: this door is full/, 503, {}, '{"error": {"code": "limit", "message": "this door is full"}}'],
    [/HTTP 403: "blocked by policy"/, 403, {}, "blocked by policy"],
    [/redirects are not followed/, 308, { location: "/moved" }, ""],
  ]) {
    const server = createServer((_, response) => response.writeHead(status, { ...headers, "access-control-allow-origin": "*" }).end(body));
    const relay = `http://127.0.0.1:${await listen(t, server)}`;
    await failsThrough(relay, cause);
    await failsToConnect(async (connectTimeoutMs) => {
      const { code, message } = await page.evaluate(([file, options]) => globalThis.app.Client.connect(globalThis.app.Genesis.parse(file), options)
        .catch(({ code, message }) => ({ code, message })), [network.file, { relays: [relay], connectTimeoutMs }]);
      throw Object.assign(new Error(message), { code });
    }, cause);
  }
});
