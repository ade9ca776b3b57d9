// Asks the follower that served the page, and verifies its answers with the client's checks.
import { Address } from "../src/address.js";
import { Header } from "../src/bundle/header.js";
import { fromHex, Reader } from "../src/bytes.js";
import { type ErrorCode, TidewaterError } from "../src/errors.js";
import { type AccountPage, type Found, verifyAccountPage, verifyFound } from "../src/found.js";
import { Genesis } from "../src/genesis.js";
import { get } from "../src/http.js";
import { type NeverProof, retired, verifyNever } from "../src/never.js";

/** The follower's audit of the signed reports. The browser cannot check it. */
export interface Explained {
  text: string;
  explanation?: { views: { name: string; first?: string; second?: string }[] };
  story?: { reports: { name: string; stamp?: string }[] };
}

/** A verified call, and the positions of its bundle if that has other calls. */
export interface Placed extends Found {
  bundle?: { first: number; last: number };
}

/** Nothing proves this. */
interface Status {
  serving: boolean;
  clock: string;
  first: number;
  kept: [from: number, to: number][];
  size: number;
}

const home = new Address(new URL("..", location.origin + location.pathname).href, "this page's address");

export const msOf = (stamp: string): number => Number(BigInt(stamp) / 10_000n);

/** Returns a handler that turns errors with these codes into undefined. */
export const unless = (...codes: ErrorCode[]) => (error: unknown): undefined => {
  if (!(error instanceof TidewaterError && codes.includes(error.code))) throw error;
};

/** The follower ends an audit after a minute. */
const LOOKUP_MS = 15_000, AUDIT_MS = 70_000;

async function ask(path: string, search: AbortSignal, limitMs = LOOKUP_MS): Promise<unknown> {
  const late = new AbortController(), timer = setTimeout(() => { late.abort(); }, limitMs);
  try {
    return await get(home, `/v1/${path}`, AbortSignal.any([search, late.signal]));
  } catch (error) {
    if (late.signal.aborted) throw new TidewaterError("timeout", `the follower gave no answer in ${limitMs / 1000} s; search again`);
    throw error instanceof TypeError ? new Error("The follower cannot be reached. Search again once it runs.") : error;
  } finally {
    clearTimeout(timer);
  }
}

export class Follower {
  private constructor(readonly genesis: Genesis, readonly status: Status, readonly signal: AbortSignal) {}

  /** Each search opens its own, and so gets the latest committee. */
  static async open(signal: AbortSignal): Promise<Follower> {
    const [genesis, status] = await Promise.all([ask("genesis", signal), ask("status", signal)]);
    return new Follower(Genesis.parse(genesis), status as Status, signal);
  }

  /** The follower's time when the search began, in Unix milliseconds. The browser's clock may be anything. */
  get now(): number {
    return msOf(this.status.clock);
  }

  #get(path: string): Promise<unknown> {
    return ask(path, this.signal);
  }

  async #placed(path: string, id?: string): Promise<Placed> {
    const answer = await this.#get(path) as { call?: string }, found = await verifyFound(this.genesis, answer, id);
    if (answer.call === undefined) return found;
    const proof = new Reader(fromHex(answer.call)), { callCount } = Header.read(this.genesis, proof);
    const first = found.receipt.entry.position - proof.number(2);
    return callCount === 1 ? found : { ...found, bundle: { first, last: first + callCount - 1 } };
  }

  async at(position: number): Promise<Placed> {
    const found = await this.#placed(`positions/${position}`);
    if (found.receipt.entry.position !== position) throw new TidewaterError("bad_proof", "the receipt is for another position");
    return found;
  }

  find(id: string): Promise<Placed> {
    return this.#placed(`transactions/${id}`, id);
  }

  async findRef(ref: string): Promise<Placed> {
    const found = await this.at((await this.#get(`refs/${ref}`) as { position: number }).position);
    if (found.receipt.entry.ref !== ref) throw new TidewaterError("bad_proof", "the receipt has another ref");
    return found;
  }

  async never(id: string): Promise<NeverProof> {
    const proof = await verifyNever(this.genesis, await this.#get(`never/${id}`), id);
    if (proof.statements.some((statement) => retired(this.genesis, statement))) throw new TidewaterError("bad_proof", "the proof rests on a retired key");
    return proof;
  }

  async calls(account: string, before: number): Promise<AccountPage> {
    return verifyAccountPage(this.genesis, await this.#get(`calls?account=${account}&before=${before}`), account, "before", before);
  }

  async explain(ids: string[]): Promise<Explained> {
    return await ask(`explanations/${ids.join("/")}`, this.signal, AUDIT_MS) as Explained;
  }
}
