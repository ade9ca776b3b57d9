// Receipts and pages that hold bundles. They carry no entries, since a reader can work those out.
import { fill, type Reader, toHex } from "../bytes.js";
import type { Certificate } from "../certificate.js";
import { TidewaterError } from "../errors.js";
import type { Genesis } from "../genesis.js";
import { encodeEntry, ENTRY_SIZE, type FeedEntry, type Page, pageOf, type Proven, verifyEntries } from "../proof.js";
import { noteEditions } from "../settled.js";
import { Transaction } from "../transaction.js";
import { Bundle } from "./bundle.js";
import { BUNDLE_FORMAT, callId, EXPIRY_LIMIT, inBundle, MAX_BUNDLE_CALLS } from "./header.js";

const MAX_PAGE_BYTES = 4 << 20, MAX_ENTRIES = 47_662;
const SIDE_BY_SIDE = 64, POSITION_SIZE = 8;

/** Where a bundle's calls are. */
interface Placement {
  readonly position: number;
  readonly batchAndTime: Uint8Array;
  readonly id: Uint8Array;
  readonly calls: number;
}

interface Unit {
  readonly batch: number;
  readonly time: string;
  readonly body: Bundle | Transaction;
}

/** A page as a stream carries it, not verified yet. It has `count` positions from `start`, which is call number `skip` of the first unit. */
export interface BundlePage {
  readonly certificate: Certificate;
  readonly start: number;
  readonly count: number;
  readonly skip: number;
  readonly units: readonly Unit[];
  readonly proof: Uint8Array[];
}

/** Receipts as a stream carries them, not verified yet. */
export interface BundleReceipts {
  /** Their IDs, in hex. */
  readonly bundles: readonly string[];
  /** Works the entries out. That takes a hash for each call, and a client that asked two nodes needs only the first answer. */
  proven(): Proven;
}

export function readBundleReceipts(certificate: Certificate, reader: Reader): BundleReceipts {
  const placements = reader.list(() => ({ position: reader.number(8), batchAndTime: reader.bytes(16), id: reader.bytes(32), calls: reader.number(2) }));
  if (placements.some(({ id, calls }) => !inBundle(id) || calls < 1 || calls > MAX_BUNDLE_CALLS)) {
    throw new TidewaterError("malformed", `a placement needs a bundle's ID, and 1 to ${MAX_BUNDLE_CALLS} calls`);
  }
  checkCount(placements.reduce((sum, { calls }) => sum + calls, 0));
  const proof = reader.list(() => reader.bytes(32));
  return { bundles: placements.map(({ id }) => toHex(id)), proven: () => ({ certificate, entries: placements.flatMap(entriesOf), proof, transactions: [] }) };
}

function entriesOf({ position, batchAndTime, id, calls }: Placement): Uint8Array[] {
  const bytes = new Uint8Array(calls * ENTRY_SIZE), view = new DataView(bytes.buffer);
  return Array.from({ length: calls }, (_, index) => {
    const entry = bytes.subarray(index * ENTRY_SIZE, (index + 1) * ENTRY_SIZE);
    view.setBigUint64(entry.byteOffset, BigInt(position + index));
    return fill(entry, [batchAndTime, callId(id, index), id], POSITION_SIZE);
  });
}

export function readBundlePage(genesis: Genesis, certificate: Certificate, reader: Reader): BundlePage {
  const start = reader.number(8), count = reader.number(4), skip = reader.number(2), unread = reader.remaining - 4;
  const units = reader.list(() => ({ batch: reader.number(8), time: reader.stamp().toString(), body: readBody(genesis, reader) }));
  if (unread - reader.remaining > MAX_PAGE_BYTES) throw new TidewaterError("too_large", `a page's units have at most ${MAX_PAGE_BYTES} bytes`);
  checkCount(count);
  const sizes = units.map(({ body }) => (body instanceof Bundle ? body.calls.length : 1));
  const spare = sizes.reduce((sum, size) => sum + size, -skip - count);
  if (skip >= (sizes[0] ?? 0) || spare < 0 || spare >= (sizes.at(-1) ?? 0)) {
    throw new TidewaterError("malformed", "a page's positions must begin in its first unit and end in its last");
  }
  return { certificate, start, count, skip, units, proof: reader.list(() => reader.bytes(32)) };
}

/** Verifies a page that must start at `from`. That is enough to execute it, but no hash vouches for its bundles' signatures. */
export async function openBundlePage(genesis: Genesis, page: BundlePage, from: number): Promise<Page> {
  const { certificate, start, count, skip, units, proof } = page;
  if (start !== from) throw new TidewaterError("bad_proof", `position ${start} came in place of ${from}`);
  let position = start - skip;
  const entries = units.flatMap(({ batch, time, body }): FeedEntry[] => {
    if (body instanceof Transaction) return [{ position: position++, batch, time, id: body.id, ref: body.ref, transaction: body }];
    const { header } = body, ref = toHex(header.id);
    return body.calls.map(({ account, nonce, payload }, index) => {
      const id = toHex(callId(header.id, index));
      return { position: position++, batch, time, id, ref, transaction: { account, nonce, payload, id, expiry: header.expiry } };
    });
  }).slice(skip, skip + count);
  await verifyEntries(genesis, { certificate, entries: entries.map(encodeEntry), proof });
  return pageOf(noteEditions(genesis.committees, entries, certificate), from, certificate);
}

/** Rejects with `bad_signature` unless all of a page's bundles are signed. A bad signature is slow to judge, so it takes a few at a time. */
export async function verifyBundles({ units }: BundlePage): Promise<void> {
  const bundles = units.map(({ body }) => body).filter((body) => body instanceof Bundle);
  for (let at = 0; at < bundles.length; at += SIDE_BY_SIDE) await Promise.all(bundles.slice(at, at + SIDE_BY_SIDE).map((bundle) => bundle.verify()));
}

function readBody(genesis: Genesis, reader: Reader): Bundle | Transaction {
  if (reader.peek(0, 1) === BUNDLE_FORMAT) return Bundle.read(genesis, reader);
  const transaction = Transaction.read(genesis, reader);
  if (transaction.expiry >= EXPIRY_LIMIT) throw new TidewaterError("malformed", "a format 1 transaction may not have a bundle's format bit in its ID");
  return transaction;
}

function checkCount(count: number): void {
  if (count < 1 || count > MAX_ENTRIES) throw new TidewaterError("malformed", `a frame proves ${count} positions, not 1 to ${MAX_ENTRIES}`);
}
