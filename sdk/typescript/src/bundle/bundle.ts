import { hash, holds, Reader, toHex, unsigned } from "../bytes.js";
import { TidewaterError } from "../errors.js";
import type { Genesis } from "../genesis.js";
import { checkSignature, checkSize, KEY_SIZE, SIGNATURE_SIZE } from "../signing.js";
import { foldProof } from "../tree.js";
import { Header, peekSize } from "./header.js";

/** Keeps a call's leaf apart from an entry's, which has 0, and from an inner node, which has 1. */
const LEAF = Uint8Array.of(2);

export interface Call {
  readonly account: Uint8Array;
  readonly nonce: bigint;
  readonly payload: Uint8Array;
}

/**
 * Calls that were signed together. Its fields are views of `bytes`, which must not be changed.
 * Anyone can put a true header before false calls or signatures, so a failed check blames that copy, and never the ID.
 */
export class Bundle {
  readonly header: Header;
  readonly calls: readonly Call[];
  readonly #signatures: { account: Uint8Array; signature: Uint8Array }[];

  /** It accepts only one encoding of any list of calls, so that the root binds every byte but the signatures. */
  private constructor(genesis: Genesis, readonly bytes: Uint8Array) {
    const reader = new Reader(bytes), header = (this.header = Header.read(genesis, reader));
    const accounts = Array.from({ length: header.accountCount }, () => reader.bytes(KEY_SIZE));
    const packed = new Reader(reader.bytes(header.length));
    this.calls = Array.from({ length: header.callCount }, () => readCall(genesis, accounts[packed.number(2)] ?? badAccounts(), packed));
    packed.finish();
    const rising = accounts.map((account) => toHex(account)).every((name, index, names) => name > (names[index - 1] ?? ""));
    if (!rising || new Set(this.calls.map(({ account }) => account)).size < accounts.length) badAccounts();
    if (!holds(header.root, 0, rootOf(this.calls))) throw new TidewaterError("malformed", "the calls do not lead to the root in the bundle's header");
    this.#signatures = accounts.map((account) => ({ account, signature: reader.bytes(SIGNATURE_SIZE) }));
  }

  /** Copies a bundle, and checks all of it but its signatures and its expiry. */
  static parse(genesis: Genesis, bytes: Uint8Array): Bundle {
    const reader = new Reader(new Uint8Array(bytes)), bundle = Bundle.read(genesis, reader);
    reader.finish();
    return bundle;
  }

  static read(genesis: Genesis, reader: Reader): Bundle {
    return new Bundle(genesis, reader.bytes(peekSize(reader)));
  }

  /** Rejects with `bad_signature` unless every account signed. No hash vouches for that, so check before passing a bundle on. */
  async verify(): Promise<void> {
    const statement = this.header.statement();
    await Promise.all(this.#signatures.map(({ account, signature }) => checkSignature(account, signature, statement)));
  }
}

/** Reads the nonce and payload of an account's call. */
export function readCall(genesis: Genesis, account: Uint8Array, reader: Reader): Call {
  const nonce = reader.stamp(), payload = reader.bytes(reader.number(4));
  checkSize(genesis, payload.length);
  return { account, nonce, payload };
}

export function callLeaf({ account, nonce, payload }: Call): Uint8Array {
  return hash(LEAF, account, unsigned(nonce, 8), payload);
}

export function rootOf(calls: readonly Call[]): Uint8Array {
  return foldProof(calls.map((call, position) => ({ position, hash: callLeaf(call) })), calls.length, []);
}

function badAccounts(): never {
  throw new TidewaterError("malformed", "a bundle must list the accounts of its calls, and no others, once each and in rising order");
}
