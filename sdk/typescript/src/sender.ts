// Sees transactions through to their receipts. A retry always carries the same bytes, so it can never take a second position.
import { type ErrorCode, TidewaterError } from "./errors.js";
import { MAX_FRAME_BYTES, MAX_FRAME_ITEMS, type NodeFrame, submitFrame, watchFrame } from "./frames.js";
import type { Link, Listener, Nodes } from "./nodes.js";
import { openReceipts, type Receipt } from "./proof.js";
import { Throttle } from "./throttle.js";
import type { Transaction } from "./transaction.js";
import { onAbort } from "./wait.js";

const SWEEP_MS = 50;
/** Frames leave this far apart, so that a busy client shares them and an idle one does not wait. */
const FRAME_GAP_MS = 1;
/** How many operators are asked for the receipts at first. */
const WATCHERS = 2;
/** After this long, enough more are asked that one must be honest. */
const DOUBT_MS = 1000;
/** TCP loses nothing silently, and resending sooner would only load a slow network. */
const RESEND_MS = 3000, RELAY_RESEND_MS = 1500;

interface Caller {
  resolve(receipt: Receipt): void;
  reject(reason: unknown): void;
}

interface Pending {
  readonly transaction: Transaction;
  readonly callers: Set<Caller>;
  readonly flight: Flight;
  readonly deadline: number;
  refusals?: Map<Link, ErrorCode>;
  /** An earlier attempt was not refused, so it may be ordered whatever later ones are told. */
  admitted?: boolean;
}

/** The transactions of one frame, and its latest attempt. */
class Flight {
  readonly pending = new Set<Pending>();
  bytes = 0;
  attempts = 0;
  sentAt = -Infinity;
  sentTo: Link[] = [];
  /** Those of `sentTo` whose connection still stands. */
  carriers = new Set<Link>();
  /** The nodes that were asked for the receipts with the frame, and all that owe them now. */
  firstAsked: Link[] = [];
  watchers = new Set<Link>();
}

export class Sender implements Listener {
  readonly #pending = new Map<string, Pending>();
  readonly #flights = new Set<Flight>();
  readonly #throttle = new Throttle();
  #boarding: Flight | undefined;
  #lastFrameAt = -Infinity;
  readonly #timer = setInterval(() => { this.#sweep(); }, SWEEP_MS);

  constructor(private readonly nodes: Nodes, private readonly limits: { maxPending: number; patienceMs: number }) {}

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
      for (const receipt of await openReceipts(this.nodes.genesis, frame.proven, (id) => this.#pending.has(id))) this.#deliver(link, receipt);
    }
  }

  lost(link: Link): void {
    for (const flight of this.#flights) {
      flight.carriers.delete(link);
      flight.watchers.delete(link);
    }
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
    this.#holdBack(flight);
    if (flight.pending.size === 0) return;
    this.#flights.add(flight);
    this.#send(flight, this.nodes.writable());
    this.#lastFrameAt = performance.now();
  }

  /** Ends the transactions of a new flight whose accounts are over the advice. */
  #holdBack(flight: Flight): void {
    const advice = this.nodes.advice(), now = Math.floor(performance.now());
    if (advice === Infinity) return;
    const held = [...flight.pending].filter(({ transaction }) => !this.#throttle.pass(now, advice, transaction));
    if (held.length === 0) return;
    for (const pending of held) this.#forget(pending);
    // The event loop turns first. A caller that retries at once would otherwise starve it, and never hear the advice lifted.
    setTimeout(() => {
      const error = new TidewaterError("busy", "not sent, on the operators' advice");
      for (const { callers } of held) for (const caller of callers) caller.reject(error);
    });
  }

