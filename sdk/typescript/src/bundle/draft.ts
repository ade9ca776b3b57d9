// The making of a bundle, in the three steps that a stream keeps apart: packing, linking and signing.
import { concat, fromHex, toHex, unsigned } from "../bytes.js";
import type { Genesis } from "../genesis.js";
import * as json from "../json.js";
import { Key, type Signer } from "../keys.js";
import { checkUnsigned, EXPIRY_SIZE, KEY_SIZE, preamble, SIGNATURE_SIZE, signChecked, type UnsignedCall } from "../signing.js";
import { rootOf } from "./bundle.js";
import { BUNDLE_FORMAT, CALL_OVERHEAD, EXPIRY_LIMIT, Header, HEADER_SIZE, MAX_BUNDLE_CALLS, sizeOf, tooLarge } from "./header.js";

/** A call that has been checked. Its payload must not change until it is packed. */
export interface CheckedCall {
  readonly signer: Signer;
  /** In hex. */
  readonly account: string;
  readonly nonce: bigint;
  readonly payload: Uint8Array;
}

export function checkCall(genesis: Genesis, call: UnsignedCall): CheckedCall {
  checkUnsigned(genesis, call);
  const { signer, nonce, payload } = call;
  return { signer, account: signer instanceof Key ? signer.account : toHex(signer.publicKey), nonce: BigInt(nonce), payload };
}

/** The most that calls add to a bundle, which is if it has none of their accounts yet. */
export function mostBytes(calls: readonly CheckedCall[]): number {
  const accounts = new Set(calls.map(({ account }) => account)).size;
  return calls.reduce((size, { payload }) => size + CALL_OVERHEAD + payload.length, accounts * (KEY_SIZE + SIGNATURE_SIZE));
}

/**
 * An unsigned bundle. It needs all the signers at once. If accounts signed separately, the last could hold the bundle
 * back, and send it only if that paid.
 */
export class Draft {
  readonly #bytes: Uint8Array;
  readonly #accounts: { signer: Signer; key: Uint8Array }[];
  /** The header's fields between the expiry and `after`. */
  readonly #contents: Uint8Array;

  constructor(private readonly genesis: Genesis, calls: readonly CheckedCall[]) {
    if (calls.length === 0) json.refuse("a bundle", "of one call or more");
    if (calls.length > MAX_BUNDLE_CALLS) throw tooLarge();
    const signers = [...new Map(calls.map(({ account, signer }) => [account, signer]))].sort(([a], [b]) => (a < b ? -1 : 1));
    const indexes = new Map(signers.map(([account], index) => [account, index]));
    const length = calls.reduce((sum, { payload }) => sum + CALL_OVERHEAD + payload.length, 0);
    const bytes = (this.#bytes = new Uint8Array(sizeOf(signers.length, length))), view = new DataView(bytes.buffer);
    const keyAt = (index: number) => bytes.subarray(HEADER_SIZE + index * KEY_SIZE, HEADER_SIZE + (index + 1) * KEY_SIZE);
    bytes.set(fromHex(signers.map(([account]) => account).join("")), HEADER_SIZE);
    this.#accounts = signers.map(([, signer], index) => ({ signer, key: keyAt(index) }));
    let at = HEADER_SIZE + signers.length * KEY_SIZE;
    const root = rootOf(calls.map(({ account, nonce, payload }) => {
      const index = indexes.get(account) ?? 0;
      view.setUint16(at, index);
      view.setBigUint64(at + 2, nonce);
      view.setUint32(at + 10, payload.length);
      bytes.set(payload, at + CALL_OVERHEAD);
      at += CALL_OVERHEAD + payload.length;
      return { account: keyAt(index), nonce, payload };
    }));
    this.#contents = concat(unsigned(calls.length, 2), unsigned(signers.length, 2), unsigned(length, 4), root);
  }

  /** Gives it its expiry in Unix milliseconds, and the ID of the bundle that it comes after. That fixes its own ID. */
  link(expiry: number, after?: string): Header {
    json.whole(expiry, "the expiry", 0, EXPIRY_LIMIT - 1);
    const link = after === undefined ? new Uint8Array(32) : fromHex(json.hex(after, "after", 32));
    return new Header(this.genesis, concat(preamble(this.genesis, BUNDLE_FORMAT), unsigned(expiry, EXPIRY_SIZE), this.#contents, link));
  }

  /** Returns the whole bundle. */
  async sign(header: Header): Promise<Uint8Array> {
    const signatures = await Promise.all(this.#accounts.map(({ signer, key }) => signChecked(signer, key, header.statement())));
    this.#bytes.set(header.bytes);
    this.#bytes.set(concat(...signatures), this.#bytes.length - signatures.length * SIGNATURE_SIZE);
    return this.#bytes;
  }
}
