// Keeps a client from adding to an overload: by new calls, by further copies, or by asking further nodes for receipts.
import { Budget } from "./budget.js";
import type { Flight, Pending } from "./flight.js";
import type { Link, Nodes } from "./nodes.js";
import { type Cutback, lotOf, type Share, shareOf, Throttle } from "./throttle.js";
import { CallWindow, WINDOW_FLOOR } from "./window.js";

/** How many transactions may be sent again before the budget has earned them. It is small, so that a stalled network is not sent its whole backlog twice. */
const RESEND_CREDIT = 100;
/** A client that is cut off keeps so many, whatever its window. All clients replay together afterwards, and many more would expire before their turn. */
const OUTAGE_CALLS = 10_000;
/** A full window still lets a flight out so often. Its receipt shows that the older ones are in no queue. */
const SCOUT_MS = 1000;
/** Once the oldest call has waited so long, steady accounts are held back too. */
const STANDSTILL_MS = 3000;

/** What new calls must pass at one moment. */
export interface Outlook {
  cutOff: boolean;
  advice: number;
  cutback: Cutback;
  /** The open calls that the window does not count, and the wait of the oldest that it does. */
  aside: number;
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
  /** No wait before then shows a queue. */
  #cutOffAt = -Infinity;

  /** `flights` are in the order of the calls. */
  constructor(private readonly nodes: Nodes, private readonly flights: ReadonlySet<Flight>, readonly ignoreAdvice: boolean) {
    this.#window = new CallWindow(performance.now(), nodes.genesis.tickMs);
  }

  outlook(): Outlook {
    const { nodes } = this;
    const cutOff = nodes.regrouping() || nodes.links.every(({ connection }) => !connection) || this.#changingDoors();
    return { cutOff, advice: nodes.advice(), cutback: nodes.cutback(), ...this.#queue() };
  }

  /** Doors that the client is about to leave put more than f nodes out of its reach. Its calls are then in no queue. */
  #changingDoors(): boolean {
    const out = this.nodes.links.filter((link) => !link.connection || (!link.speaking && !link.strained));
    return out.length > this.nodes.genesis.faulty && out.some(({ doors }) => doors.several) && !this.#window.overloaded;
  }

  /** Returns what is not to be sent of a new flight of transactions, while `open` other calls await an outcome. */
  holdBack(flight: Flight, open: number): Pending[] {
    if (this.ignoreAdvice) return [];
    const outlook = this.outlook(), room = this.#withinWindow(outlook, open, flight.pending.size), now = Math.floor(performance.now());
    return [...flight.pending].filter(({ id, transaction }) => transaction && !this.#passes(outlook, room, now, lotOf(id), [shareOf(transaction)]));
  }

  /** Reports whether to send a stream's calls, all or none. Liars and a change of leader make calls wait too, so only the operators' word counts. */
  admits({ advice, cutback }: Outlook, shares: readonly Share[]): boolean {
    const now = Math.floor(performance.now()), throttle = this.#throttle;
    if (this.ignoreAdvice) return true;
    // A quiet client is left to the doors, since it does not hear when a cutback ends.
    if (this.nodes.pace.busy && throttle.cutsBack(now, cutback, Math.random(), shares)) {
      this.nodes.pace.note(); // so that it stays busy
      return false;
    }
    return throttle.pass(now, advice, Math.random(), shares);
  }

  /**
   * Holds back what is beyond the window, or over its account's usual rate plus the advice.
   * Steady accounts pass a window that others have filled, since operators keep their rates, unless nothing is answered at all.
   */
  #passes({ advice, waitedMs }: Outlook, room: boolean, now: number, lot: number, shares: readonly Share[]): boolean {
    const throttle = this.#throttle;
    throttle.overloaded = this.#window.overloaded;
    const steady = throttle.overloaded && shares.filter((share) => !throttle.steady(now, share)).length === 0 && waitedMs < STANDSTILL_MS;
    return (room || steady) && throttle.pass(now, advice, lot, shares);
  }

  /** Pays for another copy, and reports whether it could. The oldest flight goes free, as does the first of a chain, so that the client always gets on. */
  payResend(flight: Flight): boolean {
    const [oldest] = this.flights;
    return flight === oldest || flight.bundle?.chain.leads(flight.bundle.parcel) === true || this.#resends.take(performance.now(), flight.calls, RESEND_CREDIT);
  }

  /** The same, for asking more nodes for the receipts. The credit covers all that is open once. */
  payWatches(flight: Flight, nodes: number, open: number): boolean {
    const [oldest] = this.flights;
    if (flight === oldest) return true;
    if (!this.#watches.take(performance.now(), nodes * flight.pending.size, Math.max(open, WINDOW_FLOOR))) return false;
    flight.paidWatches += nodes;
    return true;
  }

  /** Notes receipts, of positions that were given for these very calls. */
  receipt(flight: Flight, from: Link, calls: number): void {
    const now = performance.now();
    this.#window.receipt(now, now - flight.madeAt, calls);
    this.#answeredAt = Math.max(this.#answeredAt, flight.madeAt);
    this.#resends.earn(calls);
    this.#watches.earn(calls);
    if (!flight.firstAsked.includes(from)) this.#watches.repay(flight.paidWatches);
  }

  /** Notes a refusal as busy. A transaction counts once, when more nodes have said so than can lie. */
  busy(pending: Pending): void {
    const { genesis, links } = this.nodes, codes = [...pending.refusals?.values() ?? []];
    if (pending.busy || pending.flight.bundle || codes.filter((code) => code === "busy").length < Math.min(genesis.faulty + 1, links.length)) return;
    pending.busy = true;
    this.#window.busy(performance.now());
  }

  /** The oldest flights do not count if they show no queue: they have lapsed, or a later one has its receipt. */
  #queue(): Pick<Outlook, "aside" | "waitedMs"> {
    const clock = this.nodes.now();
    let aside = 0;
    for (const { lapsesAt, madeAt, awaitedAt, calls, bundle } of this.flights) {
      if (lapsesAt >= clock && (madeAt >= this.#answeredAt || bundle?.chain.inLine(bundle.parcel))) return { aside, waitedMs: performance.now() - awaitedAt };
      aside += calls;
    }
    return { aside, waitedMs: 0 };
  }

  #withinWindow({ cutOff, aside, waitedMs }: Outlook, open: number, calls: number): boolean {
    const now = performance.now();
    this.#window.setTick(this.nodes.genesis.latest.tickMs);
    open -= aside;
    if (cutOff && open < OUTAGE_CALLS) [open, this.#cutOffAt] = [0, now];
    if (!cutOff || open === 0) waitedMs = Math.min(waitedMs, now - this.#cutOffAt);
    if (!this.#window.admit(now, calls, open, waitedMs) && now - this.#admittedAt <= SCOUT_MS) return false;
    this.#admittedAt = now;
    return true;
  }
}
