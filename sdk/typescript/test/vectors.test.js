import assert from "node:assert/strict";
import { test } from "node:test";
import { concat, fromHex, Reader, tag, toHex, unsigned } from "../dist/bytes.js";
import { statement } from "../dist/certificate.js";
import { nodeCode } from "../dist/errors.js";
import { Decoder, followFrame, submitFrame, watchFrame } from "../dist/frames.js";
import { Genesis, Key, TidewaterError, Transaction, verifyReceipt } from "../dist/index.js";
import { openPage, openReceipts } from "../dist/proof.js";
import { foldPath, foldProof, leafHash } from "../dist/tree.js";
import { bundle } from "../support/build.js";
import { receiptTexts, vectors } from "./support/vectors.js";

const genesis = Genesis.parse(vectors.genesis);
const serverFrame = (kind) => vectors.server_frames.find((frame) => frame.kind === kind);
const check = async (hex) => Transaction.parse(genesis, fromHex(hex)).verify();

function decode(bytes, certificate = fromHex(serverFrame("Certificate").bytes)) {
  const decoder = new Decoder(genesis);
  decoder.decode(certificate);
  return decoder.decode(bytes);
}

test("every section of the vectors is known here", () => {
  assert.deepEqual(Object.keys(vectors), ["genesis", "network", "transactions", "invalid_transactions", "signatures", "leaves", "roots",
    "statement", "receipts", "invalid_receipts", "client_frames", "server_frames", "advised_frames", "tallies", "invalid_advice", "codes", "epochs"]);
});

test("the network ID, with and without defaults", () => {
  assert.equal(genesis.network, vectors.network);
  assert.equal(Genesis.parse(JSON.stringify({ ...vectors.genesis, leaders: undefined, params: { hold_ms: 0 } })).network, vectors.network);
});

test("a faulty genesis is refused by name", () => {
  const { operators } = vectors.genesis;
  const withKey = (key) => ({ operators: [{ ...operators[0], key }, ...operators.slice(1)] });
  for (const [change, message] of [
    [{ version: 2 }, /version 2/], [{ leader: [] }, /unknown field "leader"/], [{ params: { tick: 1 } }, /unknown field "tick"/],
    [{ params: { hold_ms: 400 } }, /deadline_ms/], [{ params: { max_payload: 1.5 } }, /max_payload/], [{ epoch: 2 ** 53 }, /epoch/],
    [{ leaders: [0, 1, 2, 3, 3] }, /leaders/], [{ leaders: [0] }, /leaders/], [{ operators: operators.slice(1) }, /4f\+1/],
    [withKey(operators[1].key), /distinct/], [withKey("01".padEnd(64, "0")), /usable/], [withKey("zz"), /hex/],
  ]) assert.throws(() => Genesis.parse({ ...vectors.genesis, ...change }), { name: "TidewaterError", message });
  assert.throws(() => Genesis.parse("{"), { code: "malformed" });
});

test("signing gives the same bytes as Go", async () => {
  for (const vector of vectors.transactions) {
    const fields = { payload: fromHex(vector.payload), nonce: BigInt(vector.nonce), expiry: vector.expiry_ms };
    const signed = await Transaction.sign(genesis, Key.fromSeed(fromHex(vector.seed)), fields);
    assert.equal(toHex(signed.bytes), vector.transaction);
    const { id, ref, account, payload, nonce, expiry } = Transaction.parse(genesis, Buffer.from(vector.transaction, "hex"));
    assert.deepEqual([id, ref, toHex(account), { payload, nonce, expiry }], [vector.id, vector.ref, vector.account, fields]);
    await check(vector.transaction);
  }
});

test("what cannot be signed is refused, and an outside signer is checked", async () => {
  const key = Key.generate(), fields = { payload: new Uint8Array(4096), nonce: 0, expiry: 1 };
  for (const change of [{ nonce: -1 }, { nonce: 1n << 64n }, { nonce: 0.5 }, { expiry: 2 ** 48 }, { payload: "text" }]) {
    await assert.rejects(Transaction.sign(genesis, key, { ...fields, ...change }), { code: "malformed", final: true });
  }
  await assert.rejects(Transaction.sign(genesis, key, { ...fields, payload: new Uint8Array(4097) }), { code: "too_large" });
  const wallet = { publicKey: key.publicKey, sign: (message) => key.sign(message) };
  assert.deepEqual((await Transaction.sign(genesis, wallet, fields)).bytes, (await Transaction.sign(genesis, key, fields)).bytes);
  await assert.rejects(Transaction.sign(genesis, { ...wallet, publicKey: Key.generate().publicKey }, fields), { code: "bad_signature" });
});

test("invalid transactions get their codes", async () => {
  for (const { transaction, code } of vectors.invalid_transactions) await assert.rejects(check(transaction), { code, final: true });
});

