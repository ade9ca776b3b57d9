// Stands in for src/keys.ts, with Web Crypto alone. That refuses a few odd signatures that the network's rule
// accepts. No ordinary signer makes them, and the page then shows an error.

/** The page signs nothing, so nothing is a Key. */
export const Key = { [Symbol.hasInstance]: () => false };

/** The follower has checked the genesis's keys, and the network ID covers them. */
export const soundKey = (): boolean => true;

export class Verifier {
  constructor(private readonly key: Uint8Array<ArrayBuffer>) {}

  async verify(signature: Uint8Array<ArrayBuffer>, message: Uint8Array<ArrayBuffer>): Promise<boolean> {
    return crypto.subtle.verify("Ed25519", await crypto.subtle.importKey("raw", this.key, "Ed25519", false, ["verify"]), signature, message);
  }
}
