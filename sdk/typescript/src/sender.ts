// Sees transactions, bundles and awaited IDs through to their outcomes. A retry always carries the same bytes, so it can never take a second position.
import { expiryOf } from "./bundle/header.js";
import { BREAK_MS, MAX_SKEW_MS } from "./clock.js";
import { type ErrorCode, heldBack, isFinal, NeverError, notSent, sheds, TidewaterError, UnknownOutcomeError } from "./errors.js";
import { type Caller, Flight, type Pending, type SignedBundle } from "./flight.js";
import { MAX_FRAME_BYTES, MAX_FRAME_ITEMS, type NodeFrame } from "./frames.js";
import { certifiedPast } from "./lookup.js";
import { type NeverStatement, verifyStatement } from "./never.js";
import { type Link, type Listener, type Nodes, STAMPS_PER_MS } from "./nodes.js";
import { Outbox } from "./outbox.js";
import type { Parcel } from "./parcel.js";
import { type Entry, marked, openReceipts, type Proven, type Receipt } from "./proof.js";
import { LANE_PATIENCE_MS, Quest } from "./quest.js";
import { Marks, Reach } from "./reach.js";
import { SWEEP_MS } from "./replay.js";
import { Restraint } from "./restraint.js";
import { Swaps } from "./swaps.js";
import { Sweep, type Swept } from "./sweep.js";
import type { Transaction } from "./transaction.js";
import { cannotKnow, verdict, widelyRefused } from "./verdict.js";
import { onAbort } from "./wait.js";

/** Frames leave this far apart, so that a busy client shares them and an idle one does not wait. */
const FRAME_GAP_MS = 1;
/** If a receipt's time is this long before the call, an earlier call sent the same transaction. */
const REPEAT_SLACK_MS = 100;
/** `outcome` waits for an ID that operators would admit within this long. */
const FAR_MS = 10_000;
/** The most that all open and waiting calls may hold. */
const MAX_RESERVED_BYTES = 256 << 20;
/** After these refusals, the same bytes may be admitted a moment later. */
const passing = (code: ErrorCode | undefined) => code === "behind" || sheds(code);

export interface Limits {
  maxPending: number;
  patienceMs: number;
  ignoreAdvice: boolean;
  endOnRefusal: boolean;
  unordered: boolean;
}

interface Waiting extends Pick<Caller, "placed"> {
  signal?: AbortSignal | undefined;
}

function markAll(receipts: Receipt[], mark: "outOfOrder" | "reachedTooFew"): void {
  for (const [index, receipt] of receipts.entries()) receipts[index] = marked(receipt, mark);
}

export class Sender implements Listener, Swept {
  readonly outbox: Outbox;
  readonly restraint: Restraint;
  /** The format 1 transactions, and the calls that streams have admitted, that have no outcome. */
  open = 0;
  /** These are not in the outbox, so they are not sent again, and ask nothing of the nodes before the expiry. */
  readonly sequels = new Set<Flight>();
  /** The first parcel of each ID. Two streams can make the very same bundle. */
  readonly linked = new Map<string, Parcel>();
  readonly #marks: Marks;
  readonly #swaps: Swaps | undefined;
  /** The format 1 transactions that wait in their accounts' lines. */
  #waiting = 0;
  #reservedBytes = 0;
  readonly #pending = new Map<string, Pending>();
  /** Awaited IDs are kept apart from `#pending`, because a refusal of the same ID must not end the wait. */
  readonly #awaited = new Map<string, Pending>();
  #boarding: Flight | undefined;
  #lastFrameAt = -Infinity;
  #serials = 0;
  /** Runs only while something is pending. */
  #timer: ReturnType<typeof setInterval> | undefined;

  constructor(private readonly nodes: Nodes, readonly limits: Limits) {
    this.outbox = new Outbox(nodes);
    this.#marks = new Marks(nodes);
    this.#swaps = limits.unordered ? new Swaps() : undefined;
    this.restraint = new Restraint(nodes, this.outbox.flights, limits.ignoreAdvice);
  }

