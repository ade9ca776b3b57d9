// Looks after open flights: asks other nodes for missing receipts and proofs, sends again what may be lost, and gives up on the rest.
import { notSent, TidewaterError, UnknownOutcomeError } from "./errors.js";
import type { Flight, Pending, SignedBundle } from "./flight.js";
import type { Link, Listener, Nodes } from "./nodes.js";
import { type Outbox, WATCHERS } from "./outbox.js";
import { LANE_PATIENCE_MS, Quest } from "./quest.js";
import { SWEEP_MS } from "./replay.js";
import type { Restraint } from "./restraint.js";
import { serveSide } from "./side.js";
import { widelyRefused } from "./verdict.js";

/** After this long without a receipt, the client asks f more nodes, so that at least one is honest. */
const DOUBT_MS = 1000;
/** A node that was asked for a receipt owes a Head after this long, and the receipt once the agreed time is this far past the frame. */
const OVERDUE_MS = 300;
/** TCP loses nothing silently, and resending sooner would only load a slow network. */
export const RESEND_MS = 3000;
const RELAY_RESEND_MS = 1500;
/** The time in which a bundle's refusals have come. */
const REFUSALS_MS = 500;
/** A hole that keeps calls waiting is offered again after at most so many doublings of a sweep. */
const WANTED_DOUBLINGS = 2;
/** A cancel is after at most so many, since takers wait for it only so long once a door has room again. */
const CANCEL_DOUBLINGS = 3;
/** How long all nodes get to find a receipt before the client gives up on a transaction that it did not send them. */
const INQUIRY_MS = 2000;
/** Until so long after its expiry, the receipt of a call that was sent is probably only late, unless a node says that it has expired. */
const UNANSWERED_MS = 5000;
/** Between two visits, a flight rests for its age divided by `REST_PARTS`, but for at most `MAX_REST` sweeps. */
const REST_PARTS = 16, MAX_REST = 4;

/** What a sweep needs of the sender. */
export interface Swept extends Pick<Listener, "frame"> {
  readonly outbox: Outbox;
  readonly restraint: Restraint;
  readonly open: number;
  readonly limits: { endOnRefusal?: boolean };
  readonly sequels: ReadonlySet<Flight>;
  /** Reports whether refusals have ended a transaction. */
  judge(pending: Pending, behind: Link[], late: boolean): boolean;
  fail(pending: Pending, error: TidewaterError): void;
  awaitOutcome(pending: Pending, unproven: TidewaterError): void;
}

/** One pass over the flights. It reads the transactions of a flight only if something can be due for them. */
export class Sweep {
  readonly #now = performance.now();
  readonly #clock: number;
  readonly #writable: Link[];
  readonly #behind: Link[];
  readonly #resendMs: number;
  readonly #shedding: boolean;
  readonly #oldest: Flight | undefined;
  #seeking = false;
  /** A cancel is held up. */
  #pressing = false;

