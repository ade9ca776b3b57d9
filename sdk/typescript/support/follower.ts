// Asks the follower that served the page, and verifies its answers with the client's checks.
import { Address } from "../src/address.js";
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

/** Nothing proves this. */
interface Status {
  serving: boolean;
  first: number;
  kept: [from: number, to: number][];
  size: number;
}

const home = new Address(new URL("..", location.origin + location.pathname).href, "this page's address");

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

  #get(path: string): Promise<unknown> {
    return ask(path, this.signal);
  }

  async at(position: number): Promise<Found> {
    const found = await verifyFound(this.genesis, await this.#get(`positions/${position}`));
    if (found.receipt.entry.position !== position) throw new TidewaterError("bad_proof", "the receipt is for another position");
    return found;
  }

  async find(id: string): Promise<Found> {
    return verifyFound(this.genesis, await this.#get(`transactions/${id}`), id);
  }

  async findRef(ref: string): Promise<Found> {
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
