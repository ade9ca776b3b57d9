// Verifies that a follower's answer has every call of an account or topic.
import { callId, expiryOf } from "./bundle/header.js";
import { bigintAt, concat, fromHex, hash, holds, numberAt, Reader, toHex, unsigned } from "./bytes.js";
import { operatorStatement, signedBy } from "./certificate.js";
import { TidewaterError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import { committeeOf, retired } from "./never.js";
import type { Entry } from "./proof.js";
import type { BundledCall } from "./transaction.js";
import { foldProof, type Leaf } from "./tree.js";

/** Names the calls that one key signed, or those whose payloads begin with a 16-bit big-endian number. */
export type Selector = { account: Uint8Array | string; topic?: never } | { topic: number; account?: never };

/** One call with its entry. */
export interface Selected extends Entry {
  readonly transaction: BundledCall;
}

/** All the calls of one account or topic in a part of the feed. */
export interface Selection {
  readonly calls: readonly Selected[];
  /** The position at which the part ends: where to resume. */
  readonly next: number;
  /** The time of the position before `next`, as an entry gives it. It shows how recent the selection is. */
  readonly time: string;
}

const PURPOSE_SECTION = 10;
const MAX_EXCERPTS = 64, MAX_SECTION_CALLS = 1 << 16, LEAF_RECORDS = 8;
const ACCOUNT = 1, TOPIC = 2;
/** By kind. */
const RECORD_SIZES = [1, 67, 37, 1];
const CALL_PREFIX = Uint8Array.of(3), LEAF_PREFIX = Uint8Array.of(4);
/** It stands in place of a call's index in format 1. The ID then follows. */
const OWN_ID = 0xffff;
// Where a call's fields start. The last three count from the end of the index or ID.
const BATCH = 2, TIME = 10, REF = 18, INDEX = 50, ID = 52, NONCE = 32, LENGTH = 40, PAYLOAD = 44;

/** @internal A checked `Selector`. */
export class Choice {
  /** What its records begin with. */
  readonly key: Uint8Array;
  readonly query: string;

  constructor(selector: Selector) {
    const { account, topic } = json.object(selector, "the selector");
    if ((account === undefined) === (topic === undefined)) json.refuse("the selector", "either an account or a topic");
    if (account === undefined) {
      const number = json.whole(topic, "the topic", 0, 0xffff);
      [this.key, this.query] = [concat(Uint8Array.of(TOPIC), unsigned(number, 2)), `topic=${number}`];
    } else {
      const name = json.hex(account instanceof Uint8Array ? toHex(account) : account, "the account", 32);
      [this.key, this.query] = [concat(Uint8Array.of(ACCOUNT), fromHex(name)), `account=${name}`];
    }
  }

  matches({ account, payload }: BundledCall): boolean {
    return holds(this.key[0] === ACCOUNT ? account : payload, 0, this.key.subarray(1));
  }
}

function refuse(cause: string): never {
  throw new TidewaterError("bad_proof", cause);
}

function neighbours(reader: Reader): Uint8Array[] {
  const records = reader.list(() => reader.bytes(RECORD_SIZES[reader.peek(0, 1)] ?? refuse("a record is of an unknown kind")), 1);
  return records.length >= 1 && records.length <= LEAF_RECORDS ? records : refuse(`the calls need 1 to ${LEAF_RECORDS} records on each side`);
}

/** Also adds the parts of the call's record to `records`. */
function readCall(reader: Reader, first: number, key: Uint8Array, records: Uint8Array[][]): Selected {
  const index = reader.peek(INDEX, 2), body = index === OWN_ID ? ID + 32 : ID;
  const bytes = reader.bytes(body + PAYLOAD + reader.peek(body + LENGTH, 4)), ref = bytes.subarray(REF, INDEX);
  const id = toHex(index === OWN_ID ? bytes.subarray(ID, body) : callId(ref, index));
  records.push([key, bytes.subarray(0, BATCH), hash(CALL_PREFIX, bytes)]);
  return {
    position: first + numberAt(bytes, 0, 2), batch: numberAt(bytes, BATCH, 8), time: bigintAt(bytes, TIME).toString(), id, ref: toHex(ref),
    transaction: { id, account: bytes.subarray(body, body + NONCE), nonce: bigintAt(bytes, body + NONCE), payload: bytes.subarray(body + PAYLOAD), expiry: expiryOf(id) },
  };
}

async function checkVotes(genesis: Genesis, votes: { epoch: number; operator: number; signature: string }[], message: Uint8Array): Promise<void> {
  if (votes.length !== genesis.faulty + 1 || new Set(votes.map(({ operator }) => operator)).size !== votes.length) {
    refuse(`a section needs one vote each from ${genesis.faulty + 1} operators`);
  }
  await Promise.all(votes.map(async ({ epoch, operator, signature }) => {
    if (!(await signedBy(committeeOf(genesis, epoch), operator, signature, operatorStatement(genesis, PURPOSE_SECTION, epoch, message)))) {
      refuse(`operator ${operator} did not sign this account of the section`);
    }
    if (retired(genesis, { epoch, operator })) throw new TidewaterError("behind", `operator ${operator}'s key of epoch ${epoch} is retired`);
  }));
}

async function openExcerpt(genesis: Genesis, reader: Reader, key: Uint8Array, from: number): Promise<Selection> {
  const head = reader.bytes(28), first = numberAt(head, 0, 8), end = numberAt(head, 8, 8);
  const votes = reader.list(() => ({ epoch: reader.number(8), operator: reader.number(1), signature: toHex(reader.bytes(64)) }), 1);
  const firstLeaf = reader.number(4), before = neighbours(reader), records = before.map((record) => [record]);
  const calls = reader.list(() => readCall(reader, first, key, records)), after = neighbours(reader), proof = reader.list(() => reader.bytes(32));
  if (from < first || from >= end || end - first > MAX_SECTION_CALLS) refuse("an excerpt does not go on where the last ended");
  // A signed tree is sorted, so the neighbours show that no selected call lies outside the run. Hex sorts as bytes do.
  const start = toHex(concat(key, unsigned(from - first, 2))), previous = toHex(before.at(-1) ?? key), following = toHex(after[0] ?? key);
  if (previous >= start || following < start || (calls[0]?.position ?? from) < from) refuse("an excerpt does not begin at the first selected call");
  const last = following.startsWith(toHex(key)) ? calls.at(-1) ?? refuse("an excerpt leaves out the next selected call") : undefined;
  records.push(...after.map((record) => [record]));
  const leaves: Leaf[] = [];
  for (let at = 0; at < records.length; at += LEAF_RECORDS) {
    leaves.push({ position: firstLeaf + leaves.length, hash: hash(LEAF_PREFIX, ...records.slice(at, at + LEAF_RECORDS).flat()) });
  }
  await checkVotes(genesis, votes, concat(head, foldProof(leaves, numberAt(head, 24, 4), proof)));
  return last ? { calls, next: last.position + 1, time: last.time } : { calls, next: end, time: bigintAt(head, 16).toString() };
}

/** @internal Returns what an answer proves. If that is nothing yet, `next` is `from`. */
export async function openSelection(genesis: Genesis, answer: Uint8Array, { key }: Choice, from: number): Promise<Selection> {
  await genesis.settle();
  const reader = new Reader(answer);
  let selection: Selection = { calls: [], next: from, time: "0" };
  try {
    for (let count = json.whole(reader.number(4), "the count of excerpts", 0, MAX_EXCERPTS); count > 0; count--) {
      const excerpt = await openExcerpt(genesis, reader, key, selection.next);
      selection = { ...excerpt, calls: selection.calls.concat(excerpt.calls) };
    }
    reader.finish();
  } catch (error) {
    if (error instanceof TidewaterError && error.code === "malformed") refuse(`the selection is ${error.message}`);
    throw error;
  }
  return selection;
}
