import { ed25519 } from "@noble/curves/ed25519.js";
import { TidewaterError } from "./errors.js";

/** Anything that makes RFC 8032 Ed25519 signatures: a Key, a wallet, a hardware module. */
export interface Signer {
  readonly publicKey: Uint8Array;
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** An account's key, held in memory. */
export class Key implements Signer {
  readonly publicKey: Uint8Array;
  readonly #seed: Uint8Array;

  private constructor(seed: Uint8Array) {
    this.#seed = seed;
    this.publicKey = ed25519.getPublicKey(seed);
  }

  /** Takes the 32 secret bytes of RFC 8032. */
  static fromSeed(seed: Uint8Array): Key {
    if (!(seed instanceof Uint8Array) || seed.length !== 32) throw new TidewaterError("malformed", "a seed is 32 bytes");
    return new Key(Uint8Array.from(seed));
  }

  /** Takes the text of a file from `tidewater keygen`. */
  static fromPem(pem: string): Key {
    // In base64, the 16 bytes of PKCS #8 that say "Ed25519" and the 32 of the seed.
    const body = /-----BEGIN PRIVATE KEY-----\s+(MC4CAQAwBQYDK2VwBCIEI[A-P][A-Za-z0-9+/]{42})\s+-----END/.exec(pem)?.[1];
    if (body === undefined) throw new TidewaterError("malformed", "the text is not an Ed25519 key in PKCS #8 PEM");
    return new Key(Uint8Array.from(atob(body).slice(16), (character) => character.charCodeAt(0)));
  }

  /** Makes a key that lasts as long as the object. To keep one, store 32 random bytes and use fromSeed. */
  static generate(): Key {
    return new Key(ed25519.utils.randomSecretKey());
  }

  sign(message: Uint8Array): Promise<Uint8Array> {
    return Promise.resolve(ed25519.sign(message, this.#seed));
  }
}

/** @internal Checks signatures under one key, by the network's rule. */
export class Verifier {
  constructor(private readonly key: Uint8Array) {}

  verify(signature: Uint8Array, message: Uint8Array): Promise<boolean> {
    return Promise.resolve(ed25519.verify(signature, message, this.key, { zip215: false }));
  }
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
