// Sees transactions through to their receipts. A retry always carries the same bytes, so it can never take a second position.
import { type ErrorCode, TidewaterError } from "./errors.js";
import { MAX_FRAME_BYTES, MAX_FRAME_ITEMS, type NodeFrame } from "./frames.js";
import type { Link, Listener, Nodes } from "./nodes.js";
import { type Caller, Flight, Outbox, type Pending, SWEEP_MS, WATCHERS } from "./outbox.js";
import { openReceipts, type Receipt } from "./proof.js";
import { Throttle } from "./throttle.js";
import type { Transaction } from "./transaction.js";
import { onAbort } from "./wait.js";

/** Frames leave this far apart, so that a busy client shares them and an idle one does not wait. */
const FRAME_GAP_MS = 1;
/** After this long, enough more are asked that one must be honest. */
const DOUBT_MS = 1000;
/** A node that was asked for a receipt owes a Head after this long, and the receipt once the agreed time is this far past the frame. */
const OVERDUE_MS = 300;
/** TCP loses nothing silently, and resending sooner would only load a slow network. */
const RESEND_MS = 3000, RELAY_RESEND_MS = 1500;
/** Bounds the calls that wait out an outage, from the oldest to the newest. All clients come back at once, so what they have saved up is an overload. */
const MAX_HELD_MS = 2000;

export class Sender implements Listener {
  readonly #pending = new Map<string, Pending>();
  readonly #outbox: Outbox;
  readonly #throttle = new Throttle();
  #boarding: Flight | undefined;
  #lastFrameAt = -Infinity;
  /** Runs only while something is pending. */
  #timer: ReturnType<typeof setInterval> | undefined;

  constructor(private readonly nodes: Nodes, private readonly limits: { maxPending: number; patienceMs: number; ignoreAdvice: boolean }) {
    this.#outbox = new Outbox(nodes);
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
      for (const { id, code } of frame.refusals) this.#refused(link, this.#pending.get(id), code);
    } else if (frame.kind === "receipts") {
      const open = () => openReceipts(this.nodes.genesis, frame.proven, (id) => this.#pending.has(id));
      for (const receipt of await this.nodes.verified(link, open)) this.#deliver(link, receipt);
    }
  }

  lost(link: Link): void {
    this.#outbox.lost(link);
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
    const life = Math.min(Math.max(transaction.expiry - this.nodes.now(), 0), this.nodes.genesis.maxExpiryMs);
    const pending = { transaction, callers: new Set<Caller>(), flight, deadline: performance.now() + life + this.limits.patienceMs };
    flight.pending.add(pending);
    flight.bytes += transaction.bytes.length;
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
    this.#outbox.add(flight);
    this.#outbox.flush();
    this.#lastFrameAt = performance.now();
  }

  /** Ends the transactions of a new flight whose accounts are over their usual rates plus the advice. */
  #holdBack(flight: Flight): void {
    const advice = this.nodes.advice(), now = Math.floor(performance.now());
    const held = [...flight.pending].filter(({ transaction }) => !this.#throttle.pass(now, advice, transaction));
    if (held.length === 0) return;
    for (const pending of held) this.#forget(pending);
    // The event loop turns first. A caller that retries at once would otherwise starve it, and never hear the advice lifted.
    setTimeout(() => {
      const error = new TidewaterError("busy", "not sent, on the operators' advice");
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
    const stale = this.nodes.cutOff() ? this.#lastFrameAt - MAX_HELD_MS : -Infinity;
    let due = false;
    for (const flight of outbox.flights) {
      const age = now - flight.attemptAt;
      for (const pending of flight.pending) {
        if (flight.attempts === 0 && flight.madeAt < stale) this.#fail(pending, "behind", `not sent, since the nodes could not be reached in time${this.nodes.outage()}`);
        else if (now > pending.deadline) this.#fail(pending, "no_receipt", `none came in time; the transaction may still be ordered, so look it up${this.nodes.outage()}`);
        else this.#judge(pending, behind, age > DOUBT_MS);
        due ||= flight.attempts > 0 && age > (relayed ? RELAY_RESEND_MS : RESEND_MS) && pending.transaction.expiry > clock;
      }
      if (flight.pending.size === 0 || flight.attempts === 0) continue;
      outbox.reroute(flight);
      this.#raiseAlarm(flight, age);
      outbox.watch(flight, writable, age > RESEND_MS ? links.length : flight.late ? WATCHERS + faulty : 1);
    }
    // One timer serves all, so that no frame goes again without those before it. A new relay needs even the newest.
    if (due) outbox.retry(relayed ? now : now - DOUBT_MS);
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

  #deliver(link: Link, receipt: Receipt): void {
    const pending = this.#pending.get(receipt.entry.id);
    if (!pending) return;
    const { firstAsked, watchers } = pending.flight;
    // A node that was asked later has beaten them. They may only have lost a race, but then it is as good a choice.
    if (!firstAsked.includes(link) && watchers.has(link)) for (const slow of firstAsked) slow.avoid();
    this.#forget(pending);
    for (const caller of pending.callers) caller.resolve(receipt);
  }

  #refused(link: Link, pending: Pending | undefined, code: ErrorCode): void {
    // "limit" refuses only to watch, and other nodes are asked in time.
    if (!pending?.flight.attempts || code === "limit") return;
    (pending.refusals ??= new Map()).set(link, code);
    pending.flight.refused = true;
    if (code.startsWith("expir")) link.refresh(); // for its clock
    if (code === "behind") {
      // It will take transactions again soon, and this one must then be the first.
      link.rest();
      this.#outbox.rewind(pending.flight, link);
    }
    this.#judge(pending, [], false);
  }

  /**
   * Gives a transaction up, with the commonest code, if all the nodes reached have refused it, or all but f once it is `late`.
   * Those that are `behind` are sent nothing, and count as having refused.
   */
  #judge(pending: Pending, behind: Link[], late: boolean): void {
    const { faulty, links } = this.nodes, { refusals, takers, flight } = pending;
    if ((refusals?.size ?? 0) + behind.length <= faulty || (takers?.size ?? 0) > faulty) return;
    const answer = (link: Link) => refusals?.get(link) ?? (behind.includes(link) && !flight.carriers.has(link) ? "behind" : undefined);
    const codes = links.map(answer).filter((code) => code !== undefined);
    const all = codes.length > faulty && links.every((link) => !link.stream || answer(link));
    if (!all && !(late && codes.length >= links.length - faulty)) return;
    const count = (code: ErrorCode) => codes.filter((other) => other === code).length;
    const code = codes.reduce((best, other) => (other !== best && count(other) > count(best) ? other : best));
    const skew = code.startsWith("expir") ? Math.round(this.nodes.skewMs() / 1000) : 0;
    const hint = Math.abs(skew) > 1 ? `; this machine's clock is off by ${skew} s from theirs` : "";
    this.#fail(pending, code, `${codes.length} of ${links.length} nodes refused the transaction${hint}`);
  }

  #fail(pending: Pending, code: ErrorCode, message: string): void {
    this.#forget(pending);
    const error = new TidewaterError(code, message, { hearsay: true });
    for (const caller of pending.callers) caller.reject(error);
  }

  #forget(pending: Pending): void {
    if (!pending.flight.pending.delete(pending)) return;
    this.#pending.delete(pending.transaction.id);
    if (pending.flight.pending.size === 0) this.#outbox.remove(pending.flight);
  }
}