  submit(transaction: Transaction, waiting: Waiting = {}): Promise<Receipt> {
    return this.#join(() => {
      const known = this.#pending.get(transaction.id);
      if (!known) this.checkRoom(transaction.bytes.length);
      return known ?? this.#board(transaction.id, transaction.expiry, transaction);
    }, waiting);
  }

  async outcome(id: string, signal?: AbortSignal): Promise<Receipt> {
    // The stopwatch may have stood still, and with it the wall clock.
    const { clock } = this.nodes, far = () => expiryOf(id) > this.#furthest() + FAR_MS;
    const asking = clock.settling() ?? (far() ? clock.askTheTime() : undefined);
    if (asking) await asking;
    if (far()) throw new TidewaterError("expiry_too_far", "no operator would admit that ID yet");
    if (!this.#awaited.has(id)) this.checkRoom(0);
    return this.#join(() => this.#awaiting(id), { signal });
  }

  /**
   * Resolves once a transaction that was sent can take no later position than it has, or the client has closed. One whose
   * expiry is beyond the cap is not waited for.
   */
  async decided({ id, expiry }: Transaction): Promise<void> {
    // A relay's clock alone cannot put it beyond the cap, or the relay could list it behind the next call.
    if (expiry > this.#furthest() + Math.max(this.nodes.skewMs(), 0)) return;
    // The search gives up with an unknown outcome only once Heads show that the network has run well past the horizon. Relays
    // can forge those through a stall, so their last search must begin at a certificate. The twin of client/sender/certified.go.
    for (let vouched = !this.nodes.relayed; !this.nodes.closed;) {
      try {
        await this.#join(() => Object.assign(this.#awaiting(id), { holdsTurn: true }), {});
        return;
      } catch (error) {
        if (error instanceof NeverError || (error instanceof UnknownOutcomeError && vouched)) return;
        vouched ||= await certifiedPast(this.nodes, expiry + LANE_PATIENCE_MS);
      }
    }
  }

  /** Refusals that may pass have ended the sending of a transaction. */
  worthResending(id: string): boolean {
    return !this.#pending.has(id) && passing(this.#awaited.get(id)?.refusal);
  }

  /** Asks f+1 nodes for the receipt of a refused transaction. Another node may have listed it, and a refusal starts no watch. */
  lookFor(id: string): void {
    for (const link of this.nodes.writable().slice(0, this.nodes.faulty + 1)) this.outbox.askAbout([id], link, true);
  }

  /** Reports whether there is no room for so many more calls. */
  full(calls: number, bytes: number): boolean {
    const held = this.open + this.#waiting + this.#awaited.size + this.#marks.size;
    return held + calls > this.limits.maxPending || this.#reservedBytes + bytes > MAX_RESERVED_BYTES;
  }

  /** Throws if there is no room for one more call. */
  checkRoom(bytes: number): void {
    if (this.full(1, bytes)) throw notSent("full", "too many calls await an outcome");
  }

  /** Counts calls that wait in a line. Negative numbers give the room back. */
  noteWaiting(calls: number, bytes: number): void {
    this.#waiting += calls;
    this.#reservedBytes += bytes;
  }

  /** Counts calls as open, a stream's from before they are signed. Negative numbers give the room back. */
  reserve(calls: number, bytes: number): void {
    this.open += calls;
    this.#reservedBytes += bytes;
  }

  /** Sends a bundle whose calls are reserved, and tells its chain the outcome. */
  submitBundle(bundle: SignedBundle): void {
    const { chain, parcel } = bundle, { id, expiry } = parcel, end = chain.end.bind(chain, parcel), caller = { resolve: end, reject: end };
    const flight = Object.assign(new Flight(), { bundle }), reach = (parcel.reach = new Reach(parcel.before?.reach));
    const pending = { id, expiry, callers: new Set<Caller>([caller]), flight, deadline: Infinity, serial: ++this.#serials, question: false, reach };
    flight.add(pending);
    this.#pending.set(id, pending);
    this.#launch(flight);
    if (parcel.alone && expiry >= this.nodes.now()) this.outbox.rush(flight);
  }

  close(): void {
    clearInterval(this.#timer);
    this.#marks.settle();
    const closed = new TidewaterError("closed", "the client was closed before a receipt came");
    for (const pending of [...this.#pending.values(), ...this.#awaited.values()]) {
      const { id, transaction, flight } = pending, unsent = flight.bundle && flight.wrote.size === 0;
      const error = transaction ? closed : unsent ? notSent("closed", "the client was closed") : new UnknownOutcomeError([id], closed);
      this.fail(pending, error);
    }
  }

  async frame(link: Link, frame: NodeFrame): Promise<void> {
    if (frame.kind === "refusals") for (const { id, code } of frame.refusals) this.#refused(link, id, code);
    else if (frame.kind === "late") for (const id of frame.ids) this.#noteMiss(link, id);
    else if (frame.kind === "tally") this.#marks.settle();
    else if (frame.kind === "receipts") await this.#receipts(link, frame.proven);
    else if (frame.kind === "bundleReceipts" && frame.receipts.bundles.some((id) => this.#wants(id))) await this.#receipts(link, frame.receipts.proven());
    else if (frame.kind === "never") await this.#never(link, frame.statement);
  }

  lost(link: Link): void {
    this.outbox.lost(link);
    this.#marks.settle();
  }

  judge(pending: Pending, behind: Link[], late: boolean): boolean {
    const refusal = verdict(this.nodes, pending, behind, late);
    if (!refusal) return false;
    this.#stopSending(pending, new TidewaterError(refusal.code, refusal.message, { hearsay: true, notSent: pending.flight.wrote.size === 0 }));
    return true;
  }

  /**
   * Any operator that has a transaction's bytes can list them until the expiry. So refusals end only the sending, and the
   * callers go on waiting for the receipt, or for the proof that there will be none. The twin of client/sender/sequel.go.
   */
  #stopSending(pending: Pending, cause: TidewaterError): void {
    if (this.limits.endOnRefusal || pending.flight.wrote.size === 0 || pending.expiry > this.#furthest()) this.fail(pending, cause);
    else this.awaitOutcome(pending, new UnknownOutcomeError([pending.id], cause), cause.code);
  }

  /** Moves the callers to a sequel. They get `unproven` if that brings no outcome. */
  awaitOutcome(pending: Pending, unproven: TidewaterError, refusal?: ErrorCode): void {
    const awaited = this.#awaited.get(pending.id) ?? this.#awaitInSequel(pending);
    this.#retire(pending);
    awaited.refusal = refusal;
    awaited.reach ??= pending.reach;
    awaited.callers.add({
      resolve: ([receipt]) => { this.#resolveMarked(pending, [receipt], repeats(pending, receipt.entry, this.#leadMs())); },
      reject: (error) => {
        const outcome = error instanceof NeverError ? new NeverError(error.proof, refusal) : unproven;
        this.fail(pending, this.nodes.closed ? error : outcome);
      },
    });
  }

  #awaitInSequel({ id, expiry, deadline, serial, question, flight: origin }: Pending): Pending {
    const flight = (origin.sequel ??= Object.assign(new Flight(), { awaiting: true }));
    const awaited = { id, expiry, deadline, serial, question, flight, callers: new Set<Caller>() };
    flight.add(awaited);
    this.sequels.add(flight);
    this.#awaited.set(id, awaited);
    return awaited;
  }

  /** The last expiry that is worth waiting for. */
  #furthest(): number {
    return this.nodes.now() - this.nodes.skewMs() + this.nodes.genesis.maxExpiryMs + MAX_SKEW_MS;
  }

  fail(pending: Pending, error: TidewaterError): void {
    this.#forget(pending);
    // A later bundle is judged by this one, but needs none before it.
    pending.reach?.inherit(this.nodes.links);
    for (const caller of pending.callers) caller.reject(error);
  }

  #awaiting(id: string): Pending {
    return this.#awaited.get(id) ?? this.#board(id, expiryOf(id));
  }

  #join(find: () => Pending, { signal, placed }: Waiting): Promise<Receipt> {
    let release: (() => void) | undefined;
    const receipt = new Promise<Receipt>((resolve, reject) => {
      this.nodes.checkOpen();
      signal?.throwIfAborted();
      const pending = find(), caller: Caller = { resolve: (receipts) => { resolve(receipts[0]); }, reject, placed };
      pending.callers.add(caller);
      if (!signal) return;
      release = onAbort(signal, () => {
        caller.reject(signal.reason as TidewaterError);
        if (pending.callers.delete(caller) && pending.callers.size === 0) this.#forget(pending);
      });
    });
    return release ? receipt.finally(release) : receipt;
  }

  /** Puts a transaction, or else an awaited ID, in the next frame. */
  #board(id: string, expiry: number, transaction?: Transaction): Pending {
    const awaiting = !transaction;
    let flight = this.#boarding;
    if (flight?.awaiting !== awaiting || flight.pending.size === MAX_FRAME_ITEMS || flight.bytes + (transaction?.bytes.length ?? 0) > MAX_FRAME_BYTES) {
      if (flight) this.#depart(flight);
      const next = (flight = this.#boarding = new Flight());
      next.awaiting = next.rewatched = awaiting;
      const depart = () => { this.#depart(next); };
      if (performance.now() - this.#lastFrameAt < FRAME_GAP_MS) setTimeout(depart, FRAME_GAP_MS);
      else queueMicrotask(depart);
    }
    const life = expiry - this.nodes.now(), waitMs = Math.min(Math.max(life, 0), this.nodes.genesis.maxExpiryMs) + this.limits.patienceMs;
    // A transaction that is sent again after refusals keeps what is known of its earlier copies.
    const reach = transaction && (this.#awaited.get(id)?.reach ?? new Reach()), deadline = performance.now() + waitMs;
    const pending = { id, expiry, transaction, reach, callers: new Set<Caller>(), flight, deadline, serial: ++this.#serials, question: life < 0 };
    flight.add(pending);
    this.#swaps?.join(pending);
    (awaiting ? this.#awaited : this.#pending).set(id, pending);
    if (transaction) this.reserve(1, transaction.bytes.length);
    return pending;
  }

  #depart(flight: Flight): void {
    if (this.#boarding !== flight) return;
    this.#boarding = undefined;
    this.nodes.attend();
    if (!flight.awaiting) this.#holdBack(flight);
    if (flight.pending.size === 0) return;
    this.#launch(flight);
    this.#lastFrameAt = performance.now();
  }

  #launch(flight: Flight): void {
    this.nodes.pace.note();
    this.#timer ??= setInterval(() => { this.#sweep(); }, SWEEP_MS);
    this.outbox.add(flight);
    this.outbox.flush();
  }

  /** Ends the transactions of a new flight that an overload leaves no room for. */
  #holdBack(flight: Flight): void {
    const held = this.restraint.holdBack(flight, this.open - flight.pending.size);
    if (held.length === 0) return;
    for (const pending of held) this.#forget(pending);
    // Reject in a later turn of the event loop. Otherwise a caller that retries at once would starve the loop, and
    // never hear that the overload is over.
    setTimeout(() => {
      const error = heldBack(this.nodes.limit);
      for (const { callers } of held) for (const caller of callers) caller.reject(error);
    });
  }

  #sweep(): void {
    if (this.outbox.flights.size + this.sequels.size === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
      return;
    }
    this.nodes.attend();
    new Sweep(this.nodes, this, this.limits.patienceMs).run();
    this.outbox.askGathered();
  }

  #wants(id: string): boolean {
    return this.#pending.has(id) || this.#awaited.has(id);
  }

  async #receipts(link: Link, proven: Proven): Promise<void> {
    // The ref of a call is its bundle's ID.
    const wanted = (id: string, ref: string) => this.#pending.has(ref) || this.#wants(id);
    const receipts = await this.nodes.seats.verified(link, () => openReceipts(this.nodes.genesis, proven, wanted));
    if (receipts.length > 0) await this.nodes.seats.anchor(link, proven.certificate);
    this.outbox.answered(link, receipts.length);
    if (Number(receipts[0]?.entry.time ?? 0) / STAMPS_PER_MS > this.nodes.now() + BREAK_MS) this.nodes.refresh(); // The client's clock is behind.
    const lead = this.#leadMs();
    for (const [index, receipt] of receipts.entries()) {
      const { id, position } = receipt.entry, awaited = this.#awaited.get(id), pending = this.#pending.get(id);
      if (awaited) this.#resolve(awaited, [receipt]);
      // A node may prove only the first few calls of a bundle.
      const more = (pending?.flight.bundle?.parcel.count ?? 1) - 1;
      if (pending && receipts[index + more]?.entry.position === position + more) this.#deliver(link, pending, [receipt, ...receipts.slice(index + 1, index + 1 + more)], lead);
    }
  }

  /**
   * What turns this machine's stopwatch into the nodes' time. It ignores a relay's clock that is ahead. Otherwise the relay
   * could make every receipt look like a repeat, which is never marked `outOfOrder`.
   */
  #leadMs(): number {
    return this.nodes.now() - Math.max(this.nodes.skewMs(), 0) - performance.now();
  }

  #deliver(link: Link, pending: Pending, receipts: [Receipt, ...Receipt[]], leadMs: number): void {
    const { flight } = pending, { firstAsked, watchers } = flight, repeat = repeats(pending, receipts[0].entry, leadMs);
    // A node that was asked later answered first, so prefer it to the nodes that were asked first.
    if (!firstAsked.includes(link) && watchers.has(link)) for (const slow of firstAsked) slow.avoid();
    if (!repeat) this.restraint.receipt(flight, link, receipts.length);
    this.#resolveMarked(pending, receipts, repeat);
  }

  #resolveMarked(pending: Pending, receipts: [Receipt, ...Receipt[]], repeat: boolean): void {
    const { id, reach, question, callers } = pending;
    if (!repeat && this.#swaps?.place(pending, receipts[0].entry.position) === false) markAll(receipts, "outOfOrder");
    this.#forget(pending);
    const deliver = (tooFew: boolean) => {
      if (tooFew) markAll(receipts, "reachedTooFew");
      for (const caller of callers) caller.resolve(receipts);
    };
    for (const caller of callers) caller.placed?.();
    const until = repeat ? Infinity : Math.max(lastCallAt(receipts[0].entry, this.#leadMs()), pending.flight.madeAt);
    // No operator admits what has expired, so such a copy says nothing of the one that was ordered.
    if (reach && !(repeat && question)) this.#marks.add(id, reach, repeat, deliver, until);
    else deliver(false);
  }

  #resolve(pending: Pending, receipts: [Receipt, ...Receipt[]]): void {
    this.#forget(pending);
    for (const caller of pending.callers) caller.resolve(receipts);
  }

  /** For a format 1 transaction, a statement stands for the refusal that it replaces. */
  async #never(link: Link, statement: NeverStatement): Promise<void> {
    const { genesis, seats } = this.nodes;
    this.outbox.answered(link, statement.ids.length);
    const seekers = () => statement.ids.flatMap((id) => [this.#awaited.get(id), this.#pending.get(id)]).filter((pending) => pending !== undefined).filter(({ transaction }) => !transaction);
    for (const id of statement.ids) if (this.#pending.get(id)?.transaction) this.#refused(link, id, "expired");
    if (seekers().length === 0) return;
    await seats.verified(link, () => verifyStatement(genesis, statement));
    for (const pending of new Set(seekers())) {
      const { flight } = pending, proof = (flight.quest ??= new Quest()).add(genesis, pending.id, statement);
      flight.rest = 0;
      if (this.nodes.now() < pending.expiry) this.nodes.refresh(); // The client's clock is behind.
      if (proof) this.fail(pending, new NeverError(proof, flight.bundle?.parcel.refusal));
    }
  }

  #noteMiss(link: Link, id: string): void {
    for (const reach of [this.#pending.get(id)?.reach ?? this.#awaited.get(id)?.reach, ...this.#marks.reachesOf(id)]) reach?.refused(link);
  }

  #refused(link: Link, id: string, code: ErrorCode): void {
    const pending = this.#pending.get(id), awaited = this.#awaited.get(id);
    // That refuses only to watch, and other nodes are asked in time.
    if (code === "limit") return;
    if (!cannotKnow(code)) this.#noteMiss(link, id);
    else if (awaited) (awaited.refusals ??= new Map()).set(link, (awaited.unsure = code));
    if (!pending?.flight.attempts) return;
    const { flight } = pending, { bundle } = flight;
    if (code.startsWith("expir")) link.refresh(); // for its clock
    if (code === "expired" && !bundle && !flight.looked.has(link)) {
      if (!flight.asking.has(link)) this.outbox.rewind(flight, link);
      flight.asking.add(link);
      return;
    }
    (pending.refusals ??= new Map()).set(link, code);
    [flight.refused, flight.rest] = [true, 0];
    if (code !== "expired" && (cannotKnow(code) || pending.question)) pending.unsure = code;
    else if (code !== "expired" && flight.wrote.has(link)) (pending.refusers ??= new Set()).add(link);
    if (sheds(code)) link.limit = code;
    if (code === "busy") link.shedAt = performance.now();
    if (code === "behind") {
      // It will take transactions again soon, and is then sent this one again.
      link.rest();
      this.outbox.rewind(flight, link);
    }
    if (bundle) this.#heed(link, pending, bundle, code);
    else this.judge(pending, [], false);
  }

  /** The refusal of a bundle is only advice. */
  #heed(link: Link, pending: Pending, { chain, parcel }: SignedBundle, code: ErrorCode): void {
    const { flight, refusals } = pending;
    // A node does not watch a copy that it refused, so ask again. Do that once for each copy, or a node could make work
    // at will.
    if (flight.looked.delete(link) && (link.advising || !this.outbox.ask(flight, link, flight.bundle !== undefined))) flight.watchers.delete(link);
    const vouched = [...refusals?.values() ?? []].filter((other) => other === code).length > this.nodes.faulty;
    if (vouched && !isFinal(code) && !cannotKnow(code)) chain.refused(parcel, code);
    if (widelyRefused(this.nodes, pending)) chain.noteHole(parcel);
  }

  #forget(pending: Pending): void {
    this.#retire(pending);
    this.#swaps?.leave(pending);
    pending.reach?.end();
  }

  /** Takes it out of its flight, which a sequel may outlast. */
  #retire(pending: Pending): void {
    const { id, flight, transaction } = pending;
    if (!flight.pending.delete(pending)) return;
    (flight.awaiting ? this.#awaited : this.#pending).delete(id);
    if (transaction) this.reserve(-1, -transaction.bytes.length);
    if (flight.pending.size === 0 && !this.sequels.delete(flight)) this.outbox.remove(flight);
  }
}

/** An earlier call sent the same transaction, and got it this entry. */
function repeats({ flight }: Pending, entry: Entry, leadMs: number): boolean {
  return flight.madeAt > lastCallAt(entry, leadMs);
}

/** The last time by the stopwatch at which a call may have been made, and have had a part in an entry. */
function lastCallAt(entry: Entry, leadMs: number): number {
  return Number(entry.time) / STAMPS_PER_MS - leadMs + REPEAT_SLACK_MS;
}
