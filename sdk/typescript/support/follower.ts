// Asks the follower that served the page, and verifies its answers with the client's checks.
import { Address } from "../src/address.js";
import { type ErrorCode, TidewaterError } from "../src/errors.js";
import { type AccountPage, type Found, verifyAccountPage, verifyFound } from "../src/found.js";
import { Genesis } from "../src/genesis.js";
import { get } from "../src/http.js";
import { type NeverProof, verifyNever } from "../src/never.js";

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
  size: number;
}

const home = new Address(new URL("..", location.origin + location.pathname).href, "this page's address");

/** Returns a handler that turns errors with these codes into undefined. */
export const unless = (...codes: ErrorCode[]) => (error: unknown): undefined => {
  if (!(error instanceof TidewaterError && codes.includes(error.code))) throw error;
};

export class Follower {
  private constructor(readonly genesis: Genesis, readonly status: Status, readonly signal: AbortSignal) {}

  /** Each search opens its own, and so gets the latest committee. */
  static async open(signal: AbortSignal): Promise<Follower> {
    const [genesis, status] = await Promise.all([get(home, "/v1/genesis", signal), get(home, "/v1/status", signal)]);
    return new Follower(Genesis.parse(genesis), status as Status, signal);
  }

  #get(path: string): Promise<unknown> {
    return get(home, `/v1/${path}`, this.signal);
  }

  async at(position: number): Promise<Found> {
    const found = await verifyFound(this.genesis, await this.#get(`positions/${position}`));
    if (found.receipt.entry.position !== position) throw new TidewaterError("bad_proof", "the receipt is for another position");
    return found;
  }

  async find(id: string): Promise<Found> {
    return verifyFound(this.genesis, await this.#get(`transactions/${id}`), id);
  }

  async never(id: string): Promise<NeverProof> {
    return verifyNever(this.genesis, await this.#get(`never/${id}`), id);
  }

  async calls(account: string, before: number): Promise<AccountPage> {
    return verifyAccountPage(this.genesis, await this.#get(`calls?account=${account}&before=${before}`), account, "before", before);
  }

  async explain(ids: string[]): Promise<Explained> {
    return await this.#get(`explanations/${ids.join("/")}`) as Explained;
  }
}
