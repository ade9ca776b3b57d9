import { concat, fromHex, type Reader, tag, toHex, unsigned } from "./bytes.js";
import type { Committee } from "./committee.js";
import { TidewaterError } from "./errors.js";
import { type Genesis, MAX_OPERATORS } from "./genesis.js";
import * as json from "./json.js";
import { Verifier } from "./keys.js";

/** A quorum's signatures on the state of the feed after a block. Hashes are hex, and times are decimal counts of 100 ns. */
export interface Certificate {
  readonly view: number;
  readonly block: string;
  readonly result: {
    readonly height: number;
    readonly size: number;
    readonly root: string;
    readonly batches: number;
    readonly time: string;
    readonly floor: string;
    readonly checkpoint: string;
  };
  readonly votes: readonly { readonly operator: number; readonly signature: string }[];
}

const PURPOSE_COMMIT = 3;
const MAX_REMEMBERED_VOTES = 4096;

/** @internal */
export function readCertificate(reader: Reader): Certificate {
  const hex = (size: number) => toHex(reader.bytes(size));
  return {
    view: reader.number(8),
    block: hex(32),
    result: {
      height: reader.number(8),
      size: reader.number(8),
      root: hex(32),
      batches: reader.number(8),
      time: reader.stamp().toString(),
      floor: reader.stamp().toString(),
      checkpoint: hex(32),
    },
    votes: reader.list(() => ({ operator: reader.number(1), signature: hex(64) }), 1),
  };
}

/** @internal */
export function parseCertificate(value: unknown): Certificate {
  const fields = json.object(value, "certificate");
  const result = json.object(fields.result, "result");
  return {
    view: json.whole(fields.view, "view"),
    block: json.hex(fields.block, "block", 32),
    result: {
      height: json.whole(result.height, "height"),
      size: json.whole(result.size, "size"),
      root: json.hex(result.root, "root", 32),
      batches: json.whole(result.batches, "batches"),
      time: json.stamp(result.time, "time"),
      floor: json.stamp(result.floor, "floor"),
      checkpoint: json.hex(result.checkpoint, "checkpoint", 32),
    },
    votes: json.array(fields.votes, "votes", MAX_OPERATORS).map((item) => {
      const vote = json.object(item, "a vote");
      return { operator: json.whole(vote.operator, "a vote's operator"), signature: json.hex(vote.signature, "a vote's signature", 64) };
    }),
  };
}

/** @internal Counts the handovers before the committee that signs a certificate. */
export function termOf({ view }: Pick<Certificate, "view">): number {
  return Math.floor(view / 2 ** 40);
}

/** @internal What an operator signs, for one purpose and epoch. */
export function operatorStatement(genesis: Genesis, purpose: number, epoch: number, ...message: Uint8Array[]): Uint8Array {
  return concat(tag("op"), unsigned(purpose, 1), genesis.networkBytes, unsigned(epoch, 8), ...message);
}

/** @internal What each vote signs. */
export function statement(genesis: Genesis, { view, block, result }: Certificate): Uint8Array {
  return operatorStatement(
    genesis, PURPOSE_COMMIT, genesis.epoch + termOf({ view }),
    unsigned(view, 8), fromHex(block), unsigned(result.height, 8), unsigned(result.size, 8), fromHex(result.root),
    unsigned(result.batches, 8), unsigned(BigInt(result.time), 8), unsigned(BigInt(result.floor), 8), fromHex(result.checkpoint),
  );
}

// Nodes prove one block with different sets of votes, so verdicts are kept by vote. Keeping them by block would
// pass a certificate whose own votes are bad, and whoever is shown that receipt later would refuse it.
const juries = new WeakMap<Committee, { verifiers: Verifier[]; verdicts: Map<string, Promise<boolean>> }>();

/** @internal Reports whether an operator signed a message. `subject` is the message in hex. */
export function signedBy(committee: Committee, operator: number, signature: string, message: Uint8Array, subject = toHex(message)): Promise<boolean> {
  const jury = juries.get(committee) ?? {
    verifiers: committee.operators.map(({ key }) => new Verifier(fromHex(key))),
    verdicts: new Map<string, Promise<boolean>>(),
  };
  juries.set(committee, jury);
  if (jury.verdicts.size > MAX_REMEMBERED_VOTES) jury.verdicts.clear();
  const name = `${operator} ${signature} ${subject}`;
  const verdict = jury.verdicts.get(name) ?? jury.verifiers[operator]?.verify(fromHex(signature), message) ?? Promise.resolve(false);
  jury.verdicts.set(name, verdict);
  return verdict;
}

/** Reports whether a result, which has no greater height or size than `end`, can be in one history with it. */
function mayLeadTo(result: Certificate["result"], end: Certificate["result"]): boolean {
  if (result.height === end.height) return (["size", "root", "batches", "time", "floor", "checkpoint"] as const).every((field) => result[field] === end[field]);
  return BigInt(result.time) <= BigInt(end.time) && result.batches <= end.batches && (result.size < end.size || result.root === end.root);
}

/** @internal */
export async function verifyCertificate(genesis: Genesis, certificate: Certificate): Promise<void> {
  const { votes, result } = certificate, term = termOf(certificate);
  const committee = genesis.committees[term], end = genesis.committees[term + 1]?.seam?.result;
  if (!committee) {
    throw new TidewaterError("unknown_committee", `the certificate is of epoch ${genesis.epoch + term}; tidewater committee fetch adds later committees to a genesis file`);
  }
  if (end && (result.height > end.height || result.size > end.size)) {
    throw new TidewaterError("bad_proof", `the committee of epoch ${committee.epoch} ended at height ${end.height} and size ${end.size}`);
  }
  if (end && !mayLeadTo(result, end)) throw new TidewaterError("bad_proof", `the result cannot lead to the one with which epoch ${committee.epoch} ended`);
  if (votes.length < genesis.quorum) throw new TidewaterError("bad_proof", `${votes.length} votes, where a quorum is ${genesis.quorum}`);
  if (new Set(votes.map(({ operator }) => operator)).size < votes.length) throw new TidewaterError("bad_proof", "an operator votes twice");
  const message = statement(genesis, certificate), subject = toHex(message);
  const verdicts = await Promise.all(votes.map(({ operator, signature }) => signedBy(committee, operator, signature, message, subject)));
  const bad = votes.find((_, index) => !verdicts[index]);
  if (bad) throw new TidewaterError("bad_proof", `the vote of operator ${bad.operator} does not verify`);
}
