import { bigintAt, concat, hash, numberAt, Reader, tag, toHex, unsigned } from "./bytes.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import type { Signer } from "./keys.js";
import { checkPreamble, checkSignature, checkSize, checkUnsigned, EXPIRY_SIZE, preamble, SIGNATURE_SIZE, signChecked } from "./signing.js";

// Where the fields start.
const ACCOUNT = 10, NONCE = 42, EXPIRY = 50, LENGTH = 56, PAYLOAD = 60;
const FORMAT = 1;
const TAG_ID = tag("id"), TAG_REF = tag("ref"), TAG_TX = tag("tx");

export interface TransactionFields {
  payload: Uint8Array;
  /** Only tells otherwise equal transactions apart. */
  nonce: bigint | number;
  /** Unix milliseconds. */
  expiry: number;
}

/** A call of a bundle that has its position. A `Transaction` has the same fields. */
export interface BundledCall {
  /** In hex. */
  readonly id: string;
  readonly account: Uint8Array;
  readonly nonce: bigint;
  readonly payload: Uint8Array;
  /** The bundle's expiry, in Unix milliseconds. */
  readonly expiry: number;
}

/** A signed transaction. Its fields are views of `bytes`, which must not be changed. */
export class Transaction {
  /** In hex. It takes at most one position, however often it is sent. */
  readonly id: string;
  readonly #id: Uint8Array;
  #signatureHolds = false;

  private constructor(readonly genesis: Genesis, readonly bytes: Uint8Array) {
    this.#id = this.#name(hash(TAG_ID, genesis.networkBytes, bytes.subarray(0, -SIGNATURE_SIZE)));
    this.id = toHex(this.#id);
  }

  static async sign(genesis: Genesis, signer: Signer, { payload, nonce, expiry }: TransactionFields): Promise<Transaction> {
    json.whole(expiry, "the expiry", 0, 2 ** 48 - 1);
    checkUnsigned(genesis, { signer, nonce, payload });
    const transaction = new Transaction(genesis, concat(
      preamble(genesis, FORMAT), signer.publicKey,
      unsigned(nonce, 8), unsigned(expiry, EXPIRY_SIZE), unsigned(payload.length, 4), payload, new Uint8Array(SIGNATURE_SIZE),
    ));
    transaction.signature.set(await signChecked(signer, transaction.account, transaction.#statement()));
    transaction.#signatureHolds = true;
    return transaction;
  }

  /** Copies a transaction, and checks all of it but its signature and its expiry. */
  static parse(genesis: Genesis, bytes: Uint8Array): Transaction {
    const reader = new Reader(new Uint8Array(bytes));
    const transaction = Transaction.read(genesis, reader);
    reader.finish();
    return transaction;
  }

  /** @internal */
  static read(genesis: Genesis, reader: Reader): Transaction {
    const length = reader.peek(LENGTH, 4);
    const bytes = reader.bytes(PAYLOAD + length + SIGNATURE_SIZE);
    checkPreamble(genesis, FORMAT, bytes);
    checkSize(genesis, length);
    return new Transaction(genesis, bytes);
  }

  /**
   * Rejects with `bad_signature` unless the signature is valid by the network's rule. Transactions from the feed need
   * no check.
   */
  async verify(): Promise<void> {
    if (!this.#signatureHolds) await checkSignature(this.account, this.signature, this.#statement());
    this.#signatureHolds = true;
  }

  /** In hex. It ties a position to this very signature. */
  get ref(): string {
    return toHex(this.#name(hash(TAG_REF, this.#id, this.signature)));
  }

  get account(): Uint8Array {
    return this.bytes.subarray(ACCOUNT, NONCE);
  }

  get nonce(): bigint {
    return bigintAt(this.bytes, NONCE);
  }

  /** Unix milliseconds. */
  get expiry(): number {
    return numberAt(this.bytes, EXPIRY, EXPIRY_SIZE);
  }

  get payload(): Uint8Array {
    return this.bytes.subarray(PAYLOAD, -SIGNATURE_SIZE);
  }

  get signature(): Uint8Array {
    return this.bytes.subarray(-SIGNATURE_SIZE);
  }

  #statement(): Uint8Array {
    return concat(TAG_TX, this.genesis.networkBytes, this.#id);
  }

  /** Turns a digest into an ID or a ref, by putting the expiry before its start. */
  #name(digest: Uint8Array): Uint8Array {
    digest.copyWithin(EXPIRY_SIZE, 0).set(this.bytes.subarray(EXPIRY, LENGTH));
    return digest;
  }
}
