// Stands in for src/keys.ts.
import { verifyCofactored } from "./curve.js";

/** The page signs nothing, so nothing is a Key. */
export const Key = { [Symbol.hasInstance]: () => false };

/** The follower has checked the genesis's keys, and the network ID covers them. */
export const soundKey = (): boolean => true;

export class Verifier {
  constructor(private readonly key: Uint8Array<ArrayBuffer>) {}

  async verify(signature: Uint8Array<ArrayBuffer>, message: Uint8Array<ArrayBuffer>): Promise<boolean> {
    // Web Crypto is many times faster, but refuses a few odd signatures that the network accepts.
    const key = await crypto.subtle.importKey("raw", this.key, "Ed25519", false, ["verify"]);
    return await crypto.subtle.verify("Ed25519", key, signature, message) || verifyCofactored(this.key, signature, message);
  }
}
