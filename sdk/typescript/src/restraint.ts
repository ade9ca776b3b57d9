// Keeps a client from adding to an overload: by new calls, by further copies, or by asking further nodes for receipts.
import { Bucket, RESEND_BURST_MS, type Share, shareOf } from "./allowance.js";
import { Budget } from "./budget.js";
import type { Flight, Pending } from "./flight.js";
import type { Link, Nodes } from "./nodes.js";

/** How many transactions may be sent again before the budget has earned them. It is small, so that a stalled network is not sent its whole backlog twice. */
const RESEND_CREDIT = 100;
/** The same, at least, for IDs that are asked for again. */
const WATCH_CREDIT = 64;
/** Operators admit nothing once the agreed time trails by about so much. */
export const MAX_LAG_MS = 2000;
/** A client takes no more of format 1 while it has had so many open, and no receipt, for that long. More would expire in the replay after an outage. */
const STALLED_CALLS = 10_000;

export class Restraint {
  readonly #bucket = new Bucket();
  readonly #resends = new Budget();
  readonly #watches = new Budget();
  /** When a receipt last came, or fewer than `STALLED_CALLS` were open. */
  #movedAt = performance.now();

  /** `flights` are in the order of the calls. */
  constructor(private readonly nodes: Nodes, private readonly flights: ReadonlySet<Flight>, private readonly ignoreAdvice: boolean) {}

  /** Returns what is not to be sent of a new flight of transactions, while `open` other calls await an outcome. */
  holdBack(flight: Flight, open: number): Pending[] {
    const now = performance.now();
    if (open < STALLED_CALLS || this.ignoreAdvice) this.#movedAt = now;
    const stalled = now - this.#movedAt > MAX_LAG_MS;
    return [...flight.pending].filter(({ transaction }) => transaction && (stalled || !this.#allows(() => [shareOf(transaction)], false, "new", now)));
  }

  /** Reports whether to send a stream's calls, all or none. */
  admits(shares: readonly Share[], urgent: boolean): boolean {
    return this.#allows(() => shares, urgent, "new");
  }

  /** Pays for another copy, and reports whether it could. The oldest flight needs no budget, so that the client always gets on. Nor does a cancel, or one that holds up a chain. */
  payResend(flight: Flight): boolean {
    const [oldest] = this.flights, { bundle } = flight;
    const free = flight === oldest || flight.urgent || (bundle !== undefined && (bundle.chain.leads(bundle.parcel) || bundle.chain.isHole(bundle.parcel)));
    if (!free && !this.#resends.take(performance.now(), flight.calls, RESEND_CREDIT)) return false;
    return this.#allows(() => flight.shares(), flight.urgent, "copy");
  }

  /** The same, for asking more nodes for the receipts. The credit covers all that is open once. */
  payWatches(flight: Flight, nodes: number, open: number): boolean {
    const [oldest] = this.flights;
    if (flight === oldest) return true;
    if (!this.#watches.take(performance.now(), nodes * flight.pending.size, Math.max(open, WATCH_CREDIT))) return false;
    flight.paidWatches += nodes;
    return true;
  }

  /** Notes receipts, of positions that were given for these very calls. */
  receipt(flight: Flight, from: Link, calls: number): void {
    this.#movedAt = performance.now();
    this.#resends.earn(calls);
    this.#watches.earn(calls);
    if (!flight.firstAsked.includes(from)) this.#watches.repay(flight.paidWatches);
  }

  #allows(shares: () => readonly Share[], urgent: boolean, kind: "new" | "copy", now = performance.now()): boolean {
    const rate = this.ignoreAdvice ? 0 : this.nodes.allowance;
    this.#bucket.setRate(now, rate);
    if (rate === 0) return true;
    const all = shares(), weight = all.reduce((sum, share) => sum + share.weight, 0);
    if (urgent) this.#bucket.force(now, weight);
    return urgent || this.#bucket.take(now, weight, kind === "copy" ? RESEND_BURST_MS : this.#bucket.burstOf(now, all[0]?.account ?? "", weight));
  }
}