  constructor(private readonly nodes: Nodes, private readonly sender: Swept, private readonly patienceMs: number) {
    this.#clock = nodes.now();
    this.#shedding = nodes.shedding();
    [this.#oldest] = sender.outbox.flights;
    this.#writable = nodes.writable();
    this.#behind = nodes.links.filter((link) => link.refusing);
    this.#resendMs = nodes.relayed ? RELAY_RESEND_MS : RESEND_MS;
  }

  run(): void {
    const { outbox, restraint } = this.sender, due: Flight[] = [];
    for (const flight of outbox.flights) {
      const age = this.#now - flight.attemptAt;
      if (flight.rest-- <= 0) this.#visit(flight, age);
      this.#pressing ||= flight.urgent && (flight.wrote.size === 0 || this.#now - flight.madeAt > DOUBT_MS);
      // Check resting flights too, or a later flight could be resent before them.
      if (flight.resendable && flight.attempts > 0 && flight.pending.size > 0 && this.#resendDue(flight, age)) due.push(flight);
    }
    for (const flight of this.sender.sequels) {
      if (this.#now > flight.firstDeadline) this.#endOverdue(flight);
      if (flight.pending.size > 0) this.#seekProofs(flight);
    }
    // Only Heads show that the network has passed an expiry.
    if (this.#seeking && !this.#shedding) this.nodes.refresh();
    if (this.#pressing) this.nodes.dialAside((link, side) => void serveSide(this.nodes, link, side, outbox.flights, this.sender));
    if (due.length > 0) outbox.retry(due, (flight) => restraint.payResend(flight));
    outbox.flush(true);
  }

  #visit(flight: Flight, age: number): void {
    const { outbox, restraint } = this.sender, { faulty, links } = this.nodes, lapsed = flight.lapsesAt < this.#clock;
    flight.rest = Math.min(Math.floor(age / REST_PARTS / SWEEP_MS), MAX_REST);
    flight.resendable = !lapsed;
    if (flight.bundle ?? flight.awaiting) this.#seekProofs(flight);
    else if (flight.refused || this.#behind.length > faulty || this.#now > flight.firstDeadline) this.#review(flight, age);
    else if (flight.firstExpiry <= this.#clock) flight.resendable = [...flight.pending].some(({ expiry }) => expiry > this.#clock);
    if (!flight.bundle && !flight.awaiting) this.#leaveUnanswered(flight);
    if (flight.pending.size === 0 || (flight.attempts === 0 && !lapsed) || this.#spurned(flight, age)) return;
    // Watch anew after the expiry. No more copies will ask for the receipts, and a node that refused the last copy
    // watches only for a while.
    if (lapsed && !flight.rewatched) [flight.rewatched, flight.watchers] = [true, new Set()];
    outbox.reroute(flight);
    this.#raiseAlarm(flight, age);
    // A bundle cannot be ordered before its chain's first, which will show up a node that withholds receipts.
    const { bundle } = flight, follows = bundle?.chain.inLine(bundle.parcel) === true && !bundle.chain.leads(bundle.parcel);
    const watchers = follows ? 1 : age > RESEND_MS && !flight.awaiting ? links.length : flight.late ? WATCHERS + faulty : 1;
    outbox.watch(flight, this.#writable, watchers, (more) => restraint.payWatches(flight, more, this.sender.open));
  }

  /** Every node has shed the bundle, or seems about to. No receipt is then worth asking for. */
  #spurned({ bundle, pending: [pending] }: Flight, age: number): boolean {
    if (!bundle || !this.#shedding || this.nodes.relayed) return false;
    const shed = (link: Link) => pending?.refusals?.get(link) === "busy";
    // A crowd gets its refusals only with the slow heartbeat.
    if (age < DOUBT_MS + OVERDUE_MS && !this.nodes.pace.busy) return true;
    return age < REFUSALS_MS ? this.#writable.some(shed) : this.#writable.every(shed);
  }

  /** Ends the format 1 transactions that are long expired or widely refused. */
  #review(flight: Flight, age: number): void {
    const { sender } = this, { faulty } = this.nodes;
    const shunned = this.#behind.length > faulty && (flight.attempts === 0 || age > DOUBT_MS);
    const sought = () => sender.outbox.inquire(flight, this.#writable) > INQUIRY_MS;
    flight.resendable = false;
    for (const pending of flight.pending) {
      // Nodes that were not sent it may have its receipt.
      const unsent = (pending.refusals?.size ?? 0) > faulty || (shunned && sought()) ? this.#behind : [];
      if (this.#now > pending.deadline) sender.fail(pending, this.#noReceipt(pending));
      else if (!sender.judge(pending, unsent, age > DOUBT_MS)) flight.resendable ||= pending.unsure !== undefined || pending.expiry > this.#clock;
    }
  }

  /** Ends the wait for a sequel's outcomes. Once the network has passed an expiry, a dead lane may be holding up the proof. */
  #endOverdue(sequel: Flight): void {
    const passed = this.nodes.time();
    for (const pending of sequel.pending) {
      if (this.#now > pending.deadline + (pending.expiry < passed ? LANE_PATIENCE_MS : 0)) this.sender.fail(pending, this.#noReceipt(pending));
    }
  }

  /** Stops sending what the network has passed, so that its proof is sought. */
  #leaveUnanswered(flight: Flight): void {
    if (this.#clock <= flight.firstExpiry) return;
    const denied = flight.refused && [...flight.pending].some(({ refusals }) => [...refusals?.values() ?? []].includes("expired"));
    const afterMs = denied || (flight.wrote.size === 0 && flight.attempts === 0) ? 0 : UNANSWERED_MS;
    if (this.#clock <= flight.firstExpiry + afterMs || this.sender.limits.endOnRefusal) return;
    this.#seeking = true;
    const passed = Math.min(this.nodes.time(), this.#clock) - afterMs;
    for (const pending of flight.pending) if (!pending.question && pending.expiry < passed) this.sender.awaitOutcome(pending, this.#noReceipt(pending));
  }

  #noReceipt({ unsure, flight }: Pending): TidewaterError {
    const why = unsure ? `; a node that could not tell said ${unsure}` : !flight.awaiting && flight.wrote.size === 0 ? "; this call sent nothing" : "";
    const message = `none came in time; the transaction may still be ordered, so look it up${why}${this.nodes.outage()}`;
    return new TidewaterError("no_receipt", message, { hearsay: true });
  }

  /** Asks for statements once a bundle or an awaited ID has expired. */
  #seekProofs(flight: Flight): void {
    if (this.#clock <= flight.firstExpiry) return;
    const { nodes, sender } = this, open = [...flight.pending], expiry = open.reduce((first, pending) => Math.min(first, pending.expiry), Infinity);
    if (this.#clock <= expiry) return;
    if (flight.bundle && flight.wrote.size === 0) {
      for (const pending of open) sender.fail(pending, notSent("unreachable", `it expired before enough nodes could be reached${nodes.outage()}`));
      return;
    }
    this.#seeking = true;
    const quest = (flight.quest ??= new Quest());
    quest.notePassing(nodes, expiry);
    for (const pending of open) if (quest.hopeless(nodes, pending, this.patienceMs)) sender.fail(pending, unanswered(pending));
    if (flight.pending.size > 0) for (const link of this.#writable.slice(0, quest.nodesToAsk(nodes, expiry, flight === this.#oldest, flight.urgent))) sender.outbox.ask(flight, link, true);
  }

  #resendDue(flight: Flight, age: number): boolean {
    return age > this.#resendMs || (flight.bundle !== undefined && this.#bundleDue(flight, flight.bundle, age));
  }

  /**
   * Reports whether to resend a bundle early. If any operator admitted it, the others get it by relay. If none did, it
   * holds up its chain.
   */
  #bundleDue({ pending: [pending], attempts }: Flight, { chain, parcel }: SignedBundle, age: number): boolean {
    const wanted = chain.wants(parcel, this.#now - age), needed = wanted || chain.needs(parcel);
    if (parcel.refusal === "not_enabled") return false;
    const doublings = wanted ? WANTED_DOUBLINGS : parcel.alone ? CANCEL_DOUBLINGS : Infinity;
    if (pending && widelyRefused(this.nodes, pending)) return (needed || !parcel.shed) && age > SWEEP_MS * 2 ** Math.min(attempts - 1, doublings);
    return needed && (parcel.alone !== undefined || chain.leads(parcel)) && !this.nodes.relayed && age > chain.lifetimeMs / 2;
  }

  /**
   * Marks an overdue flight as late, and probes the nodes. Its watchers may be lying, and the other nodes have not
   * confirmed reading the frame.
   */
  #raiseAlarm(flight: Flight, ageMs: number): void {
    const watchers = [...flight.watchers], strained = watchers.some((link) => link.strained);
    if (strained && ageMs < INQUIRY_MS) return;
    for (const link of watchers) if (ageMs > OVERDUE_MS + link.doors.connectMs) link.refresh();
    if (flight.late || (ageMs <= DOUBT_MS && watchers.some((link) => link.speaking && !link.passed(ageMs, OVERDUE_MS)))) return;
    flight.late = true;
    if (!strained) this.nodes.refresh();
  }
}

function unanswered({ id, unsure, flight }: Pending): UnknownOutcomeError {
  const refusal = flight.bundle?.parcel.refusal;
  const why = refusal ? `; they refused it as ${refusal}` : unsure ? `; a node that could not tell said ${unsure}` : "";
  const message = `the network has passed its expiry, but the nodes give neither a receipt nor a proof that it has none${why}`;
  return new UnknownOutcomeError([id], new TidewaterError("timeout", message));
}
