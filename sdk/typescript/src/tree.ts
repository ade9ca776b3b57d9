// The RFC 6962 tree over the feed's entries. Positions pass 2^32, so nothing here uses bit operations.
import { hash, toHex } from "./bytes.js";
import { TidewaterError } from "./errors.js";

const LEAF = Uint8Array.of(0), INNER = Uint8Array.of(1);

export interface Leaf {
  readonly position: number;
  readonly hash: Uint8Array;
  /** If set, `foldProof` fills it with the audit path. */
  path?: string[];
}

export function leafHash(entry: Uint8Array): Uint8Array {
  return hash(LEAF, entry);
}

function innerHash(left: Uint8Array, right: Uint8Array): Uint8Array {
  return hash(INNER, left, right);
}

function split(low: number, high: number): number {
  let power = 1;
  while (2 * power < high - low) power *= 2;
  return low + power;
}

function mismatch(): never {
  throw new TidewaterError("bad_proof", "the proof does not fit the positions");
}

/** Returns the root that an audit path leads to. */
export function foldPath(leaf: Leaf, size: number, path: readonly Uint8Array[]): Uint8Array {
  const subtree = (low: number, high: number, siblings: number): Uint8Array => {
    if (high - low === 1) return siblings === 0 ? leaf.hash : mismatch();
    const middle = split(low, high), sibling = path[siblings - 1] ?? mismatch();
    return leaf.position < middle
      ? innerHash(subtree(low, middle, siblings - 1), sibling)
      : innerHash(sibling, subtree(middle, high, siblings - 1));
  };
  return leaf.position < size ? subtree(0, size, path.length) : mismatch();
}

/** Returns the root that one proof of many leaves leads to. */
export function foldProof(leaves: readonly Leaf[], size: number, proof: readonly Uint8Array[]): Uint8Array {
  let next = 0, used = 0;
  const wantsPaths = leaves.some(({ path }) => path);
  const extend = (from: number, to: number, sibling: Uint8Array) => {
    if (!wantsPaths || from === to) return;
    const hex = toHex(sibling);
    for (let i = from; i < to; i++) leaves[i]?.path?.push(hex);
  };
  const subtree = (low: number, high: number): Uint8Array => {
    const first = next, leaf = leaves[next];
    if (!leaf || leaf.position >= high) return proof[used++] ?? mismatch();
    if (leaf.position < low) mismatch(); // the positions do not rise
    if (high - low === 1) {
      next++;
      return leaf.hash;
    }
    const middle = split(low, high), left = subtree(low, middle);
    const boundary = next, right = subtree(middle, high);
    extend(first, boundary, right);
    extend(boundary, next, left);
    return innerHash(left, right);
  };
  const root = subtree(0, size);
  return next > 0 && next === leaves.length && used === proof.length ? root : mismatch();
}

/** A largest full subtree, and the position at which it ends. */
export interface Peak {
  readonly hash: Uint8Array;
  readonly end: number;
}

/** Returns the peaks of the tree before a position, from left to right. They are the left siblings on its audit path. */
export function peaksBefore(position: number, size: number, path: readonly Uint8Array[]): Peak[] {
  const peaks: Peak[] = [];
  if (position >= size) mismatch();
  for (let low = 0, high = size, siblings = path.length; high - low > 1;) {
    const middle = split(low, high), hash = path[--siblings] ?? mismatch();
    if (position < middle) high = middle;
    else peaks.push({ hash, end: (low = middle) });
  }
  return peaks;
}

/** Returns the root of a tree that has these peaks, and then one more subtree. */
export function joinPeaks(peaks: readonly Peak[], last: Uint8Array): Uint8Array {
  return peaks.reduceRight((right, { hash }) => innerHash(hash, right), last);
}
