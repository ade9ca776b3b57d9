// Keeps a client from adding to an overload: by new calls, by further copies, or by asking further nodes for receipts.
import { Budget } from "./budget.js";
import type { Flight, Pending } from "./flight.js";
import type { Link, Nodes } from "./nodes.js";
import { Throttle } from "./throttle.js";
import { CallWindow, WINDOW_FLOOR } from "./window.js";

/** How many transactions may be sent again before the budget has earned them. It is small, so that a stalled network is not sent its whole backlog twice. */
const RESEND_CREDIT = 100;
/** A client that is cut off keeps so many, whatever its window. All clients replay together afterwards, and many more would expire before their turn. */
const OUTAGE_CALLS = 10_000;
/** A full window still lets a flight out so often. Its receipt shows that the older ones are in no queue. */
const SCOUT_MS = 1000;
/** Once the oldest call has waited so long, steady accounts are held back too. */
const STANDSTILL_MS = 3000;
/** A replay that has been refused as busy so often holds back all new calls. They would only be refused behind it, or pass it. */
const MAX_STALLS = 2;

/** The calls that the window counts, and the wait of the oldest. */
interface Queue {
  open: number;
  waitedMs: number;
}

export class Restraint {
  readonly #window: CallWindow;
  readonly #throttle = new Throttle();
  readonly #resends = new Budget();
  readonly #watches = new Budget();
  /** When the newest flight with a receipt was made, and when the window last let one out. */
  #answeredAt = 0;
  #admittedAt = 0;
  readonly #stalls = new Map<Flight, number>();

  /** `flights` are in the order of the calls. */
  constructor(private readonly nodes: Nodes, private readonly flights: ReadonlySet<Flight>) {
    this.#window = new CallWindow(performance.now(), nodes.genesis.tickMs);
  }

  /**
   * Returns what is not to be sent of a new flight: what is beyond the window, or over its account's usual rate plus the advice.
   * Steady accounts pass a window that others have filled, since operators keep their rates, unless nothing is answered at all.
   */
  holdBack(flight: Flight, open: number): Pending[] {
    if (this.#jammed()) return [...flight.pending];
    const queue = this.#queue(open), room = this.#withinWindow(flight.pending.size, queue);
    const advice = this.nodes.advice(), now = Math.floor(performance.now()), throttle = this.#throttle;
    throttle.overloaded = this.#window.overloaded;
    return [...flight.pending].filter(({ transaction }) => {
      const steady = throttle.overloaded && throttle.steady(now, transaction) && queue.waitedMs < STANDSTILL_MS;
      return !(room || steady) || !throttle.pass(now, advice, transaction);
    });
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
    this.#answeredAt = Math.max(this.#answeredAt, flight.madeAt);
    this.#resends.earn(1);
    this.#watches.earn(1);
    if (!flight.firstAsked.includes(from)) this.#watches.repay(flight.paidWatches);
  }

  /** Notes a refusal as busy. A transaction counts once, when more nodes have said so than can lie. */
  busy(pending: Pending): void {
    const { genesis, links } = this.nodes, codes = [...pending.refusals?.values() ?? []];
    if (pending.busy || codes.filter((code) => code === "busy").length < Math.min(genesis.faulty + 1, links.length)) return;
    pending.busy = true;
    this.#window.busy(performance.now());
  }

  /** Notes that a flight's replay is widely refused, and is to be sent again. */
  stalled(flight: Flight): void {
    this.#forgetStalls();
    const shed = ({ refusals }: Pending) => [...refusals?.values() ?? []].filter((code) => code === "busy").length > this.nodes.faulty;
    if ([...flight.pending].some(shed)) this.#stalls.set(flight, (this.#stalls.get(flight) ?? 0) + 1);
  }

  #forgetStalls(): void {
    for (const flight of this.#stalls.keys()) if (flight.pending.size === 0 || flight.lapsesAt < this.nodes.now()) this.#stalls.delete(flight);
  }

  #jammed(): boolean {
    this.#forgetStalls();
    return [...this.#stalls.values()].some((stalls) => stalls >= MAX_STALLS);
  }

  /** The oldest flights do not count if they show no queue: they have lapsed, or a later one has its receipt. */
  #queue(open: number): Queue {
    const clock = this.nodes.now();
    for (const { lapsesAt, madeAt, awaitedAt, pending } of this.flights) {
      if (lapsesAt >= clock && madeAt >= this.#answeredAt) return { open, waitedMs: performance.now() - awaitedAt };
      open -= pending.size;
    }
    return { open, waitedMs: 0 };
  }

  #withinWindow(calls: number, { open, waitedMs }: Queue): boolean {
    const now = performance.now(), cutOff = this.nodes.regrouping() || this.nodes.links.every(({ connection }) => !connection);
    if (cutOff && open < OUTAGE_CALLS) [open, waitedMs] = [0, 0];
    if (!this.#window.admit(now, calls, open, waitedMs) && now - this.#admittedAt <= SCOUT_MS) return false;
    this.#admittedAt = now;
    return true;
  }
}
