import { type BundlePage, type BundleReceipts, readBundlePage, readBundleReceipts } from "./bundle/frames.js";
import { concat, fromHex, Reader, toHex, unsigned } from "./bytes.js";
import { type Certificate, readCertificate } from "./certificate.js";
import { type ErrorCode, nodeCode, TidewaterError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { type NeverStatement, readStatement } from "./never.js";
import { type Proven, readProven } from "./proof.js";

export const MAX_FRAME_ITEMS = 4096;
/** The room for transactions in a Submit frame. */
export const MAX_FRAME_BYTES = (1 << 20) - 6;
export const MAX_DOORS = 256;

const SUBMIT = 1, WATCH = 2, FOLLOW = 3, SUBMIT_BUNDLE = 5, SHOW_PASS = 6;
const HELLO = 128, CERTIFICATE = 129, RECEIPTS = 130, PAGE = 131, REFUSALS = 132, HEAD = 133, ERROR = 134, ADVICE = 135, DOORS = 136, MOVED = 137;
const BUNDLE_RECEIPTS = 138, BUNDLE_PAGE = 139, NEVER = 140, CAUGHT_UP = 141, TALLY = 144, LATE = 145, ALLOWANCE = 146, ISSUERS = 147;

export type ClientFrame = Uint8Array<ArrayBuffer>;

/** A node's heartbeat. Nothing in it is signed. */
export interface Head {
  kind: "head";
  height: number;
  size: number;
  time: bigint;
  clock: bigint;
  ready: boolean;
  /** The next comes in 1 s, and not in 250 ms. */
  slow: boolean;
}

export type NodeFrame =
  | Head
  | { kind: "hello"; version: number; network: string }
  | { kind: "certificate" | "caughtUp"; certificate: Certificate }
  | { kind: "receipts" | "page"; proven: Proven }
  | { kind: "bundleReceipts"; receipts: BundleReceipts }
  | { kind: "bundlePage"; page: BundlePage }
  | { kind: "refusals"; refusals: { id: string; code: ErrorCode }[] }
  | { kind: "tally"; submits: number }
  | { kind: "late"; ids: string[] }
  | { kind: "never"; statement: NeverStatement }
  | { kind: "advice"; rate: number }
  | { kind: "allowance"; rate: number }
  | { kind: "doors"; urls: string[] }
  | { kind: "moved"; epoch: number }
  /** The node takes passes, and has changed whose. */
  | { kind: "issuers" }
  /** Of a later version. */
  | { kind: "unknown" }
  | { kind: "error"; code: ErrorCode; message: string };

function listFrame(start: number[], items: readonly Uint8Array[]): ClientFrame {
  return concat(Uint8Array.from(start), unsigned(items.length, 4), ...items);
}

export interface SubmitFlags {
  receipts: boolean;
  forward: boolean;
}

const flagByte = ({ receipts, forward }: SubmitFlags) => (receipts ? 1 : 0) + (forward ? 2 : 0);

export function submitFrame(transactions: readonly Uint8Array[], flags: SubmitFlags): ClientFrame {
  return listFrame([SUBMIT, flagByte(flags)], transactions);
}

export function submitBundleFrame(bundle: Uint8Array, flags: SubmitFlags): ClientFrame {
  return concat(Uint8Array.of(SUBMIT_BUNDLE, flagByte(flags)), bundle);
}

export function showPassFrame(pass: Uint8Array): ClientFrame {
  return concat(Uint8Array.of(SHOW_PASS), pass);
}

export function watchFrame(ids: readonly string[]): ClientFrame {
  return listFrame([WATCH], ids.map((id) => fromHex(id)));
}

export function followFrame(from: number): ClientFrame {
  return Uint8Array.of(FOLLOW, ...unsigned(from, 8));
}

/** Decodes the frames of one stream, in order. It verifies nothing. */
export class Decoder {
  #certificate: Certificate | undefined;

  constructor(private readonly genesis: Genesis) {}

  decode(bytes: Uint8Array): NodeFrame {
    const reader = new Reader(bytes);
    const frame = this.#read(reader);
    reader.finish();
    return frame;
  }

  #lastCertificate(): Certificate {
    if (!this.#certificate) throw new TidewaterError("malformed", "entries came before any certificate");
    return this.#certificate;
  }

  #read(reader: Reader): NodeFrame {
    const kind = reader.number(1);
    switch (kind) {
      case HELLO:
        return { kind: "hello", version: reader.number(1), network: toHex(reader.bytes(32)) };
      case CERTIFICATE:
        return { kind: "certificate", certificate: (this.#certificate = readCertificate(reader)) };
      case RECEIPTS:
      case PAGE:
        return { kind: kind === PAGE ? "page" : "receipts", proven: readProven(this.genesis, this.#lastCertificate(), reader) };
      case BUNDLE_RECEIPTS:
        return { kind: "bundleReceipts", receipts: readBundleReceipts(this.#lastCertificate(), reader) };
      case BUNDLE_PAGE:
        return { kind: "bundlePage", page: readBundlePage(this.genesis, this.#lastCertificate(), reader) };
      case NEVER:
        return { kind: "never", statement: readStatement(reader) };
      case CAUGHT_UP:
        return { kind: "caughtUp", certificate: this.#lastCertificate() };
      case REFUSALS:
        return { kind: "refusals", refusals: reader.list(() => ({ id: toHex(reader.bytes(32)), code: nodeCode(reader.number(1)) })) };
      case TALLY:
        return { kind: "tally", submits: reader.number(8) };
      case LATE:
        return { kind: "late", ids: reader.list(() => toHex(reader.bytes(32))) };
      case HEAD: {
        const fields = { height: reader.number(8), size: reader.number(8), time: reader.stamp(), clock: reader.stamp() }, flags = reader.number(1);
        return { kind: "head", ...fields, ready: (flags & 1) !== 0, slow: (flags & 2) !== 0 };
      }
      case ADVICE:
      case ALLOWANCE: {
        const rate = reader.float32();
        if (!(rate >= 0)) throw new TidewaterError("malformed", "an advised rate is negative or not a number");
        return { kind: kind === ADVICE ? "advice" : "allowance", rate };
      }
      case ERROR:
        return { kind: "error", code: nodeCode(reader.number(1)), message: new TextDecoder().decode(reader.bytes(reader.remaining)) };
      case DOORS: {
        const urls = reader.list(() => new TextDecoder().decode(reader.bytes(reader.number(4))));
        if (urls.length > MAX_DOORS) throw new TidewaterError("malformed", `a node lists more than ${MAX_DOORS} doors`);
        return { kind: "doors", urls };
      }
      case MOVED:
        return { kind: "moved", epoch: reader.number(8) };
      default:
        if (kind < HELLO) throw new TidewaterError("malformed", `the frame kind ${kind} is a client's`);
        reader.bytes(reader.remaining);
        return { kind: kind === ISSUERS ? "issuers" : "unknown" };
    }
  }
}
