// The operators' signed statements that an ID has no position, and can get none.
import { expiryOf } from "./bundle/header.js";
import { fromHex, hash, type Reader, tag, toHex, unsigned } from "./bytes.js";
import { operatorStatement, signedBy } from "./certificate.js";
import type { Committee } from "./committee.js";
import { TidewaterError } from "./errors.js";
import { type Genesis, MAX_OPERATORS } from "./genesis.js";
import * as json from "./json.js";
import { foldPath } from "./tree.js";

/**
 * One operator's statement. The operator signs a Merkle tree of `lists` lists of IDs, and `ids` is leaf number `index`.
 */
export interface NeverStatement {
  readonly epoch: number;
  readonly operator: number;
  readonly signature: string;
  readonly ids: readonly string[];
  readonly index: number;
  readonly lists: number;
  readonly path: readonly string[];
}

/** Statements of f+1 operators of one committee, so one is honest. `JSON.stringify` gives the file that `tidewater verify --never` reads. */
export interface NeverProof {
  readonly id: string;
  readonly statements: readonly NeverStatement[];
}

const PURPOSE_NEVER = 8, TAG_NEVER = tag("never");
const MAX_IDS = 256, MAX_PATH = 32, MAX_U32 = 2 ** 32 - 1;
const STAMPS_PER_MS = 10_000n;

/** @internal */
export function readStatement(reader: Reader): NeverStatement {
  const hex = (size: number) => toHex(reader.bytes(size));
  const statement = {
    epoch: reader.number(8), operator: reader.number(1), signature: hex(64), ids: reader.list(() => hex(32)),
    index: reader.number(4), lists: reader.number(4), path: reader.list(() => hex(32)),
  };
  if (statement.ids.length > MAX_IDS || statement.path.length > MAX_PATH) json.refuse("a statement", `of at most ${MAX_IDS} IDs, with a path of at most ${MAX_PATH}`);
  return statement;
}

function parseStatement(value: unknown): NeverStatement {
  const fields = json.object(value, "a statement");
  return {
    epoch: json.whole(fields.epoch, "epoch"),
    operator: json.whole(fields.operator, "operator"),
    signature: json.hex(fields.signature, "signature", 64),
    ids: json.array(fields.ids, "ids", MAX_IDS).map((id) => json.hex(id, "an ID", 32)),
    index: json.whole(fields.index, "index", 0, MAX_U32),
    lists: json.whole(fields.lists, "lists", 0, MAX_U32),
    path: json.array(fields.path ?? [], "path", MAX_PATH).map((hash) => json.hex(hash, "a hash of the path", 32)),
  };
}

/** @internal */
export function committeeOf(genesis: Genesis, epoch: number): Committee {
  const committee = genesis.committees[epoch - genesis.epoch];
  if (committee) return committee;
  throw new TidewaterError(epoch < genesis.epoch ? "bad_proof" : "unknown_committee", `a statement is of epoch ${epoch}, whose committee the genesis does not have`);
}

/** @internal Checks that the operator signed it. One operator's word proves nothing. */
export async function verifyStatement(genesis: Genesis, { epoch, operator, signature, ids, index, lists, path }: NeverStatement): Promise<void> {
  await genesis.settle();
  const committee = committeeOf(genesis, epoch), leaf = hash(TAG_NEVER, unsigned(ids.length, 4), fromHex(ids.join("")));
  const root = foldPath({ position: index, hash: leaf }, lists, path.map((sibling) => fromHex(sibling)));
  if (!(await signedBy(committee, operator, signature, operatorStatement(genesis, PURPOSE_NEVER, epoch, root)))) {
    throw new TidewaterError("bad_proof", `operator ${operator} did not sign the statement`);
  }
}

/**
 * @internal Reports whether the key of a verified statement has left the latest committee. Nobody need guard such a key,
 * so its statement counts in a saved proof, but not if a node gives it now.
 */
export function retired(genesis: Genesis, { epoch, operator }: Pick<NeverStatement, "epoch" | "operator">): boolean {
  return epoch < genesis.latest.epoch && committeeOf(genesis, epoch).operators[operator]?.key !== genesis.latest.operators[operator]?.key;
}

/** @internal Returns why these verified statements are not enough for a proof, or undefined if they are. */
export function shortfall(genesis: Genesis, { id, statements }: NeverProof): string | undefined {
  const epoch = statements[0]?.epoch ?? genesis.epoch, operators = new Set(statements.map(({ operator }) => operator)).size;
  if (operators <= genesis.faulty) return `statements of ${operators} operators, where a proof needs ${genesis.faulty + 1}`;
  if (statements.some((statement) => statement.epoch !== epoch || !statement.ids.includes(id))) return `not all statements are of this ID in epoch ${epoch}`;
  // A committee may deny only IDs that expired before its end, so that stolen old keys cannot deny later calls.
  const end = genesis.committees[epoch - genesis.epoch + 1]?.seam?.result.time;
  return end !== undefined && BigInt(expiryOf(id)) * STAMPS_PER_MS >= BigInt(end) ? `the committee of epoch ${epoch} ended before the ID expired` : undefined;
}

/**
 * Checks a proof that an ID will never have a position, given as text or as parsed JSON, without the network, and returns the
 * fields that it checked. Pass the ID that you expect: without it, any ID's proof will do.
 */
export async function verifyNever(genesis: Genesis, given: unknown, id?: string): Promise<NeverProof> {
  const fields = json.object(json.value(given, "the proof"), "the proof");
  const proof = { id: json.hex(fields.id, "id", 32), statements: json.array(fields.statements, "statements", MAX_OPERATORS).map(parseStatement) };
  if (id !== undefined && json.hex(id, "the ID", 32) !== proof.id) throw new TidewaterError("bad_proof", "the proof is for another ID");
  for (const statement of proof.statements) await verifyStatement(genesis, statement);
  const fault = shortfall(genesis, proof);
  if (fault) throw new TidewaterError("bad_proof", fault);
  return proof;
}
