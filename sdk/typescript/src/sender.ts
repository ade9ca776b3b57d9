// Sees transactions through to their receipts. A retry always carries the same bytes, so it can never take a second position.
import { type ErrorCode, TidewaterError } from "./errors.js";
import { type Caller, Flight, type Pending } from "./flight.js";
import { MAX_FRAME_BYTES, MAX_FRAME_ITEMS, type NodeFrame } from "./frames.js";
import { type Link, type Listener, type Nodes, STAMPS_PER_MS } from "./nodes.js";
import { overtaken } from "./order.js";
import { Outbox, WATCHERS } from "./outbox.js";
import { marked, openReceipts, type Receipt } from "./proof.js";
import { reachedTooFew } from "./reach.js";
import { Releases, stalled } from "./releases.js";
import { SWEEP_MS } from "./replay.js";
import { Restraint } from "./restraint.js";
import type { Transaction } from "./transaction.js";
import { cannotKnow, verdict } from "./verdict.js";
import { onAbort } from "./wait.js";

/** Frames leave this far apart, so that a busy client shares them and an idle one does not wait. */
const FRAME_GAP_MS = 1;
/** After this long, enough more are asked that one must be honest. */
const DOUBT_MS = 1000;
/** A node that was asked for a receipt owes a Head after this long, and the receipt once the agreed time is this far past the frame. */
const OVERDUE_MS = 300;
/** TCP loses nothing silently, and resending sooner would only load a slow network. */
const RESEND_MS = 3000, RELAY_RESEND_MS = 1500;
/** How long all nodes get to find a receipt, before a transaction ends that they were not sent. */
const INQUIRY_MS = 2000;
/** A position whose time is this long before the call was given for an earlier call. */
const REPEAT_SLACK_MS = 100;

export class Sender implements Listener {
  readonly #pending = new Map<string, Pending>();
  readonly #outbox: Outbox;
  readonly #releases = new Releases();
  readonly #restraint: Restraint;
  #boarding: Flight | undefined;
  #lastFrameAt = -Infinity;
  #turns = 0;
  /** Runs only while something is pending. */
  #timer: ReturnType<typeof setInterval> | undefined;

  constructor(private readonly nodes: Nodes, private readonly limits: { maxPending: number; patienceMs: number; ignoreAdvice: boolean }) {
    this.#outbox = new Outbox(nodes);
    this.#restraint = new Restraint(nodes, this.#outbox.flights);
  }

  submit(transaction: Transaction, signal?: AbortSignal): Promise<Receipt> {
    let release: (() => void) | undefined;
    const receipt = new Promise<Receipt>((resolve, reject) => {
      this.nodes.checkOpen();
      signal?.throwIfAborted();
      const pending = this.#pending.get(transaction.id) ?? this.#board(transaction);
      const caller: Caller = { resolve, reject };
      pending.callers.add(caller);
      if (!signal) return;
      release = onAbort(signal, () => {
        caller.reject(signal.reason);
        if (pending.callers.delete(caller) && pending.callers.size === 0) this.#forget(pending);
      });
    });
    return release ? receipt.finally(release) : receipt;
  }

