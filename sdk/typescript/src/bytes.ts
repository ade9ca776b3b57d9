import { sha256 } from "#platform";
import { TidewaterError } from "./errors.js";

export { toHex } from "#platform";
export { hexToBytes as fromHex } from "@noble/hashes/utils.js";

const encoder = new TextEncoder();

export const utf8 = (text: string): Uint8Array => encoder.encode(text);

const sizeOf = (parts: Uint8Array[]) => parts.reduce((size, part) => size + part.length, 0);

/** Writes the parts into `whole`, one after the other. */
export function fill<Whole extends Uint8Array>(whole: Whole, parts: Uint8Array[], offset = 0): Whole {
  for (const part of parts) {
    whole.set(part, offset);
    offset += part.length;
  }
  return whole;
}

/** Joins the parts in new memory. */
export function concat(...parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  return fill(new Uint8Array(sizeOf(parts)), parts);
}

// Making a buffer costs more than hashing a short input, so one is kept.
const hashInput = new ArrayBuffer(8192);

/** The SHA-256 of the parts, joined. */
export function hash(...parts: Uint8Array[]): Uint8Array {
  const size = sizeOf(parts);
  return sha256(fill(size <= hashInput.byteLength ? new Uint8Array(hashInput, 0, size) : new Uint8Array(size), parts));
}

/** The 16 bytes that keep one kind of hash or signature apart from the others. */
export function tag(name: string): Uint8Array {
  return utf8(`tidewater1:${name}`.padEnd(16, "\0"));
}

const scratchBytes = new Uint8Array(8), scratch = new DataView(scratchBytes.buffer);

/** A whole number, big-endian, in `size` bytes. */
export function unsigned(value: number | bigint, size: number): Uint8Array {
  scratch.setBigUint64(0, BigInt(value));
  return scratchBytes.slice(8 - size);
}

/** Reads a big-endian number, and refuses one that a JavaScript number cannot hold. */
export function numberAt(bytes: Uint8Array, offset: number, size: number): number {
  let value = 0;
  for (let i = offset; i < offset + size; i++) value = value * 256 + (bytes[i] ?? NaN);
  if (!Number.isSafeInteger(value)) throw new TidewaterError("malformed", "a number is cut short, or is 2^53 or more");
  return value;
}

export function bigintAt(bytes: Uint8Array, offset: number): bigint {
  return (BigInt(numberAt(bytes, offset, 4)) << 32n) | BigInt(numberAt(bytes, offset + 4, 4));
}

/** Reports whether `bytes` holds `part` at `offset`. */
export function holds(bytes: Uint8Array, offset: number, part: Uint8Array): boolean {
  for (let i = 0; i < part.length; i++) if (bytes[offset + i] !== part[i]) return false;
  return true;
}

/** Cuts fields from the front of a frame. What it returns shares the frame's memory. */
export class Reader {
  #offset = 0;

  constructor(private readonly data: Uint8Array) {}

  get remaining(): number {
    return this.data.length - this.#offset;
  }

  bytes(size: number): Uint8Array {
    if (size > this.remaining) throw new TidewaterError("malformed", "the data is cut short");
    return this.data.subarray(this.#offset, (this.#offset += size));
  }

  /** Reads a number that lies ahead, and stays in place. */
  peek(ahead: number, size: number): number {
    return numberAt(this.data, this.#offset + ahead, size);
  }

  number(size: number): number {
    return numberAt(this.bytes(size), 0, size);
  }

  float32(): number {
    scratchBytes.set(this.bytes(4));
    return scratch.getFloat32(0);
  }

  stamp(): bigint {
    return bigintAt(this.bytes(8), 0);
  }

  /** Reads a counted list. It allocates nothing in advance, so a false count just runs out of bytes. */
  list<T>(item: () => T, countSize = 4): T[] {
    const items: T[] = [];
    for (let count = this.number(countSize); count > 0; count--) items.push(item());
    return items;
  }

  finish(): void {
    if (this.remaining > 0) throw new TidewaterError("malformed", `${this.remaining} bytes follow the last field`);
  }
}
