// Bundles, against the vectors that Go makes.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Bundle } from "../dist/bundle/bundle.js";
import { verifyCall } from "../dist/bundle/call.js";
import { checkCall as checked, Draft } from "../dist/bundle/draft.js";
import { openBundlePage, verifyBundles } from "../dist/bundle/frames.js";
import { callId, Header } from "../dist/bundle/header.js";
import { fromHex, toHex } from "../dist/bytes.js";
import { Decoder, submitBundleFrame } from "../dist/frames.js";
import { Genesis, Key, TidewaterError, verifyReceipt } from "../dist/index.js";
import { openReceipts } from "../dist/proof.js";
import { bundleVectors, vectors } from "./support/vectors.js";

const genesis = Genesis.parse(vectors.genesis), { bundles, entries } = bundleVectors;
const expiry = bundles[0].expiry_ms, key = Key.generate();

async function signBundle({ calls, expiry, after }) {
  const draft = new Draft(genesis, calls.map((call) => checked(genesis, call)));
  return Bundle.parse(genesis, await draft.sign(draft.link(expiry, after)));
}

const sign = (sizes, fields) => signBundle({ expiry, calls: sizes.map((size, nonce) => ({ signer: key, nonce, payload: new Uint8Array(size) })), ...fields });

const checkBundle = async (bytes) => Bundle.parse(genesis, bytes).verify();
const checkCall = (bytes, { positions }) => verifyCall(genesis, bytes, entries[positions[0]]);

async function checkFrame(bytes, { positions }) {
  const decoder = new Decoder(genesis);
  decoder.decode(fromHex(bundleVectors.certificate));
  const { page, receipts } = decoder.decode(bytes);
  const opened = page ? (await openBundlePage(genesis, page, page.start)).entries : (await openReceipts(genesis, receipts.proven(), () => true)).map(({ entry }) => entry);
  if (page) await verifyBundles(page);
  assert.deepEqual(opened.map(({ position, batch, time, id, ref }) => ({ position, batch, time, id, ref })), positions.map((at) => entries[at]));
}

const verdictOf = (checking) => checking.then(() => "valid", (error) => (error instanceof TidewaterError ? error.code : assert.fail(error)));

test("every section of the bundles' vectors is known here", () => {
  assert.deepEqual(Object.keys(bundleVectors), ["bundles", "invalid_headers", "invalid_bundles", "entries", "receipt", "certificate", "frames", "call_proofs", "submits"]);
});

test("signing a bundle gives the same bytes and IDs as Go", async () => {
  for (const { calls, expiry_ms, after, bytes } of bundles) {
    const given = calls.map(({ seed, nonce, payload }) => ({ signer: Key.fromSeed(fromHex(seed)), nonce: BigInt(nonce), payload: fromHex(payload) }));
    assert.equal(toHex((await signBundle({ calls: given, expiry: expiry_ms, after })).bytes), bytes);
    const read = Bundle.parse(genesis, Buffer.from(bytes, "hex"));
    await read.verify();
    assert.deepEqual([read.header.expiry, read.header.after], [expiry_ms, after]);
    assert.deepEqual(read.calls, given.map(({ signer, nonce, payload }) => ({ account: signer.publicKey, nonce, payload })));
    assert.deepEqual(calls.map((_, index) => toHex(callId(read.header.id, index))), calls.map(({ id }) => id));
  }
});

for (const [section, check] of Object.entries({
  invalid_headers: async (bytes) => new Header(genesis, bytes), invalid_bundles: checkBundle, frames: checkFrame, call_proofs: checkCall,
})) {
  test(`${section} get the same verdicts as in Go`, async () => {
    for (const vector of bundleVectors[section]) assert.equal(await verdictOf(check(fromHex(vector.bytes), vector)), vector.verdict, vector.name);
  });
}

test("a bundle is framed as in Go", () => {
  for (const { bytes, ...flags } of bundleVectors.submits) assert.equal(toHex(submitBundleFrame(fromHex(bundles[0].bytes), flags)), bytes);
});

test("a call's receipt is like any other", async () => {
  assert.deepEqual((await verifyReceipt(genesis, bundleVectors.receipt, bundles[1].calls[2].id)).entry, entries[3]);
});

const named = (name) => bundleVectors.frames.find((frame) => frame.name === name);
for (const [what, vector, check, first] of [
  ["a bundle", bundles[1], checkBundle, 0],
  ["a call's proof", bundleVectors.call_proofs[3], checkCall, 0],
  ["a page", named("a page inside a bundle"), checkFrame, 1],
  ["receipts", named("receipts of two bundles"), checkFrame, 1],
]) {
  test(`${what} with any byte changed, or cut anywhere, is refused with a code`, async () => {
    const bytes = fromHex(vector.bytes);
    for (let at = first; at < bytes.length; at++) {
      for (const damaged of [bytes.slice(0, at), bytes.with(at, bytes[at] ^ 1), bytes.with(at, bytes[at] ^ 0xff)]) {
        assert.notEqual(await verdictOf(check(damaged, vector)), "valid", `byte ${at}`);
      }
    }
  });
}

test("trap: a bundle has a limit in bytes", async () => {
  const full = Array(63).fill(4096), rest = (256 << 10) - 88 - 96 - 64 * 14 - 63 * 4096;
  assert.equal((await sign([...full, rest])).bytes.length, 256 << 10);
  assert.equal((await sign(Array(1024).fill(0))).calls.length, 1024);
  for (const sizes of [[...full, rest + 1], Array(1025).fill(0), [4097]]) await assert.rejects(sign(sizes), { code: "too_large" });
  await assert.rejects(sign([]), { code: "malformed" });
});

test("trap: expiries never fall along a chain, and format 1 is no predecessor", async () => {
  await assert.rejects(sign([0], { after: bundles[0].calls[0].id, expiry: expiry - 1 }), /may not expire before/);
  await assert.rejects(sign([0], { after: vectors.transactions[0].id }), /only come after another bundle/);
});

test("trap: a wallet that signs wrongly fails the whole bundle", async () => {
  const wallet = { publicKey: Key.generate().publicKey, sign: (message) => key.sign(message) };
  const calls = [key, wallet].map((signer) => ({ signer, nonce: 0, payload: new Uint8Array(0) }));
  await assert.rejects(sign([], { calls }), { code: "bad_signature" });
});
