import { bigintAt, concat, fromHex, numberAt, type Reader, toHex, unsigned, utf8 } from "./bytes.js";
import { type Certificate, parseCertificate, verifyCertificate } from "./certificate.js";
import { TidewaterError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import { noteEditions, settledAfter } from "./settled.js";
import { type BundledCall, Transaction } from "./transaction.js";
import { foldPath, foldProof, type Leaf, leafHash } from "./tree.js";

/** One position of the feed. */
export interface Entry {
  readonly position: number;
  readonly batch: number;
  /** The block's agreed time: a decimal count of 100 ns since 1970. */
  readonly time: string;
  readonly id: string;
  readonly ref: string;
}

/** Proof of a final position. `JSON.stringify` gives the file that `tidewater verify` reads. */
export interface Receipt {
  readonly version: 1;
  readonly entry: Entry;
  readonly path: readonly string[];
  /** Of the block that gave the position, or of any later one. */
  readonly certificate: Certificate;
  /** Only with `unordered`: `submit` sets it if the position breaks the order of the client's calls, of whatever accounts. The receipts without it are in that order. */
  readonly outOfOrder?: true;
  /**
   * `submit` sets it if more than f operators refused the transaction or did not say that they took it. The position is final,
   * but may not be fair: the rest saw it first, and could delay it. It is never set with `relays`.
   */
  readonly reachedTooFew?: true;
}

/** @internal Adds one of the client's own marks. They stay out of the JSON, where verifiers would refuse their keys. */
export function marked(receipt: Receipt, mark: "outOfOrder" | "reachedTooFew"): Receipt {
  const { version, entry, path, certificate } = receipt;
  return Object.defineProperty({ ...receipt, [mark]: true }, "toJSON", { value: () => ({ version, entry, path, certificate }) });
}

export interface FeedEntry extends Entry {
  /** In either format, it has the `account`, `nonce`, `payload` and `expiry`. */
  readonly transaction: Transaction | BundledCall;
  /** For `settledBefore`. It is set on some entries that followed a long stall before edition 8. */
  readonly unlimited?: true;
}

/** Verified entries at consecutive positions. */
export interface Page {
  readonly entries: readonly FeedEntry[];
  /** The position after the last: where to resume. */
  readonly next: number;
  readonly certificate: Certificate;
  /** The settled time after these entries, in Unix milliseconds, or 0 if the certificate gives none. See `Delay`. */
  readonly settled: number;
}

/** @internal */
export function pageOf(entries: FeedEntry[], from: number, certificate: Certificate): Page {
  const next = from + entries.length;
  return { entries, next, certificate, settled: certificate.result.size === next ? settledAfter(certificate) : 0 };
}

/** @internal Entries as a stream carries them, not verified yet. */
export interface Proven {
  readonly certificate: Certificate;
  readonly entries: Uint8Array[];
  readonly proof: Uint8Array[];
  readonly transactions: Transaction[];
}

// Where an entry's fields start.
const BATCH = 8, TIME = 16, ID = 24, REF = 56;
/** @internal */
export const ENTRY_SIZE = 88;
const MAX_PATH = 64, MAX_RECEIPT_BYTES = 1 << 20;

/** @internal */
export function readProven(genesis: Genesis, certificate: Certificate, reader: Reader): Proven {
  return {
    certificate,
    entries: reader.list(() => reader.bytes(ENTRY_SIZE)),
    proof: reader.list(() => reader.bytes(32)),
    transactions: reader.list(() => Transaction.read(genesis, reader)),
  };
}

/** @internal */
export function encodeEntry({ position, batch, time, id, ref }: Entry): Uint8Array {
  return concat(unsigned(position, 8), unsigned(batch, 8), unsigned(BigInt(time), 8), fromHex(id), fromHex(ref));
}

function decodeEntry(bytes: Uint8Array): Entry {
  return {
    position: numberAt(bytes, 0, 8),
    batch: numberAt(bytes, BATCH, 8),
    time: bigintAt(bytes, TIME).toString(),
    id: toHex(bytes.subarray(ID, REF)),
    ref: toHex(bytes.subarray(REF)),
  };
}

function leafOf(entry: Uint8Array, path?: string[]): Leaf {
  return { position: numberAt(entry, 0, 8), hash: leafHash(entry), path };
}

async function verifyRoot(genesis: Genesis, certificate: Certificate, root: Uint8Array): Promise<void> {
  if (toHex(root) !== certificate.result.root) throw new TidewaterError("bad_proof", "the proof does not lead to the certified root");
  await genesis.settle();
  await verifyCertificate(genesis, certificate);
}

/** @internal Checks the certificate, and that the entries are in its tree. */
export async function verifyEntries(genesis: Genesis, { certificate, entries, proof }: Omit<Proven, "transactions">): Promise<void> {
  await verifyRoot(genesis, certificate, foldProof(entries.map((bytes) => leafOf(bytes)), certificate.result.size, proof));
}

/** @internal */
export function checkBody(entry: Entry, transaction: Transaction | undefined): Transaction {
  if (transaction?.id === entry.id && transaction.ref === entry.ref) return transaction;
  throw new TidewaterError("bad_proof", `the transaction given for position ${entry.position} is not the one ordered`);
}

/** @internal Reads a receipt, and verifies nothing. */
export function parseReceipt(receipt: unknown): Omit<Receipt, "version"> {
  if (receipt instanceof Uint8Array) receipt = new TextDecoder().decode(receipt);
  if (typeof receipt === "string" && utf8(receipt.trim()).length > MAX_RECEIPT_BYTES) json.refuse("the receipt", `at most ${MAX_RECEIPT_BYTES} bytes`);
  const fields = json.document(receipt, "the receipt");
  const given = json.object(fields.entry, "entry");
  const entry: Entry = {
    position: json.whole(given.position, "position"),
    batch: json.whole(given.batch, "batch"),
    time: json.stamp(given.time, "time"),
    id: json.hex(given.id, "id", 32),
    ref: json.hex(given.ref, "ref", 32),
  };
  const path = json.array(fields.path, "path", MAX_PATH).map((hash) => json.hex(hash, "a hash of the path", 32));
  return { entry, path, certificate: parseCertificate(fields.certificate) };
}

/**
 * Checks a receipt, given as text or as parsed JSON, without the network, and returns the fields that it checked.
 * Pass the ID that you expect: without it, any transaction's receipt will do.
 */
export async function verifyReceipt(genesis: Genesis, receipt: unknown, id?: string): Promise<Receipt> {
  const { entry, path, certificate } = parseReceipt(receipt);
  if (id !== undefined && json.hex(id, "the ID", 32) !== entry.id) throw new TidewaterError("bad_proof", "the receipt is for another transaction");
  const leaf = leafOf(encodeEntry(entry));
  await verifyRoot(genesis, certificate, foldPath(leaf, certificate.result.size, path.map((hash) => fromHex(hash))));
  return { version: 1, entry, path, certificate };
}

/** @internal Returns the verified receipts of the entries wanted, by their IDs and refs. If there are none, it checks nothing. */
export async function openReceipts(genesis: Genesis, proven: Proven, wanted: (id: string, ref: string) => boolean): Promise<Receipt[]> {
  const { certificate } = proven;
  const entries = proven.entries.map(decodeEntry), paths = entries.map(({ id, ref }): string[] | undefined => (wanted(id, ref) ? [] : undefined));
  if (!paths.some(Boolean)) return [];
  const leaves = proven.entries.map((bytes, index) => leafOf(bytes, paths[index]));
  await verifyRoot(genesis, certificate, foldProof(leaves, certificate.result.size, proven.proof));
  return entries.flatMap((entry, index) => {
    const path = paths[index];
    return path ? { version: 1 as const, entry, path, certificate } : [];
  });
}

/** @internal Verifies a page that must start at `from`. */
export async function openPage(genesis: Genesis, proven: Proven, from: number): Promise<Page> {
  const { certificate } = proven;
  const entries = proven.entries.map((bytes, index) => {
    const entry = decodeEntry(bytes);
    if (entry.position !== from + index) throw new TidewaterError("bad_proof", `position ${entry.position} came in place of ${from + index}`);
    return Object.assign(entry, { transaction: checkBody(entry, proven.transactions[index]) });
  });
  if (proven.transactions.length > entries.length) throw new TidewaterError("bad_proof", "the page has more transactions than entries");
  await verifyEntries(genesis, proven);
  return pageOf(noteEditions(genesis.committees, entries, certificate), from, certificate);
}

/** @internal Verifies the certificate of a block that must end at `from`, and gives it as a page with no entries. */
export async function openCaughtUp(genesis: Genesis, certificate: Certificate, from: number): Promise<Page> {
  if (certificate.result.size !== from) throw new TidewaterError("bad_proof", `a block that ends at ${certificate.result.size} came in place of position ${from}`);
  await genesis.settle();
  await verifyCertificate(genesis, certificate);
  return pageOf([], from, certificate);
}
