// The client on a network that has issuers.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { toHex } from "../dist/bytes.js";
import { Client, Genesis, Key } from "../dist/index.js";
import { Passes } from "../dist/passes.js";
import { eventually, HANG_MS, Localnet } from "./support/network.js";

const readVectors = async (name) => JSON.parse(await readFile(new URL(`../../../protocol/testdata/${name}.json`, import.meta.url), "utf8"));

test("passes are read as the vectors say", async () => {
  const [{ genesis }, vectors] = await Promise.all([readVectors("vectors"), readVectors("passes")]);
  const passes = new Passes(Genesis.parse(JSON.stringify(genesis)));
  for (const { pass, code } of vectors.invalid) await assert.rejects(passes.carry([vectors.pass, pass]), { code });
  assert.equal(passes.frames.size, 0);
  await passes.carry([`${vectors.pass}\r\n`]);
  assert.deepEqual([...passes.frames.values()].map((frame) => toHex(frame)), [vectors.frames[0].bytes]);
});

test("a pass covers what the free part cannot, and a new one replaces it", { timeout: HANG_MS }, async (t) => {
  const network = await Localnet.start();
  t.after(() => network.remove());
  const client = await Client.connect(Genesis.parse(network.file));
  t.after(() => client.close());
  const issuer = (await network.command("keygen", "issuer.key")).trim(), key = Key.generate();
  for (const { name } of network.file.operators) {
    await writeFile(join(network.dir, "net", name, "issuers.toml"), `free_calls = 200\n[[issuer]]\nkey = "${issuer}"\ncalls = 10000\n`);
  }
  // So many calls are more than an operator's whole burst of the free part.
  const outcome = async (lifetimeMs) => {
    try {
      await client.stream({ lifetimeMs }).submit(Array.from({ length: 200 }, () => ({ signer: key, payload: "x" })));
      return "ordered";
    } catch (error) {
      return error.refusal ?? error.code;
    }
  };
  const carry = async (...flags) => client.carry(await network.command("pass", "issue", ...flags, toHex(key.publicKey)));
  await eventually("a pass is needed", async () => (await outcome(500)) === "no_pass");
  await carry("--calls", "10", "--for", "1h");
  await eventually("the pass is too small", async () => (await outcome(500)) === "over_pass");
  await carry("--calls", "1000", "--for", "2h");
  await carry("--calls", "10", "--for", "1h"); // it expires sooner, so it does not count
  await network.command("keygen", "next.key"); // the network does not name it yet
  await carry("--key", "next.key", "--calls", "1000");
  await eventually("the pass covers it", async () => (await outcome(5000)) === "ordered");
});
