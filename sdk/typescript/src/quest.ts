// The search for the proofs of a flight that has expired. The twin of client/sender/never.go.
import type { Pending } from "./flight.js";
import type { Genesis } from "./genesis.js";
import { type NeverProof, type NeverStatement, retired, shortfall } from "./never.js";
import type { Nodes } from "./nodes.js";

/** Nodes are asked no more often than this. */
const ASK_AGAIN_MS = 1000;
/** An overloaded network gets so long to sign a statement, and then twice as long. */
const SIGNING_MS = 4000;
/** While the feed trails the clock by more than this, operators may be unable to sign a statement. */
const MAX_LAG_MS = 2000;
/** How long a dead lane can hold up the horizon, together with a liar's. */
export const LANE_PATIENCE_MS = 120_000;

export class Quest {
  /** For each ID, the latest statement of each operator. */
  readonly #statements = new Map<string, Map<number, NeverStatement>>();
  #askedAt = -Infinity;
  /** The rounds of asking since the first sign that nodes can answer. */
  #rounds = 0;
  /** The network has been seen at this time, or further, since `#since`. */
  #reached = 0;
  #since = 0;
  /** It asked f+1 in an overload, and has no statement yet. */
  #patient = false;

  /** Takes a verified statement of an ID, and returns the proof if that completes one. */
  add(genesis: Genesis, id: string, statement: NeverStatement): NeverProof | undefined {
    const known = this.#statements.get(id) ?? new Map<number, NeverStatement>(), { operator, epoch } = statement;
    if (known.size === 0) this.#since = performance.now(); // The rest of the proof comes in further frames.
    // The others get their time to answer too.
    if (this.#patient) [this.#patient, this.#askedAt] = [false, performance.now()];
    if ((known.get(operator)?.epoch ?? -1) >= epoch) return undefined;
    this.#statements.set(id, known.set(operator, statement));
    const proof = { id, statements: [...known.values()].filter((other) => other.epoch === epoch && !retired(genesis, other)) };
    if (shortfall(genesis, proof)) return undefined;
    this.#statements.delete(id);
    return proof;
  }

  /** Notes how far the network has run past `expiry`. */
  notePassing(nodes: Nodes, expiry: number): void {
    const time = nodes.time(), trails = nodes.now() - time > MAX_LAG_MS;
    if (time <= expiry || this.#reached <= expiry || trails) [this.#reached, this.#since] = [time, performance.now()];
  }

  /** A running network passed its expiry so long ago that it will get no answer. The nodes may have pruned it. */
  hopeless(nodes: Nodes, pending: Pending, patienceMs: number): boolean {
    const overMs = performance.now() - this.#since - patienceMs;
    return pending.expiry < this.#reached && overMs > 0 && overMs > this.heldMs(nodes, pending);
  }

  /**
   * Returns the time for which a dead lane can hold up the proof, or 0 if no proof can come. A turn lasts that long whatever
   * nodes say, and also while operators can still answer, since slow blocks can hold the horizon for longer.
   */
  heldMs(nodes: Nodes, { id, expiry, flight, refusals, holdsTurn }: Pending): number {
    const pruned = [...refusals?.values() ?? []].filter((code) => code === "pruned").length > nodes.faulty;
    if (holdsTurn) return pruned || nodes.relayed ? LANE_PATIENCE_MS : Infinity;
    // Followers give whole proofs, so these are too few operators.
    if (nodes.relayed && this.#statements.has(id)) return 0;
    if (pruned) return 0;
    return flight.bundle ? LANE_PATIENCE_MS : Math.max(expiry + LANE_PATIENCE_MS - this.#reached, 0);
  }

  /**
   * Returns how many nodes to ask now. While the network is stalled nobody can sign a statement, so it asks only f+1,
   * one of which is honest. At the first sign that the network has moved on it asks 2f+1, of which f+1 will answer.
   * After that it asks all nodes, once a second. It starts small because every node that is asked also sends the
   * receipts. In an overload it always asks f+1 first, and backs off. Only the `oldest` flight soon doubts their silence.
   * No cancel waits for that, since it is placed again only on its proof.
   */
  nodesToAsk(nodes: Nodes, expiry: number, oldest: boolean, urgent = false): number {
    const now = performance.now(), { faulty, links } = nodes, passed = nodes.time() > expiry, sign = passed || this.#statements.size > 0;
    const again = now - this.#askedAt >= ASK_AGAIN_MS, newcomer = links.some(({ readyAt }) => readyAt > this.#askedAt);
    const sparing = nodes.shedding() && !urgent;
    let count = 0;
    // The answers may be on their way.
    if (now - this.#askedAt < (sparing ? SIGNING_MS << Math.min(this.#rounds, 1) : ASK_AGAIN_MS / 2)) return 0;
    if (passed && this.#askedAt === -Infinity && sparing) {
      [this.#askedAt, this.#patient] = [now, true];
      return faulty + 1;
    }
    // The horizon has not come, or the honest one would have answered.
    if (this.#patient && !oldest && now - this.#askedAt < 2 * SIGNING_MS) return 0;
    if (sign && this.#rounds === 0) count = 2 * nodes.genesis.faulty + 1; // Relays too, since they may be operators.
    else if (sign && again && (passed || newcomer || this.#rounds === 1)) count = links.length; // A statement may be a liar's.
    else if (!sign && again && newcomer && nodes.now() - expiry > ASK_AGAIN_MS) count = faulty + 1;
    if (count > 0) [this.#askedAt, this.#rounds] = [now, this.#rounds + (sign ? 1 : 0)];
    return count;
  }
}
