import { bigintAt, concat, hash, holds, numberAt, Reader, tag, toHex, unsigned } from "./bytes.js";
import { TidewaterError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import { Key, type Signer, Verifier } from "./keys.js";

// Where the fields start.
const NETWORK = 2, ACCOUNT = 10, NONCE = 42, EXPIRY = 50, LENGTH = 56, PAYLOAD = 60;
const SIGNATURE_SIZE = 64, EXPIRY_SIZE = 6;
const TAG_ID = tag("id"), TAG_REF = tag("ref"), TAG_TX = tag("tx");

export interface TransactionFields {
  payload: Uint8Array;
  /** Only tells otherwise equal transactions apart. */
  nonce: bigint | number;
  /** Unix milliseconds. */
  expiry: number;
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
    if (!(payload instanceof Uint8Array)) json.refuse("the payload", "a Uint8Array");
    if (typeof nonce !== "bigint") json.whole(nonce, "the nonce");
    else if (BigInt.asUintN(64, nonce) !== nonce) json.refuse("the nonce", "from 0 to 2^64-1");
    if (signer.publicKey.length !== NONCE - ACCOUNT) json.refuse("the public key", "32 bytes");
    json.whole(expiry, "the expiry", 0, 2 ** 48 - 1);
    checkSize(genesis, payload.length);
    const transaction = new Transaction(genesis, concat(
      Uint8Array.of(1, 1), genesis.networkBytes.subarray(0, ACCOUNT - NETWORK), signer.publicKey,
      unsigned(nonce, 8), unsigned(expiry, EXPIRY_SIZE), unsigned(payload.length, 4), payload, new Uint8Array(SIGNATURE_SIZE),
    ));
    const signature = await signer.sign(transaction.#statement());
    if (signature.length !== SIGNATURE_SIZE) throw new TidewaterError("bad_signature", `the signer gave ${signature.length} bytes`);
    transaction.signature.set(signature);
    transaction.#signatureHolds = signer instanceof Key;
    await transaction.verify();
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
    if (bytes[0] !== 1 || bytes[1] !== 1) throw new TidewaterError("unsupported_version", "the version or signature scheme is unknown");
    if (!holds(bytes, NETWORK, genesis.networkBytes.subarray(0, ACCOUNT - NETWORK))) {
      throw new TidewaterError("wrong_network", "the transaction was signed for another network");
    }
    checkSize(genesis, length);
    return new Transaction(genesis, bytes);
  }

  /** Rejects with `bad_signature` unless the signature is valid by the network's rule. The feed's need no check. */
  async verify(): Promise<void> {
    this.#signatureHolds ||= await new Verifier(this.account).verify(this.signature, this.#statement());
    if (!this.#signatureHolds) throw new TidewaterError("bad_signature", "the signature does not verify");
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

function checkSize(genesis: Genesis, length: number): void {
  if (length > genesis.maxPayload) {
    throw new TidewaterError("too_large", `the payload has ${length} bytes, and this network takes ${genesis.maxPayload}`);
  }
}