  close(): void {
    clearInterval(this.#timer);
    for (const pending of this.#pending.values()) this.#fail(pending, "closed", "the client was closed before a receipt came");
  }

  async frame(link: Link, frame: NodeFrame): Promise<void> {
    if (frame.kind === "refusals") {
      for (const { id, code } of frame.refusals) {
        const pending = this.#pending.get(id);
        this.#releases.refused(link, id, code, pending);
        this.#refused(link, pending, code);
      }
    } else if (frame.kind === "receipts") {
      const open = () => openReceipts(this.nodes.genesis, frame.proven, (id) => this.#pending.has(id));
      const receipts = await this.nodes.seats.verified(link, open);
      // A relay's clock may only make repeats rarer, or it could switch the marks off.
      const lead = this.nodes.now() - Math.max(this.nodes.skewMs(), 0) - performance.now();
      for (const receipt of receipts) this.#deliver(link, receipt, lead);
    }
    if (this.#pending.size > 0) this.#releases.flush();
  }

  lost(link: Link): void {
    this.#outbox.lost(link);
    this.#releases.lost(link);
  }

  #board(transaction: Transaction): Pending {
    if (this.#pending.size >= this.limits.maxPending) throw new TidewaterError("full", `${this.#pending.size} transactions are pending`);
    let flight = this.#boarding;
    if (!flight || flight.pending.size === MAX_FRAME_ITEMS || flight.bytes + transaction.bytes.length > MAX_FRAME_BYTES) {
      if (flight) this.#depart(flight);
      const next = (flight = this.#boarding = new Flight());
      const depart = () => { this.#depart(next); };
      if (performance.now() - this.#lastFrameAt < FRAME_GAP_MS) setTimeout(depart, FRAME_GAP_MS);
      else queueMicrotask(depart);
    }
    const life = transaction.expiry - this.nodes.now(), waitMs = Math.min(Math.max(life, 0), this.nodes.genesis.maxExpiryMs) + this.limits.patienceMs;
    const pending = { transaction, callers: new Set<Caller>(), flight, deadline: performance.now() + waitMs, turn: ++this.#turns, question: life < 0 };
    flight.add(pending);
    this.#outbox.order.join(pending);
    this.#pending.set(transaction.id, pending);
    return pending;
  }

  #depart(flight: Flight): void {
    if (this.#boarding !== flight) return;
    this.#boarding = undefined;
    this.nodes.attend();
    if (!this.limits.ignoreAdvice) this.#holdBack(flight);
    if (flight.pending.size === 0) return;
    this.#timer ??= setInterval(() => { this.#sweep(); }, SWEEP_MS);
    this.#releases.flush();
    this.#outbox.add(flight);
    this.#outbox.flush();
    this.#lastFrameAt = performance.now();
  }

  /** Ends the transactions of a new flight that an overload leaves no room for. */
  #holdBack(flight: Flight): void {
    const held = this.#restraint.holdBack(flight, this.#pending.size - flight.pending.size);
    if (held.length === 0) return;
    for (const pending of held) this.#forget(pending);
    // The event loop turns first. A caller that retries at once would otherwise starve it, and never hear the advice lifted.
    setTimeout(() => {
      const error = new TidewaterError("busy", "not sent: the network is overloaded or stalled; try again later", { notSent: true });
      for (const { callers } of held) for (const caller of callers) caller.reject(error);
    });
  }

  #sweep(): void {
    const outbox = this.#outbox;
    if (outbox.flights.size === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
      return;
    }
    this.nodes.attend();
    const { faulty, relayed, links } = this.nodes, now = performance.now(), clock = this.nodes.now();
    const writable = this.nodes.writable(), behind = links.filter((link) => link.refusing);
    const resendMs = relayed ? RELAY_RESEND_MS : RESEND_MS;
    const due = new Set<Flight>(), blocking = new Set<Flight>();
    for (const flight of outbox.flights) {
      const age = now - flight.attemptAt, waited = now - flight.madeAt, lapsed = flight.lapsesAt < clock;
      const shunned = behind.length > faulty && (flight.attempts === 0 || age > DOUBT_MS);
      const sought = () => outbox.inquire(flight, writable) > INQUIRY_MS;
      for (const pending of flight.pending) {
        // A relay may stay silent, and gives no promise of order.
        if (pending.passed || (relayed && age > DOUBT_MS)) this.#releases.release(pending);
        // Nodes that were not sent it may have its receipt.
        const unsent = (pending.refusals?.size ?? 0) > faulty || (shunned && sought()) ? behind : [];
        // What too few refused was most likely admitted, and its receipt is only late.
        const doubtful = waited > resendMs && (pending.refusers?.size ?? 0) > (relayed ? 0 : faulty);
        if (now > pending.deadline) this.#giveUp(pending);
        else if (this.#judge(pending, unsent, age > DOUBT_MS)) continue;
        else if (doubtful && overtaken(pending) && sought()) this.#giveUp(pending);
        else if (age > DOUBT_MS && !lapsed && stalled(this.nodes, pending)) blocking.add(flight);
        else if (flight.attempts > 0 && age > resendMs && (pending.unsure !== undefined || pending.transaction.expiry > clock)) due.add(flight);
      }
      if (flight.pending.size === 0 || (flight.attempts === 0 && !lapsed)) continue;
      // No more copies will ask, and a node that refused the last one watches only for a while.
      if (lapsed && !flight.rewatched) [flight.rewatched, flight.watchers] = [true, new Set()];
      outbox.reroute(flight);
      this.#raiseAlarm(flight, age);
      const watchers = age > RESEND_MS ? links.length : flight.late ? WATCHERS + faulty : 1;
      outbox.watch(flight, writable, watchers, (more) => this.#restraint.payWatches(flight, more, this.#pending.size));
    }
    for (const flight of blocking) this.#restraint.stalled(flight);
    if (blocking.size > 0) outbox.retry([...blocking], () => true);
    if (due.size > 0) outbox.retry([...due], (flight) => this.#restraint.payResend(flight));
    this.#releases.flush();
    outbox.flush(true);
  }

  /** Only the nodes that were asked speak, and they may lie. Nor has the client any word that the others read the frame. */
  #raiseAlarm(flight: Flight, ageMs: number): void {
    const watchers = [...flight.watchers];
    for (const link of watchers) if (ageMs > OVERDUE_MS + link.doors.connectMs) link.refresh();
    if (flight.late || (ageMs <= DOUBT_MS && watchers.some((link) => link.speaking && !link.passed(ageMs, OVERDUE_MS)))) return;
    flight.late = true;
    this.nodes.refresh();
  }

  /** `leadMs` turns this machine's stopwatch into the nodes' time. */
  #deliver(link: Link, receipt: Receipt, leadMs: number): void {
    const pending = this.#pending.get(receipt.entry.id);
    if (!pending) return;
    const { firstAsked, watchers } = pending.flight;
    // A node that was asked later has beaten them. They may only have lost a race, but then it is as good a choice.
    if (!firstAsked.includes(link) && watchers.has(link)) for (const slow of firstAsked) slow.avoid();
    const repeat = Number(receipt.entry.time) / STAMPS_PER_MS < pending.flight.madeAt + leadMs - REPEAT_SLACK_MS;
    if (!repeat) this.#restraint.receipt(pending.flight, link);
    if (!repeat && !this.#outbox.order.place(pending, receipt.entry.position)) receipt = marked(receipt, "outOfOrder");
    if (reachedTooFew(this.nodes, pending, link)) receipt = marked(receipt, "reachedTooFew");
    this.#forget(pending);
    for (const caller of pending.callers) caller.resolve(receipt);
  }

  #refused(link: Link, pending: Pending | undefined, code: ErrorCode): void {
    // "limit" refuses only to watch, and other nodes are asked in time.
    if (!pending?.flight.attempts || code === "limit") return;
    const { flight } = pending;
    if (code.startsWith("expir")) link.refresh(); // for its clock
    if (code === "expired" && !flight.looked.has(link)) {
      if (!flight.asking.has(link)) this.#outbox.rewind(flight, link);
      flight.asking.add(link);
      return;
    }
    (pending.refusals ??= new Map()).set(link, code);
    flight.refused = true;
    if (code === "busy") this.#restraint.busy(pending);
    // A relay that was silent until the resend may only have kept it waiting.
    if (code === "busy" && this.nodes.relayed) pending.takers?.delete(link);
    if (code !== "expired" && (cannotKnow(code) || pending.question)) pending.unsure = code;
    else if (code !== "expired") this.#outbox.order.refused(pending, link);
    if (code === "behind") {
      // It will take transactions again soon, and this one must then be the first.
      link.rest();
      this.#outbox.rewind(flight, link);
    }
    this.#judge(pending, [], false);
  }

  /** Reports whether refusals have ended it. */
  #judge(pending: Pending, behind: Link[], late: boolean): boolean {
    const refusal = verdict(this.nodes, pending, behind, late);
    if (!refusal) return false;
    this.#releases.withdraw(pending);
    this.#fail(pending, refusal.code, refusal.message);
    return true;
  }

  #giveUp(pending: Pending): void {
    const { unsure, flight } = pending, passed = overtaken(pending);
    const what = passed ? "not sent again, since a later call of its account is ordered" : "none came in time";
    const why = unsure ? `; a node that could not tell said ${unsure}` : flight.wrote.size === 0 ? "; this call sent nothing" : "";
    this.#fail(pending, "no_receipt", `${what}; the transaction may still be ordered, so look it up${why}${this.nodes.outage()}`, passed);
  }

  #fail(pending: Pending, code: ErrorCode, message: string, overtaken = false): void {
    this.#forget(pending);
    const error = new TidewaterError(code, message, { hearsay: true, overtaken });
    for (const caller of pending.callers) caller.reject(error);
  }

  #forget(pending: Pending): void {
    if (!pending.flight.pending.delete(pending)) return;
    this.#pending.delete(pending.transaction.id);
    this.#outbox.order.leave(pending);
    this.#releases.release(pending);
    if (pending.flight.pending.size === 0) this.#outbox.remove(pending.flight);
  }
}
