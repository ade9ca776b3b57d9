// Ed25519. This uses the runtime's Web Crypto where possible, because it is many times faster, and otherwise
// @noble/curves.
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { concat, fromHex, holds, toHex } from "./bytes.js";
import { TidewaterError } from "./errors.js";

/** What stands before the seed in a PKCS #8 Ed25519 key. */
const PKCS8 = fromHex("302e020100300506032b657004220420");
const ALGORITHM = { name: "Ed25519" };

/** Web Crypto copies its inputs, and refuses only views of shared memory. */
const source = (bytes: Uint8Array) => bytes as Uint8Array<ArrayBuffer>;

/** Gives undefined in a runtime without Ed25519, and in a page that is not a secure context. */
async function importKey(format: "raw" | "pkcs8", key: Uint8Array, use: "sign" | "verify"): Promise<CryptoKey | undefined> {
  try {
    return await crypto.subtle.importKey(format, source(key), ALGORITHM, false, [use]);
  } catch {
    return undefined;
  }
}

/** Anything that makes RFC 8032 Ed25519 signatures: a Key, a wallet, a hardware module. */
export interface Signer {
  readonly publicKey: Uint8Array;
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** An account's key, held in memory. */
export class Key implements Signer {
  readonly publicKey: Uint8Array;
  /** @internal The public key in hex. */
  readonly account: string;
  readonly #seed: Uint8Array;
  #native: Promise<CryptoKey | undefined> | undefined;

  private constructor(seed: Uint8Array) {
    this.#seed = seed;
    this.publicKey = ed25519.getPublicKey(seed);
    this.account = toHex(this.publicKey);
  }

  /** Takes the 32 secret bytes of RFC 8032. */
  static fromSeed(seed: Uint8Array): Key {
    if (!(seed instanceof Uint8Array) || seed.length !== 32) throw new TidewaterError("malformed", "a seed is 32 bytes");
    return new Key(Uint8Array.from(seed));
  }

  /** Takes the text of a file from `tidewater keygen`. */
  static fromPem(pem: string): Key {
    const body = /-----BEGIN PRIVATE KEY-----\s+([A-Za-z0-9+/]{64})\s+-----END/.exec(pem)?.[1] ?? "";
    const bytes = Uint8Array.from(atob(body), (character) => character.charCodeAt(0));
    if (!holds(bytes, 0, PKCS8)) throw new TidewaterError("malformed", "the text is not an Ed25519 key in PKCS #8 PEM");
    return new Key(bytes.slice(PKCS8.length));
  }

  /** Makes a key that lasts as long as the object. To keep one, store 32 random bytes and use fromSeed. */
  static generate(): Key {
    return new Key(ed25519.utils.randomSecretKey());
  }

  async sign(message: Uint8Array): Promise<Uint8Array> {
    const native = await (this.#native ??= importKey("pkcs8", concat(PKCS8, this.#seed), "sign"));
    return native ? new Uint8Array(await crypto.subtle.sign(ALGORITHM, native, source(message))) : ed25519.sign(message, this.#seed);
  }
}

/** @internal Checks signatures under one key, by the network's rule. */
export class Verifier {
  readonly #native: Promise<CryptoKey | undefined> | undefined;

  constructor(private readonly key: Uint8Array) {
    this.#native = ordinary(key) ? importKey("raw", key, "verify") : undefined;
  }

  async verify(signature: Uint8Array, message: Uint8Array): Promise<boolean> {
    // Runtimes differ on odd encodings and on the cofactor. So Web Crypto gets only ordinary encodings, and
    // @noble/curves checks again whatever it refuses.
    const plain = ordinary(signature.subarray(0, 32)) && bytesToNumberLE(signature.subarray(32)) < ed25519.Point.Fn.ORDER;
    const native = plain ? await this.#native : undefined;
    if (native && (await crypto.subtle.verify(ALGORITHM, native, source(signature), source(message)))) return true;
    return ed25519.verify(signature, message, this.key, { zip215: false });
  }
}

/** Reports whether a point, if it is on the curve at all, is canonically encoded and not of small order. */
function ordinary(point: Uint8Array): boolean {
  const y = BigInt.asUintN(255, bytesToNumberLE(point));
  // At 1 and at -1, x is zero and the sign bit makes a second encoding.
  return y > 1n && y < ed25519.Point.Fp.ORDER - 1n && !ED25519_TORSION_SUBGROUP.includes(toHex(point));
}

/** @internal Reports whether a key could have come from a seed. */
export function soundKey(key: Uint8Array): boolean {
  try {
    const point = ed25519.Point.fromBytes(key, false);
    return !point.isSmallOrder() && point.isTorsionFree();
  } catch {
    return false;
  }
}
