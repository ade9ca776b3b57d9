// Grants that ethers and Chromium sign, judged by the vectors and by the example order book on a running network.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { Wallet } from "ethers";
import { Genesis, passkeyOwner, signGrant, signRevocation, walletOwner } from "../dist/index.js";
import { openPage } from "./support/browser.js";
import { HANG_MS, Localnet, packageDir, run } from "./support/network.js";
import { vectors } from "./support/vectors.js";

const root = join(packageDir, "../..");
const grants = JSON.parse(await readFile(join(root, "grant/testdata/grants.json"), "utf8"));
const genesis = Genesis.parse(vectors.genesis);

test("a wallet signs the vectors, whether it counts v from 27 or from 0", async () => {
  const signed = grants.valid.filter(({ secret }) => secret);
  assert.ok(signed.length > 0);
  for (const { secret, owner: account, key, expiry_ms: expiry, payload } of signed) {
    for (const style of [(signature) => signature, (signature) => signature.replace(/1b$/, "00").replace(/1c$/, "01")]) {
      const wallet = new Wallet(secret), terms = { venue: grants.venue.name, key: Buffer.from(key, "hex"), expiry };
      const owner = walletOwner(wallet.address, ({ domain, types, message }) => wallet.signTypedData(domain, types, message).then(style));
      assert.equal(owner.account, account);
      assert.equal(Buffer.from(await (expiry ? signGrant : signRevocation)(genesis, owner, terms)).toString("hex"), payload);
    }
  }
});

test("bad input gets an error that names it", async () => {
  const owner = walletOwner(`0x${"11".repeat(20)}`, async () => "0x1234"), terms = { venue: "v", key: new Uint8Array(32), expiry: 1.8e12 };
  for (const change of [{ expiry: 0 }, { expiry: 1.8e9 }, { expiry: 2 ** 47 }, { expiry: undefined }, { key: "ab" }, { venue: undefined }]) {
    await assert.rejects(signGrant(genesis, owner, { ...terms, ...change }), { code: "malformed", message: new RegExp(Object.keys(change)[0]) });
  }
  await assert.rejects(signGrant(genesis, owner, terms), /65 bytes/);
  assert.throws(() => walletOwner("0x11"), /address/);
  assert.throws(() => passkeyOwner({ id: "00" }), /publicKey/);
});

test("the example order book", { timeout: HANG_MS }, async (t) => {
  const network = await Localnet.start(), binary = join(network.dir, "orderbook");
  const { page, errors, close } = await openPage(join(packageDir, "dist/index.js"));
  let book = undefined;
  t.after(async () => {
    if (book?.kill()) await once(book, "exit");
    await Promise.all([close(), network.remove()]);
  });
  const origin = `http://localhost:${new URL(page.url()).port}`; // passkeys need a host name
  await run("go", ["build", "-o", binary, "./examples/orderbook"], { cwd: root });
  book = spawn(binary, ["-genesis", network.genesisPath, "-origin", origin], { cwd: network.dir });
  const lines = createInterface(book.stdout)[Symbol.asyncIterator]();
  const says = async (...events) => {
    for (const event of events) assert.match((await lines.next()).value, new RegExp(event));
  };

  await t.test("takes the manual's example", async () => {
    const example = /```js\n(.*?)```/s.exec(await readFile(join(root, "docs/grants.md"), "utf8"))[1].replace("localnet/genesis.json", network.genesisPath);
    const { stdout } = await run(process.execPath, ["--input-type=module", "-e", `${example}console.log(wallet.address)`], { cwd: packageDir });
    const account = stdout.slice(2, 10).toLowerCase();
    await says(`granted \\w+ for ${account}`, `resting ${account}/\\d+: buy`, `revoked \\w+ for ${account}`);
  });

  await t.test("takes a passkey in Chromium", async () => {
    await page.goto(origin);
    const session = await page.context().newCDPSession(page);
    await session.send("WebAuthn.enable");
    await session.send("WebAuthn.addVirtualAuthenticator", {
      options: { protocol: "ctap2", transport: "internal", hasResidentKey: true, hasUserVerification: true, isUserVerified: true },
    });
    const account = (await page.evaluate(tradeByPasskey, network.file)).slice(0, 8);
    await says(`granted \\w+ for ${account}`, `resting ${account}/\\d+: sell`, `revoked \\w+ for ${account}`, "ignored .*: the key is revoked");
    assert.deepEqual(errors, []);
  });
});

// This runs in the page.
async function tradeByPasskey(file) {
  const { Client, createPasskey, Genesis, Key, passkeyOwner, signGrant, signRevocation } = globalThis.app;
  const genesis = Genesis.parse(file), client = await Client.connect(genesis), stream = client.stream({ lifetimeMs: 25_000 });
  const owner = passkeyOwner(await createPasskey("trader")), signer = Key.generate();
  const terms = { venue: "orderbook", key: signer.publicKey, expiry: Date.now() + 3_600_000 };
  for (const payload of [await signGrant(genesis, owner, terms), "sell 1 at 200", await signRevocation(genesis, owner, terms), "sell 1 at 200"]) {
    await stream.submit({ signer, payload });
  }
  client.close();
  return owner.account;
}
