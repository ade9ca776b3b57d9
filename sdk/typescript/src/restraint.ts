// Keeps a client from adding to an overload: by new calls, by further copies, or by asking further nodes for receipts.
import { Budget } from "./budget.js";
import type { Flight, Pending } from "./flight.js";
import type { Link, Nodes } from "./nodes.js";
import { Throttle } from "./throttle.js";
import { CallWindow, WINDOW_FLOOR } from "./window.js";

/** How many transactions may be sent again before the budget has earned them. It is small, so that a stalled network is not sent its whole backlog twice. */
const RESEND_CREDIT = 100;

export class Restraint {
  readonly #window: CallWindow;
  readonly #throttle = new Throttle();
  readonly #resends = new Budget();
  readonly #watches = new Budget();

  /** `flights` are in the order of the calls. */
  constructor(private readonly nodes: Nodes, private readonly flights: ReadonlySet<Flight>) {
    this.#window = new CallWindow(performance.now(), nodes.genesis.tickMs);
  }

  /** Returns what is not to be sent of a new flight: all if it is beyond the window, or else what is over its account's usual rate plus the advice. */
  holdBack(flight: Flight, open: number): Pending[] {
    if (!this.#withinWindow(flight.pending.size, open)) return [...flight.pending];
    const advice = this.nodes.advice(), now = Math.floor(performance.now());
    return [...flight.pending].filter(({ transaction }) => !this.#throttle.pass(now, advice, transaction));
  }

  /** Pays for another copy, and reports whether it could. The oldest flight goes free, so that the client always gets on. */
  payResend(flight: Flight): boolean {
    const [oldest] = this.flights;
    return flight === oldest || this.#resends.take(performance.now(), flight.pending.size, RESEND_CREDIT);
  }

  /** The same, for asking more nodes for the receipts. The credit covers all that is open once. */
  payWatches(flight: Flight, nodes: number, open: number): boolean {
    const [oldest] = this.flights;
    if (flight === oldest) return true;
    if (!this.#watches.take(performance.now(), nodes * flight.pending.size, Math.max(open, WINDOW_FLOOR))) return false;
    flight.paidWatches += nodes;
    return true;
  }

  /** Notes a receipt, of a position that was given for this very call. */
  receipt(flight: Flight, from: Link): void {
    const now = performance.now();
    this.#window.receipt(now, now - flight.madeAt);
    this.#resends.earn(1);
    this.#watches.earn(1);
    if (!flight.firstAsked.includes(from)) this.#watches.repay(flight.paidWatches);
  }

  /** Notes a refusal as busy. It counts once more nodes have refused the transaction than can lie. */
  busy({ refusals }: Pending): void {
    const { genesis, links } = this.nodes;
    if (refusals?.size === Math.min(genesis.faulty + 1, links.length)) this.#window.busy(performance.now());
  }

  /** A client that is cut off keeps all calls, since its wait says nothing about the network. */
  #withinWindow(calls: number, open: number): boolean {
    if (this.nodes.regrouping() || this.nodes.links.every(({ stream }) => !stream)) return true;
    const [oldest] = this.flights, now = performance.now();
    return this.#window.admit(now, calls, open, now - (oldest?.awaitedAt ?? now));
  }
}