  /** Makes an attempt, unless so few nodes would get it that all of them could be liars. */
  #send(flight: Flight, links: Link[]): void {
    const { faulty, relayed } = this.nodes;
    if (links.length <= faulty) return;
    // Each attempt asks other nodes for the receipts.
    const asked = relayed ? 1 : WATCHERS, turn = (flight.attempts++ * asked) % links.length;
    links = [...links.slice(turn), ...links.slice(0, turn)].slice(0, relayed ? 1 : undefined);
    const bodies: Uint8Array[] = [];
    for (const pending of flight.pending) {
      bodies.push(pending.transaction.bytes);
      pending.admitted ||= flight.sentTo.filter((link) => !pending.refusals?.has(link)).length > faulty;
      if (!relayed) pending.refusals = undefined;
    }
    flight.sentAt = performance.now();
    flight.sentTo = links;
    flight.carriers = new Set(links);
    flight.firstAsked = links.slice(0, asked);
    flight.watchers = new Set(flight.firstAsked);
    // The two differ in the flags alone, so every operator gets the same run of transactions.
    const asking = submitFrame(bodies, { receipts: true, forward: relayed }), plain = submitFrame(bodies, { receipts: false, forward: relayed });
    for (const link of links) link.stream?.send(flight.watchers.has(link) ? asking : plain);
  }

  /** Asks more nodes for the receipts, until `count` owe them. */
  #watch(flight: Flight, links: Link[], count: number): void {
    const more = links.filter((link) => !flight.watchers.has(link)).slice(0, Math.max(count - flight.watchers.size, 0));
    if (more.length === 0) return;
    const frame = watchFrame(Array.from(flight.pending, ({ transaction }) => transaction.id));
    for (const link of more) {
      flight.watchers.add(link);
      link.stream?.send(frame);
    }
  }

  #sweep(): void {
    if (this.#flights.size === 0) return;
    const { faulty, relayed } = this.nodes, now = performance.now(), clock = this.nodes.now();
    let links = this.nodes.writable();
    for (const flight of this.#flights) {
      const age = now - flight.sentAt;
      let alive = false, refused = relayed;
      for (const pending of flight.pending) {
        if (now > pending.deadline) this.#fail(pending, "no_receipt", "none came in time; the transaction may still be ordered, so look it up");
        else if (age > DOUBT_MS) this.#judge(pending, this.nodes.links.length - faulty);
        alive ||= pending.transaction.expiry > clock;
        refused &&= flight.sentTo.every((link) => pending.refusals?.has(link));
      }
      if (flight.pending.size === 0) continue;
      const untried = refused && flight.attempts < links.length;
      const due = flight.carriers.size <= faulty || untried || age > (relayed ? RELAY_RESEND_MS : RESEND_MS);
      if (due && (alive || untried || flight.attempts === 0)) {
        this.#send(flight, links);
        links = links.filter(({ stream }) => stream?.writable);
      } else {
        this.#watch(flight, links, age > RESEND_MS ? links.length : age > DOUBT_MS ? WATCHERS + faulty : 1);
      }
    }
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
    if (!pending?.flight.sentTo.includes(link) || code === "limit") return;
    (pending.refusals ??= new Map()).set(link, code);
    this.#judge(pending, this.nodes.relayed ? this.nodes.links.filter(({ stream }) => stream).length : pending.flight.sentTo.length);
  }

  /** Gives a transaction up if enough nodes have refused it, with the code that most of them gave. */
  #judge(pending: Pending, enough: number): void {
    if (pending.admitted || !pending.refusals || pending.refusals.size < enough) return;
    const codes = [...pending.refusals.values()];
    const count = (code: ErrorCode) => codes.filter((other) => other === code).length;
    const code = codes.reduce((best, other) => (other !== best && count(other) > count(best) ? other : best));
    this.#fail(pending, code, `${codes.length} of ${this.nodes.links.length} nodes refused the transaction`);
  }

  #fail(pending: Pending, code: ErrorCode, message: string): void {
    this.#forget(pending);
    const error = new TidewaterError(code, message, { hearsay: true });
    for (const caller of pending.callers) caller.reject(error);
  }

  #forget(pending: Pending): void {
    if (!pending.flight.pending.delete(pending)) return;
    this.#pending.delete(pending.transaction.id);
    if (pending.flight.pending.size === 0) this.#flights.delete(pending.flight);
  }
}
