// The settled time, against the vectors that Go makes, and the queue that delays by it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex } from "../dist/bytes.js";
import { Decoder } from "../dist/frames.js";
import { Delay, Genesis, settledAfter, settledBefore } from "../dist/index.js";
import { openCaughtUp, pageOf } from "../dist/proof.js";
import { noteEditions } from "../dist/settled.js";
import { settledVectors, vectors } from "./support/vectors.js";

const genesis = Genesis.parse(vectors.genesis), { entries, certificates, caught_up, ...unknown } = settledVectors;

const given = ({ settled_ms, code }) => (code === 1 ? 0 : settled_ms + code / 64);

test("a limited time ends the same delays as in Go", () => {
  for (const vector of [...entries, ...certificates].filter(({ settled_ms }) => settled_ms > 0)) {
    const ends = (length) => [...new Delay(length, [{ time: String(BigInt(vector.settled_ms - 3_600_000) * 10_000n) }]).due(given(vector))].length > 0;
    assert.deepEqual([vector.longest_ms < 0 || ends(vector.longest_ms), ends(vector.longest_ms + 1)], [true, false]);
  }
});

test("entries and certificates give the same settled times as in Go", async () => {
  assert.deepEqual(unknown, {});
  assert.deepEqual(entries.map(settledBefore), entries.map(given));
  for (const { frame, size, edition_8, ...vector } of certificates) {
    const decoder = new Decoder(genesis);
    assert.throws(() => decoder.decode(fromHex(caught_up)), { code: "malformed" });
    decoder.decode(fromHex(frame));
    const { certificate } = decoder.decode(fromHex(caught_up));
    assert.equal(settledAfter(certificate), given(vector));
    // A term's seam tells the edition of its entries, and the page's own certificate that of the last term.
    const later = { result: { checkpoint: edition_8 ? "00".repeat(32) : `${"00".repeat(7)}01${"00".repeat(24)}` } };
    for (const [committees, last, position, holding] of [
      [[{}], certificate, 0, edition_8], [[{}, { seam: certificate }], later, size - 1, edition_8], [[{}, { seam: certificate }], later, size, !edition_8],
    ]) {
      const noted = noteEditions(committees, entries.map(({ time }) => ({ position, time })), last);
      assert.deepEqual(noted.map(settledBefore), entries.map((entry) => (holding ? given(entry) : entry.settled_ms)));
    }
    assert.deepEqual(await openCaughtUp(genesis, certificate, size), { entries: [], next: size, certificate, settled: given(vector) });
  }
});

test("trap: a certificate's settled time counts only with all its positions, and with its votes", async () => {
  const [{ frame, size }] = certificates, { certificate } = new Decoder(genesis).decode(fromHex(frame));
  assert.equal(pageOf([{}], size - 2, certificate).settled, 0);
  await assert.rejects(openCaughtUp(genesis, certificate, size - 1), { code: "bad_proof" });
  const later = { ...certificate, result: { ...certificate.result, checkpoint: "01".padEnd(64, "0") } };
  await assert.rejects(openCaughtUp(genesis, later, size), { code: "bad_proof" });
});

test("a delay gives each item once its whole length is settled, oldest first, and can be saved", () => {
  const delay = new Delay(200), start = 1_800_000_000_000;
  for (const [item, stamps] of [["a", 0n], ["b", 1n], ["c", 10_000n], ["d", 50_000n], ["e", 50_000n]]) delay.add({ time: String(BigInt(start) * 10_000n + stamps) }, item);
  assert.deepEqual([0, start + 199, start + 200, start + 200].map((settled) => [...delay.due(settled)]), [[], [], ["a"], []]);
  const copy = new Delay(200, JSON.parse(JSON.stringify(delay.held)));
  for (const queue of [delay, copy]) {
    assert.deepEqual([start + 201, start + 205].map((settled) => [...queue.due(settled)]), [["b", "c"], ["d", "e"]]);
    assert.deepEqual(queue.held, []);
  }
});
