// The vectors of selections that Go makes.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, toHex } from "../dist/bytes.js";
import { Genesis, TidewaterError } from "../dist/index.js";
import { Choice, openSelection } from "../dist/selection.js";
import { selectionVectors as vectors } from "./support/vectors.js";

const genesis = Genesis.parse(vectors.genesis);
const open = ({ account, topic, from }, answer, known = genesis) => openSelection(known, answer, new Choice({ account, topic }), from);

const plain = ({ calls, next, time }) => ({
  calls: calls.map(({ transaction: { account, nonce, payload }, ...entry }) => ({ entry, account: toHex(account), nonce: String(nonce), payload: toHex(payload) })),
  next, time,
});

test("selections verify as labelled", async () => {
  for (const vector of vectors.cases) {
    const opened = open(vector, fromHex(vector.answer));
    if (vector.proves) assert.deepEqual(plain(await opened), vector.proves, vector.name);
    else await assert.rejects(opened, { code: vector.name === "a retired key" ? "behind" : "bad_proof" }, vector.name);
  }
  const [first] = vectors.cases;
  await assert.rejects(open(first, fromHex(first.answer), Genesis.parse({ ...vectors.genesis, handovers: [] })), { code: "unknown_committee" });
});

test("any changed byte or cut of a selection is refused with a code", async () => {
  const vector = vectors.cases.find(({ name }) => name === "only the first call"), answer = fromHex(vector.answer);
  for (let at = 0; at < answer.length; at++) {
    await assert.rejects(open(vector, answer.with(at, answer[at] ^ (1 << (at % 8)))), TidewaterError, `byte ${at}`);
    await assert.rejects(open(vector, answer.subarray(0, at)), TidewaterError, `cut at ${at}`);
  }
});