for (const { name, transaction, valid } of vectors.signatures) {
  test(`the signature rule: ${name}`, () => (valid ? check(transaction) : assert.rejects(check(transaction), { code: "bad_signature" })));
}

test("the support page accepts every valid signature, and its own arithmetic no other", async () => {
  const load = async (entry) => import(`data:text/javascript,${encodeURIComponent(await bundle(entry))}`);
  const [page, { verifyCofactored }] = await Promise.all([load("keys.ts"), load("curve.ts")]);
  for (const { name, transaction, valid } of vectors.signatures) {
    const { account, signature, id } = Transaction.parse(genesis, fromHex(transaction)), message = concat(tag("tx"), genesis.networkBytes, fromHex(id));
    assert.equal(await verifyCofactored(account, signature, message), valid, name);
    assert.ok(!valid || await new page.Verifier(account).verify(signature, message), name);
  }
});

test("the tree's roots, and the path of every leaf", () => {
  for (let size = 1; size <= vectors.leaves.length; size++) {
    const leaves = vectors.leaves.slice(0, size).map((hash, position) => ({ position, hash: fromHex(hash), path: [] }));
    assert.equal(toHex(foldProof(leaves, size, [])), vectors.roots[size]);
    for (const leaf of leaves) assert.equal(toHex(foldPath(leaf, size, leaf.path.map((hash) => fromHex(hash)))), vectors.roots[size]);
  }
  const [first, second] = vectors.leaves.map((hash, position) => ({ position, hash: fromHex(hash) }));
  for (const leaves of [[], [second, first], [first, first], [first, second, second], [first, second, { ...second, position: 2 }]]) {
    for (const proof of [[], [first.hash]]) assert.throws(() => foldProof(leaves, 2, proof), { code: "bad_proof" });
  }
});

test("positions past 2^32", () => {
  const leaf = { position: 2 ** 40, hash: leafHash(new Uint8Array(88)), path: [] }, left = fromHex(vectors.roots[1]);
  const pair = foldProof([{ position: 1, hash: leaf.hash }], 2, [left]);
  assert.deepEqual(foldProof([leaf], 2 ** 40 + 1, [left]), pair);
  assert.deepEqual(foldPath(leaf, 2 ** 40 + 1, [left]), pair);
  assert.equal(new Reader(unsigned(2 ** 53 - 1, 8)).number(8), 2 ** 53 - 1);
  assert.throws(() => new Reader(unsigned(2n ** 53n, 8)).number(8), { code: "malformed" });
});

test("receipts verify, and invalid ones do not, whatever was verified before", async () => {
  assert.equal(toHex(statement(genesis, vectors.receipts[0].certificate)), vectors.statement);
  for (const receipt of vectors.receipts) {
    assert.deepEqual(await verifyReceipt(genesis, JSON.stringify({ ...receipt, later: true }), receipt.entry.id), receipt);
  }
  for (const { name, receipt } of vectors.invalid_receipts) await assert.rejects(verifyReceipt(genesis, receipt), { code: "bad_proof" }, name);

  const [receipt, other] = vectors.receipts, { votes } = receipt.certificate;
  await assert.rejects(verifyReceipt(genesis, receipt, other.entry.id), /another transaction/);
  await assert.rejects(verifyReceipt(Genesis.parse({ ...vectors.genesis, name: "other" }), receipt), { code: "bad_proof" });
  for (const operator of [4, 5]) {
    const certificate = { ...receipt.certificate, votes: [...votes, { ...votes[0], operator }] };
    await assert.rejects(verifyReceipt(genesis, { ...receipt, certificate }), new RegExp(`operator ${operator} does not verify`));
  }
});

test("keys that JSON libraries differ on are refused", async () => {
  const [receipt] = vectors.receipts;
  const edited = (insert) => JSON.stringify(receipt).replace('"entry":{', `"entry":{${insert},`);
  for (const [insert, message] of [
    ['"position" : 99', /"position" is repeated/], ['"po\\u0073ition":99', /"position" is repeated/],
    ['"position":{"a":"}"}', /"position" is repeated/], ['"POSITION":99', /lower-case/], ['"po\u017fition":99', /lower-case/],
  ]) await assert.rejects(verifyReceipt(genesis, edited(insert)), { code: "malformed", message }, insert);
  assert.deepEqual(await verifyReceipt(genesis, edited('"later":{"position":"\\"position\\":{\\\\"}')), receipt);
  assert.throws(() => Genesis.parse(JSON.stringify(vectors.genesis).replace("{", '{"name":"other",')), { message: /"name" is repeated/ });
});

