// Bundles are transaction format 2, which docs/wire-format.md specifies.
import { concat, hash, numberAt, type Reader, tag, toHex, unsigned } from "../bytes.js";
import { TidewaterError } from "../errors.js";
import type { Genesis } from "../genesis.js";
import { checkPreamble, EXPIRY_SIZE, KEY_SIZE, SIGNATURE_SIZE } from "../signing.js";

export const BUNDLE_FORMAT = 2, MAX_BUNDLE_CALLS = 1024, MAX_BUNDLE_BYTES = 256 << 10;
/** What a call with an empty payload adds to a bundle. */
export const CALL_OVERHEAD = 14;
export const HEADER_SIZE = 88;

// Where the fields start.
const EXPIRY = 10, CALLS = 16, ACCOUNTS = 18, LENGTH = 20, ROOT = 24, AFTER = 56;
/** Set in the first byte of the IDs of bundles and their calls. */
const FORMAT_BIT = 0x80;
/** The least expiry that would have the format bit. */
export const EXPIRY_LIMIT = 2 ** 47;
const TAG_ID = tag("id2"), TAG_CALL = tag("call"), TAG_SIGNED = tag("tx2");

/** The start of a bundle: all that its ID depends on. */
export class Header {
  /** Also the ID of the first call. */
  readonly id: Uint8Array;
  /** Unix milliseconds. */
  readonly expiry: number;
  readonly callCount: number;
  readonly accountCount: number;
  /** Of all the calls, in bytes. */
  readonly length: number;
  readonly root: Uint8Array;
  /** The ID of the bundle that this one comes after, in hex. */
  readonly after: string | undefined;

  /** Checks all that a header shows without its calls. */
  constructor(private readonly genesis: Genesis, readonly bytes: Uint8Array) {
    checkPreamble(genesis, BUNDLE_FORMAT, bytes);
    const after = bytes.subarray(AFTER);
    this.expiry = numberAt(bytes, EXPIRY, EXPIRY_SIZE);
    this.callCount = numberAt(bytes, CALLS, 2);
    this.accountCount = numberAt(bytes, ACCOUNTS, 2);
    this.length = numberAt(bytes, LENGTH, 4);
    this.root = bytes.subarray(ROOT, AFTER);
    this.after = after.some(Boolean) ? toHex(after) : undefined;
    if (this.callCount > MAX_BUNDLE_CALLS || sizeOf(this.accountCount, this.length) > MAX_BUNDLE_BYTES) throw tooLarge();
    if (this.accountCount === 0 || this.accountCount > this.callCount || this.length < this.callCount * CALL_OVERHEAD) {
      throw new TidewaterError("malformed", "a bundle needs an account, a call for each account, and a length that holds its calls");
    }
    if (this.expiry >= EXPIRY_LIMIT) throw new TidewaterError("malformed", "the bundle's expiry is out of range");
    if (this.after && !inBundle(after)) throw new TidewaterError("malformed", "a bundle can only come after another bundle");
    if (numberAt(after, 0, EXPIRY_SIZE) - EXPIRY_LIMIT > this.expiry) {
      throw new TidewaterError("malformed", "a bundle may not expire before the one that it comes after");
    }
    this.id = bundledId(bytes.subarray(EXPIRY), hash(TAG_ID, bytes));
  }

  static read(genesis: Genesis, reader: Reader): Header {
    return new Header(genesis, reader.bytes(HEADER_SIZE));
  }

  /** What each account signs. */
  statement(): Uint8Array {
    return concat(TAG_SIGNED, this.genesis.networkBytes, this.id);
  }
}

/** Returns the size of the bundle that lies ahead, and stays in place. */
export function peekSize(reader: Reader): number {
  return sizeOf(reader.peek(ACCOUNTS, 2), reader.peek(LENGTH, 4));
}

export function sizeOf(accountCount: number, length: number): number {
  return HEADER_SIZE + accountCount * (KEY_SIZE + SIGNATURE_SIZE) + length;
}

export function tooLarge(): TidewaterError {
  return new TidewaterError("too_large", `a bundle has at most ${MAX_BUNDLE_CALLS} calls and ${MAX_BUNDLE_BYTES} bytes`);
}

/** Reports whether an ID has the format bit, and so names a bundle or one of its calls. */
export function inBundle(id: Uint8Array): boolean {
  return numberAt(id, 0, 1) >= FORMAT_BIT;
}

/** Reads the expiry, in Unix milliseconds, of an ID in hex of either format. */
export function expiryOf(id: string): number {
  return parseInt(id.slice(0, 2 * EXPIRY_SIZE), 16) % EXPIRY_LIMIT;
}

export function callId(bundleId: Uint8Array, index: number): Uint8Array {
  return index === 0 ? bundleId : bundledId(bundleId, hash(TAG_CALL, bundleId, unsigned(index, 2)));
}

/** Turns a digest into an ID, by putting an expiry with the format bit before its start. */
function bundledId(expiry: Uint8Array, digest: Uint8Array): Uint8Array {
  digest.copyWithin(EXPIRY_SIZE, 0).set(expiry.subarray(0, EXPIRY_SIZE));
  digest[0] = numberAt(digest, 0, 1) | FORMAT_BIT;
  return digest;
}
