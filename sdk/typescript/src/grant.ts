// Grants let an Ed25519 key trade for an Ethereum key or a passkey. The Go package `grant` specifies and verifies them.
import { concat, fromHex, hash, tag, toHex, unsigned, utf8 } from "./bytes.js";
import { TidewaterError } from "./errors.js";
import type { Genesis } from "./genesis.js";

const WALLET = 1, PASSKEY = 2;
/** WebAuthn's number for ECDSA on P-256, and the size of its uncompressed points. */
const ES256 = -7, POINT_SIZE = 65;

export interface GrantTerms {
  /** The name of the application that takes the grant. */
  venue: string;
  /** The public key that may trade. */
  key: Uint8Array;
  /** In Unix milliseconds. */
  expiry: number;
}

/** Whoever signs grants. Get one from walletOwner or passkeyOwner. */
export interface Owner {
  /** The account for which its keys trade, in hex. */
  readonly account: string;
  /** @internal Returns the payload's scheme and proof. */
  prove(network: string, terms: GrantTerms): Promise<Uint8Array>;
}

/** Returns a grant's payload. The key that it names must send it, before its orders. */
export async function signGrant(genesis: Genesis, owner: Owner, terms: GrantTerms): Promise<Uint8Array> {
  // The lower bound catches seconds, and lengths of time.
  if (!Number.isInteger(terms.expiry) || terms.expiry < 1e12 || terms.expiry >= 2 ** 47) {
    throw new TidewaterError("malformed", "a grant's expiry is a time in Unix milliseconds, such as Date.now() + 60000");
  }
  return sign(genesis, owner, terms);
}

/** Returns the payload that ends a key's grants for good. Any key may send it. */
export function signRevocation(genesis: Genesis, owner: Owner, terms: Omit<GrantTerms, "expiry">): Promise<Uint8Array> {
  return sign(genesis, owner, { ...terms, expiry: 0 });
}

const head = ({ key, expiry }: GrantTerms) => concat(tag("grant"), key, unsigned(expiry, 8));

async function sign(genesis: Genesis, owner: Owner, terms: GrantTerms): Promise<Uint8Array> {
  if (!(terms.key instanceof Uint8Array) || terms.key.length !== 32) throw new TidewaterError("malformed", "a grant's key is a publicKey of 32 bytes");
  if (typeof terms.venue !== "string") throw new TidewaterError("malformed", "a grant needs the name of its venue");
  return concat(head(terms), await owner.prove(genesis.network, terms));
}

/** What a wallet signs by EIP-712. */
export interface TypedData {
  domain: { name: string; version: string; salt: `0x${string}` };
  types: Record<string, { name: string; type: string }[]>;
  primaryType: string;
  message: Record<string, unknown>;
}

function typedData(network: string, { venue, key, expiry }: GrantTerms): TypedData {
  const fields = [{ name: "venue", type: "string" }, { name: "key", type: "bytes32" }];
  const message: TypedData["message"] = { venue, key: `0x${toHex(key)}` }, primaryType = expiry === 0 ? "Revocation" : "Grant";
  if (expiry !== 0) {
    fields.push({ name: "expiryMs", type: "uint64" });
    message.expiryMs = expiry;
  }
  return { domain: { name: "Tidewater", version: "1", salt: `0x${network}` }, types: { [primaryType]: fields }, primaryType, message };
}

/**
 * An Ethereum key, and not a contract wallet. With viem, pass `(data) => account.signTypedData(data)`.
 * With ethers, pass `(data) => wallet.signTypedData(data.domain, data.types, data.message)`.
 */
export function walletOwner(address: string, signTypedData: (data: TypedData) => Promise<string>): Owner {
  if (!/^0x[\da-f]{40}$/i.test(address)) throw new TidewaterError("malformed", "an Ethereum address is 0x and 40 hex digits");
  return {
    account: address.slice(2).toLowerCase().padEnd(64, "0"),
    async prove(network, terms) {
      const signature = await signTypedData(typedData(network, terms));
      if (!/^0x[\da-f]{128}(00|01|1b|1c)$/i.test(signature)) throw new TidewaterError("malformed", "the wallet gave no plain signature of 65 bytes");
      const v = 27 + (parseInt(signature.slice(-2), 16) % 27); // some wallets count from 0
      return concat(Uint8Array.of(WALLET), fromHex(address.slice(2) + signature.slice(2, -2)), Uint8Array.of(v));
    },
  };
}

/** A passkey's public parts, in hex. Store them: a browser gives out the public key only once. */
export interface Passkey {
  id: string;
  publicKey: string;
}

/** Asks the browser to make a passkey for this site. The page needs HTTPS, or the host name localhost. */
export async function createPasskey(userName: string): Promise<Passkey> {
  const random = () => crypto.getRandomValues(new Uint8Array(32));
  const { rawId, response } = await navigator.credentials.create({
    publicKey: {
      challenge: random(),
      rp: { name: location.hostname },
      user: { id: random(), name: userName, displayName: userName },
      pubKeyCredParams: [{ type: "public-key", alg: ES256 }],
      authenticatorSelection: { residentKey: "preferred", userVerification: "required" },
    },
  }) as PublicKeyCredential;
  const keyInfo = (response as AuthenticatorAttestationResponse).getPublicKey();
  if (!keyInfo) throw new TidewaterError("malformed", "the browser gave no public key for the passkey");
  return { id: toHex(new Uint8Array(rawId)), publicKey: toHex(new Uint8Array(keyInfo).slice(-POINT_SIZE)) };
}

/** A passkey from createPasskey. The browser asks its user to approve each signature. */
export function passkeyOwner({ id, publicKey }: Passkey): Owner {
  if (!/^04[\da-f]{128}$/i.test(publicKey)) throw new TidewaterError("malformed", "a passkey's publicKey is an uncompressed P-256 point in hex");
  const point = fromHex(publicKey);
  return {
    account: toHex(hash(tag("owner"), point)),
    async prove(network, terms) {
      const challenge = Uint8Array.from(hash(head(terms), fromHex(network), utf8(terms.venue)));
      const { response } = await navigator.credentials.get({
        publicKey: { challenge, allowCredentials: [{ type: "public-key", id: fromHex(id) }], userVerification: "required" },
      }) as PublicKeyCredential;
      const { authenticatorData, clientDataJSON, signature } = response as AuthenticatorAssertionResponse;
      const fields = [authenticatorData, clientDataJSON, signature].flatMap((field) => [unsigned(field.byteLength, 4), new Uint8Array(field)]);
      return concat(Uint8Array.of(PASSKEY), point, ...fields);
    },
  };
}
