// What transactions and bundles share: how they begin, and how their accounts sign.
import { concat, holds, toHex } from "./bytes.js";
import { TidewaterError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import { Key, type Signer, Verifier } from "./keys.js";

export const KEY_SIZE = 32, SIGNATURE_SIZE = 64, EXPIRY_SIZE = 6;
const ED25519 = 1, NETWORK = 2, NETWORK_SIZE = 8;
const MAX_VERIFIERS = 4096;

export interface UnsignedCall {
  signer: Signer;
  nonce: bigint | number;
  payload: Uint8Array;
}

/** The format, the signature scheme and the start of the network's ID. */
export function preamble(genesis: Genesis, format: number): Uint8Array {
  return concat(Uint8Array.of(format, ED25519), genesis.networkBytes.subarray(0, NETWORK_SIZE));
}

export function checkPreamble(genesis: Genesis, format: number, bytes: Uint8Array): void {
  if (bytes[0] !== format || bytes[1] !== ED25519) throw new TidewaterError("unsupported_version", "the version or signature scheme is unknown");
  if (!holds(bytes, NETWORK, genesis.networkBytes.subarray(0, NETWORK_SIZE))) {
    throw new TidewaterError("wrong_network", "the transaction was signed for another network");
  }
}

export function checkSize(genesis: Genesis, length: number): void {
  if (length > genesis.maxPayload) {
    throw new TidewaterError("too_large", `the payload has ${length} bytes, and this network takes ${genesis.maxPayload}`);
  }
}

export function checkUnsigned(genesis: Genesis, { signer, nonce, payload }: UnsignedCall): void {
  if (!(payload instanceof Uint8Array)) json.refuse("the payload", "a Uint8Array");
  if (typeof nonce !== "bigint") json.whole(nonce, "the nonce");
  else if (BigInt.asUintN(64, nonce) !== nonce) json.refuse("the nonce", "from 0 to 2^64-1");
  if ((signer as Partial<Signer> | undefined)?.publicKey?.length !== KEY_SIZE) json.refuse("the signer", "a Key, or have a public key of 32 bytes");
  checkSize(genesis, payload.length);
}

/** Loading a key costs as much as a check, so the verifiers of recent accounts are kept. */
const verifiers = new Map<string, Verifier>();

export async function checkSignature(account: Uint8Array, signature: Uint8Array, statement: Uint8Array): Promise<void> {
  const name = toHex(account), verifier = verifiers.get(name) ?? new Verifier(Uint8Array.from(account));
  if (verifiers.size >= MAX_VERIFIERS) verifiers.clear();
  verifiers.set(name, verifier);
  if (!(await verifier.verify(signature, statement))) throw new TidewaterError("bad_signature", "the signature does not verify");
}

/** Returns the account's signature. Any signer but a `Key` may be wrong, and is checked. */
export async function signChecked(signer: Signer, account: Uint8Array, statement: Uint8Array): Promise<Uint8Array> {
  if (signer instanceof Key) return signer.sign(statement);
  const signature = Uint8Array.from(await signer.sign(statement.slice()));
  if (signature.length !== SIGNATURE_SIZE) throw new TidewaterError("bad_signature", `the signer gave ${signature.length} bytes`);
  await checkSignature(account, signature, statement);
  return signature;
}
