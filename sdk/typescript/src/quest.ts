// The search for the proofs of a flight that has expired. The twin of client/sender/never.go.
import type { Flight } from "./flight.js";
import type { Genesis } from "./genesis.js";
import { type NeverProof, type NeverStatement, shortfall } from "./never.js";
import type { Nodes } from "./nodes.js";

/** Nodes are asked no more often than this. */
const ASK_AGAIN_MS = 1000;
/** While the feed trails the clock by more than this, operators may be unable to sign a statement. */
const MAX_LAG_MS = 2000;

export class Quest {
  /** For each ID, the latest statement of each operator. */
  readonly #statements = new Map<string, Map<number, NeverStatement>>();
  #askedAt = -Infinity;
  /** Of asking, since there was a sign that nodes can answer. */
  #rounds = 0;
  /** The network has been seen at this time, or further, since `#since`. */
  #reached = 0;
  #since = 0;

  /** Takes a verified statement of an ID, and returns the proof if that completes one. */
  add(genesis: Genesis, id: string, statement: NeverStatement): NeverProof | undefined {
    const known = this.#statements.get(id) ?? new Map<number, NeverStatement>(), { operator, epoch } = statement;
    if ((known.get(operator)?.epoch ?? -1) >= epoch) return undefined;
    this.#statements.set(id, known.set(operator, statement));
    const proof = { id, statements: [...known.values()].filter((other) => other.epoch === epoch) };
    if (shortfall(genesis, proof)) return undefined;
    this.#statements.delete(id);
    return proof;
  }

  /**
   * Returns a time that a running network passed `patienceMs` ago, if that is after `expiry`, and otherwise 0. What expired
   * before it will get no answer: the nodes have pruned that part of the feed, or are followers that pass on no statements.
   */
  hopelessBefore(nodes: Nodes, expiry: number, patienceMs: number): number {
    const now = performance.now(), time = nodes.time(), trails = nodes.now() - time > MAX_LAG_MS;
    if (time <= expiry || this.#reached <= expiry || trails) [this.#reached, this.#since] = [time, now];
    return now - this.#since > patienceMs ? this.#reached : 0;
  }

  /**
   * Returns how many nodes to ask now. While the network stands still nobody can sign a statement, and each node that is
   * asked will send the receipts too. So it asks f+1, of whom one will tell, until there is a sign that the network has moved on.
   * Then it asks 2f+1, of whom f+1 will answer, and after that all, each second that the network is past the expiry.
   */
  nodesToAsk(nodes: Nodes, expiry: number): number {
    const now = performance.now(), { faulty, links } = nodes, passed = nodes.time() > expiry, sign = passed || this.#statements.size > 0;
    const again = now - this.#askedAt >= ASK_AGAIN_MS, newcomer = links.some(({ readyAt }) => readyAt > this.#askedAt);
    let count = 0;
    // The answers may be on their way.
    if (now - this.#askedAt < ASK_AGAIN_MS * (nodes.shedding() ? 2 << Math.min(this.#rounds, 2) : 0.5)) return 0;
    if (passed && this.#askedAt === -Infinity && nodes.shedding()) count = faulty + 1;
    else if (sign && this.#rounds === 0) count = 2 * faulty + 1;
    else if (sign && again && (passed || newcomer || this.#rounds === 1)) count = links.length; // A statement may be a liar's.
    else if (!sign && again && newcomer && nodes.now() - expiry > ASK_AGAIN_MS) count = faulty + 1;
    if (count > 0) [this.#askedAt, this.#rounds] = [now, this.#rounds + (sign ? 1 : 0)];
    return count;
  }
}

/** How long a dead lane can hold up the horizon, together with a liar's. */
const LANE_PATIENCE_MS = 120_000;

/** Outlasts a held horizon if the flight is a bundle of which operators may yet sign a statement. */
export function patienceForProof(nodes: Nodes, { bundle, pending: [pending] }: Flight, patienceMs: number): number {
  const pruned = [...pending?.refusals?.values() ?? []].filter((code) => code === "pruned").length > nodes.faulty;
  return bundle && !nodes.relayed && !pruned ? patienceMs + LANE_PATIENCE_MS : patienceMs;
}