test("a client's frames", () => {
  const encoders = {
    Submit: ({ Txs, Receipts, Forward }) => submitFrame(Txs.map((tx) => fromHex(tx)), { receipts: Receipts, forward: Forward }),
    Watch: ({ IDs }) => watchFrame(IDs),
    Follow: ({ From }) => followFrame(From),
  };
  for (const { kind, bytes, fields } of vectors.client_frames) assert.equal(toHex(encoders[kind](fields)), bytes);
});

test("a node's frames", async () => {
  const checks = {
    Hello: (frame, want) => assert.deepEqual(frame, { kind: "hello", version: want.Version, network: want.Network }),
    Head: (frame, want) => assert.deepEqual(frame,
      { kind: "head", height: want.Height, size: want.Size, time: BigInt(want.Time), clock: BigInt(want.Clock), ready: want.Ready, slow: want.Slow }),
    Certificate: (frame, want) => assert.deepEqual(frame.certificate, want),
    Receipts: async (frame) => assert.deepEqual(await openReceipts(genesis, frame.proven, () => true), vectors.receipts),
    Page: async (frame, want) => {
      const page = await openPage(genesis, frame.proven, 1);
      assert.deepEqual(page.entries.map((entry) => ({ ...entry, transaction: toHex(entry.transaction.bytes) })),
        want.entries.map((entry, index) => ({ ...entry, transaction: want.transactions[index] })));
      for (const from of [0, 2]) await assert.rejects(openPage(genesis, frame.proven, from), { code: "bad_proof" });
    },
    Refusals: (frame, want) => assert.deepEqual(frame.refusals, want.Items.map(({ ID, Code }) => ({ id: ID, code: Code }))),
    Advice: (frame, want) => assert.deepEqual(frame, { kind: "advice", rate: Math.fround(want.Rate) }),
    Allowance: (frame, want) => assert.deepEqual(frame, { kind: "allowance", rate: want.Rate }),
    Cutback: (frame) => assert.equal(frame.kind, "unknown"),
    Tally: (frame, want) => assert.deepEqual(frame, { kind: "tally", submits: want.Submits }),
    Late: (frame, want) => assert.deepEqual(frame, { kind: "late", ids: want.IDs }),
    Error: (frame, want) => assert.deepEqual(frame, { kind: "error", ...want }),
  };
  for (const { kind, bytes, fields } of [...vectors.server_frames, ...vectors.advised_frames, ...vectors.tallies]) await checks[kind](decode(fromHex(bytes)), fields);
  for (const bytes of vectors.invalid_advice.filter((hex) => !hex.startsWith("8e"))) assert.throws(() => decode(fromHex(bytes)), { code: "malformed" }, bytes);
});

test("error codes", () => {
  for (const { number, name, retry, final } of vectors.codes) {
    assert.deepEqual([nodeCode(number), nodeCode(name)], [name, name]);
    const error = new TidewaterError(name, "");
    assert.deepEqual([error.retry, error.final], [retry, final], name);
  }
  const { code, retry, final } = new TidewaterError(nodeCode(vectors.codes.length + 1), "");
  assert.deepEqual([code, retry, final], ["unknown", false, false]);
});

test("a page or its certificate with any one byte changed does not verify", async () => {
  const frames = ["Page", "Certificate"].map((kind) => fromHex(serverFrame(kind).bytes));
  const open = async () => openPage(genesis, decode(...frames).proven, 1);
  for (const frame of frames) {
    for (let at = 1; at < frame.length; at++) {
      frame[at] ^= 1 << at % 8;
      await assert.rejects(open, TidewaterError, `byte ${at}`);
      frame[at] ^= 1 << at % 8;
    }
  }
  await open();
});

test("a frame that is cut short or runs on is malformed", () => {
  for (const { kind, bytes } of [...vectors.server_frames, ...vectors.tallies].filter(({ kind }) => kind !== "Error")) {
    const frame = fromHex(bytes);
    for (let size = 0; size < frame.length; size++) assert.throws(() => decode(frame.subarray(0, size)), { code: "malformed" }, kind);
    assert.throws(() => decode(concat(frame, Uint8Array.of(0))), { code: "malformed" }, kind);
  }
  assert.throws(() => decode(fromHex("83ffffffff")), { code: "malformed" });
  assert.throws(() => new Decoder(genesis).decode(fromHex(serverFrame("Page").bytes)), /before any certificate/);
});

test("texts of a receipt get the verdicts that they get in Go", async () => {
  const [receipt] = vectors.receipts;
  for (const { name, old, new: replacement, fill = [], valid } of receiptTexts) {
    const text = JSON.stringify(receipt).replace(old, replacement.replace("FILL", fill.map(([part, count]) => part.repeat(count)).join("")));
    if (valid) assert.deepEqual(await verifyReceipt(genesis, text), receipt, name);
    else await assert.rejects(verifyReceipt(genesis, text), { code: /^(malformed|unsupported_version)$/ }, name);
  }
});
