import { Address } from "./address.js";
import { BREAK_MS, Clock, Reading } from "./clock.js";
import { Doors } from "./doors.js";
import { type ErrorCode, messageOf, TidewaterError } from "./errors.js";
import { type ClientFrame, type Head, type NodeFrame, watchFrame } from "./frames.js";
import type { Genesis } from "./genesis.js";
import type { Copy } from "./reach.js";
import { Passes } from "./passes.js";
import { Seats } from "./seats.js";
import type { Connection } from "./connection.js";
import { REDIAL_MS, SIDE_REST_MS } from "./urgent.js";
import { onAbort, sleep } from "./wait.js";

/** The pause between two dials doubles up to the idle one. A client with work to do cuts it to the busy one. */
const FIRST_REDIAL_MS = 20, BUSY_REDIAL_MS = 400, IDLE_REDIAL_MS = 10_000;
/** A node that sends Heads does so this often, and is late after a little more. */
const HEARTBEAT_MS = 250, LATE_MS = 100;
/** A probe goes with a write after so many with no word from the node, or so long, in which a laptop may have slept. */
const PROBE_FRAMES = 16, PROBE_AFTER_MS = 30_000;
/** A client is busy if it sends more often than every so long. No gap counts as more than the idle one. */
const BUSY_GAP_MS = 125, IDLE_GAP_MS = 1000;
/** How long a probe's answer may take if a busy client has another door, and if not. A handshake costs a door as much as dozens of calls. */
const MOVE_MS = 300, DEAD_MS = 3000;
/** A node cannot delay receipts by seeming further away than this. */
const MAX_TRIP_MS = 1000;
/** Advice lapses, or one that was lifted unheard would keep a client waiting as in an overload. */
export const ADVICE_LIFE_MS = 3000;
const FIRST_PENALTY_MS = 5000, LAST_PENALTY_MS = 300_000;
/** How long a refusal as `behind` stands, which is the time between two Heads. */
const REST_MS = 250;
/** Time for every node that is up to be dialled again and answer. */
const REGROUP_MS = 1500;
export const STAMPS_PER_MS = 10_000;

/** Tells a maker from one of a crowd. Whatever one of those does about a late call, tens of thousands do at once. */
export class Pace {
  #gapMs = IDLE_GAP_MS;
  #sentAt = -Infinity;

  note(): void {
    const now = performance.now();
    this.#gapMs += (Math.min(now - this.#sentAt, IDLE_GAP_MS) - this.#gapMs) / 4;
    this.#sentAt = now;
  }

  get busy(): boolean {
    return this.#gapMs < BUSY_GAP_MS;
  }
}

/** What the client knows of one node. */
export class Link {
  /** Set from the node's first Head until the connection ends. */
  connection: Connection | undefined;
  head: Head | undefined;
  /** When a Head last came, and when a Head or advice did. */
  headAt = 0;
  heardAt = 0;
  /** It is finite while the node sheds load. */
  advice = Infinity;
  /** The weight a second that this connection may send, or zero for no limit. */
  allowance = 0;
  readonly clock = new Reading(() => { this.refresh(); });
  /** When its Heads last began to say that it is ready. */
  readyAt = 0;
  /** When it last said `busy`. */
  shedAt = -Infinity;
  /** The code of its last refusal that shed. */
  limit: ErrorCode | undefined;
  avoidedUntil = 0;
  /** Why the last connection ended. */
  problem: string | undefined;
  #penaltyMs = FIRST_PENALTY_MS;
  #restUntil = 0;
  /** When the last dial failed, or the last connection if there is no other door. */
  #lostAt = Infinity;
  /** A connection has just ended, and another door is yet to be tried. */
  #moving = false;
  /** The connections in a row that ended soon, with a probe unanswered. */
  #misses = 0;
  #downAt = performance.now();
  #dialledAsideAt = -Infinity;
  /** What `dialAside` has opened: in place of the link's dial, or beside its silent connection. */
  #aside: Connection | undefined;
  #side: Connection | undefined;
  /** A side connection only watches the cancels that were made by one time, until another. */
  resting = { madeBy: -Infinity, until: -Infinity };
  /** Ends the dial, connection or pause that the link has. */
  interrupt: (() => void) | undefined;
  #pause: { since: number; over: AbortController } | undefined;

  constructor(readonly doors: Doors, private readonly pace = new Pace(), private readonly passes?: Passes) {}

  /** It has lately said that it sheds load. */
  get advising(): boolean {
    return this.advice < Infinity && performance.now() - this.heardAt < ADVICE_LIFE_MS;
  }

  /** It has lately said that it is overloaded, which would explain a delay. */
  get strained(): boolean {
    return this.advising || performance.now() - this.shedAt < ADVICE_LIFE_MS;
  }

  /** How long the answer to a probe may take. It waits behind large frames on a thin line, so each miss doubles that. */
  get patienceMs(): number {
    const quick = this.pace.busy && this.doors.several, limitMs = quick === this.strained ? DEAD_MS : quick ? MOVE_MS : 3 * DEAD_MS;
    return (limitMs + this.doors.connectMs) * 2 ** Math.min(this.#misses, 6);
  }

  /** It is connected, or its last failure is too old to refuse a call on. An idle client dials seldom. */
  get reachable(): boolean {
    return (this.connection ?? this.#side) !== undefined || performance.now() - this.#lostAt > 2 * BUSY_REDIAL_MS;
  }

  /** It answers when it should. */
  get speaking(): boolean {
    return this.connection !== undefined && this.connection.overdueMs <= LATE_MS + this.doors.connectMs;
  }

  /** Asks the node to count the frame of that number. Unlike `refresh`, it sets the connection no deadline. */
  askForTally(number: number): void {
    const { connection } = this;
    if (!connection?.tally.offered || connection.tally.probed >= number) return;
    connection.tally.probed = connection.tally.written;
    connection.send(watchFrame([]));
  }

  /** How long a receipt waits for that Tally. */
  get confirmMs(): number {
    return MOVE_MS + Math.min(this.doors.connectMs, MAX_TRIP_MS);
  }

  /** Its last Head is too old to act on. A quiet stream gets none unless it awaits a receipt. */
  get stale(): boolean {
    return performance.now() - this.heardAt > HEARTBEAT_MS + LATE_MS || (this.connection?.silenceMs ?? 0) > PROBE_AFTER_MS;
  }

  /** The advice that is in force, or infinity. */
  get advised(): number {
    return this.speaking && this.advising ? this.advice : Infinity;
  }

  hear(head: Head): void {
    this.headAt = this.heardAt = performance.now();
    if (!this.head?.ready) this.readyAt = this.heardAt;
    this.head = head;
    this.clock.hear(Number(head.clock) / STAMPS_PER_MS, head.ready);
  }

  /** Has a Head come soon, or a connection be tried soon. */
  refresh(): void {
    if (!this.connection) this.hurry(BUSY_REDIAL_MS * 2 ** Math.min(this.#misses, 3));
    else if (this.stale) this.connection.probe(this.patienceMs);
  }

  /**
   * Seeks another way to a node that keeps a cancel waiting, beside a dial or connection that may be only slow. If the link is
   * down it takes the new connection, and otherwise that goes to `serve`. The twin of client/sender/cancel.go.
   */
  dialAside(signal: AbortSignal, serve: (side: Connection) => void): void {
    const now = performance.now();
    this.refresh();
    if (!this.#unheard || now - Math.max(this.#dialledAsideAt, this.#downAt) < REDIAL_MS) return;
    this.#dialledAsideAt = now;
    this.doors.connect(signal).then((opened) => {
      if (this.#aside || !this.#unheard) opened.close();
      else if (this.connection) serve(this.#openSide(this.connection, opened));
      else {
        this.#aside = opened;
        this.interrupt?.();
      }
    }, () => undefined);
  }

  #openSide(silent: Connection, opened: Connection): Connection {
    const now = performance.now();
    if (this.#side && now >= this.resting.until) [this.resting, silent.shared] = [{ madeBy: now, until: now - this.#side.overdueMs + SIDE_REST_MS }, true];
    return (this.#side = opened);
  }

  /** Reports whether cancels still need a side connection. */
  needs(side: Connection): boolean {
    return side === this.#side && this.connection?.overdueMs !== 0;
  }

  endSide(side: Connection): void {
    if (side === this.#side) this.#side = undefined;
    side.close();
  }

  takeAside(): Connection | undefined {
    const aside = this.#aside;
    this.#aside = undefined;
    return aside;
  }

  /** No connection to the node has answered in time. */
  get #unheard(): boolean {
    return !this.connection || Math.min(this.connection.overdueMs, this.#side?.overdueMs ?? Infinity) >= REDIAL_MS;
  }

  /** Ends a pause between two dials, if it has lasted so long. */
  hurry(afterMs: number): void {
    if (this.#pause && performance.now() - this.#pause.since >= afterMs) this.#pause.over.abort();
  }

  async pause(ms: number, signal: AbortSignal): Promise<void> {
    const over = new AbortController(), release = onAbort(signal, () => { over.abort(); });
    this.#pause = { since: performance.now(), over };
    this.#downAt = this.#pause.since;
    [this.#lostAt, this.#moving] = [this.#moving ? -Infinity : this.#pause.since, false];
    await sleep(ms, over.signal);
    this.#pause = undefined;
    release();
  }

  /** Writes a frame, and a probe with it if the node has long said nothing. */
  send(frame: ClientFrame): void {
    const { connection } = this;
    if (!connection) return;
    connection.send(frame);
    if (connection.unanswered >= PROBE_FRAMES || connection.silenceMs > PROBE_AFTER_MS) this.refresh();
  }

  /** Writes a frame of calls, and returns its place on the connection. */
  submit(frame: ClientFrame, confirm: boolean): Copy | undefined {
    const tally = this.connection?.tally;
    if (!tally) return undefined;
    const number = ++tally.written;
    if (this.passes?.version) for (const show of this.connection?.shown.due(this.passes) ?? []) this.send(show);
    this.send(frame);
    // A busy client gets Tallies unasked. A node that may well refuse is asked only once there is a receipt.
    if (confirm && !this.pace.busy && !this.strained) this.askForTally(number);
    return { link: this, tally, number };
  }

  /** Notes the end of a connection. */
  lose(connection: Connection, livedMs: number): void {
    this.#misses = connection.overdueMs >= this.patienceMs && livedMs < 4 * this.patienceMs ? this.#misses + 1 : 0;
    this.#moving = this.doors.several;
    this.doors.fail(connection.route);
    this.avoid();
  }

  /** By its own word, the network had gone `ms` past a frame that was sent `ageMs` ago. */
  passed(ageMs: number, ms: number): boolean {
    return this.head !== undefined && Number(this.head.time) / STAMPS_PER_MS - this.clock.leadMs > performance.now() - ageMs + this.doors.connectMs + ms;
  }

  /** It says that it takes no transactions. */
  get behind(): boolean {
    return this.head !== undefined && (!this.head.ready || performance.now() < this.#restUntil);
  }

  /** Notes a refusal as `behind`, which is newer than the last Head. */
  rest(): void {
    this.#restUntil = performance.now() + REST_MS;
  }

  /** It is behind by a word that is new enough to give a transaction up on. */
  get refusing(): boolean {
    return this.behind && (!this.stale || performance.now() < this.#restUntil);
  }

  /** Puts the node last among those asked for proofs, for longer each time. It still gets every transaction. */
  avoid(): void {
    const now = performance.now();
    if (now < this.avoidedUntil) return;
    if (now > this.avoidedUntil + LAST_PENALTY_MS) this.#penaltyMs = FIRST_PENALTY_MS;
    this.avoidedUntil = now + this.#penaltyMs;
    this.#penaltyMs = Math.min(2 * this.#penaltyMs, LAST_PENALTY_MS);
  }
}

export interface Listener {
  /** A rejection ends the connection, and counts against the node. */
  frame(link: Link, frame: NodeFrame): Promise<void>;
  lost(link: Link): void;
}

/** A connection to each node, kept up until `closing` aborts, and the choice of whom to ask. */
export class Nodes {
  readonly links: readonly Link[];
  /** The nodes are relays, which forward, and not the operators themselves. */
  readonly relayed: boolean;
  /** How many of them may lie. Nothing is known of relays, so each one's word counts. */
  readonly faulty: number;
  /** The weight a second that the client may send, or zero for no limit. */
  allowance = 0;
  readonly seats: Seats;
  readonly passes: Passes;
  readonly pace = new Pace();
  readonly clock: Clock = new Clock(this);
  readonly #closing = new AbortController();

  constructor(readonly genesis: Genesis, relays: readonly string[] = []) {
    this.relayed = relays.length > 0;
    this.faulty = this.relayed ? 0 : genesis.faulty;
    const homes = this.relayed
      ? relays.map((url, index) => new Address(url, `relays[${index}]`))
      : genesis.latest.operators.map(({ clientUrl }) => Address.ofOperator(clientUrl));
    this.seats = new Seats(this);
    this.passes = new Passes(genesis);
    this.links = homes.map((home) => new Link(new Doors(genesis, home, this.relayed), this.pace, this.passes));
  }

  start(listener: Listener): void {
    for (const link of this.links) void this.#keep(link, listener);
  }

  close(): void {
    this.#closing.abort(new TidewaterError("closed", "the client was closed"));
  }

  get closed(): boolean {
    return this.#closing.signal.aborted;
  }

  /** Settles as `work` does, or with nothing after so long or once the client closes. */
  async atMost<T>(ms: number, work: Promise<T>): Promise<T | undefined> {
    const { signal, release } = this.scope();
    return Promise.race([work, sleep(ms, signal).then(() => undefined)]).finally(release);
  }

  /** Rejects with the reason if the client is closed. */
  checkOpen(): void {
    this.#closing.signal.throwIfAborted();
  }

  /** Returns a signal that aborts when the client closes, when `signal` does, or on release. */
  scope(signal?: AbortSignal): { signal: AbortSignal; release: () => void } {
    const own = new AbortController(), closing = this.#closing.signal;
    const abort = () => { own.abort(closing.aborted ? closing.reason : signal?.reason); };
    const releases = [onAbort(closing, abort), onAbort(signal, abort)];
    return {
      signal: own.signal,
      release: () => {
        for (const release of releases) release();
        abort();
      },
    };
  }

  /** All the nodes, with the best to ask first. */
  ranked(): Link[] {
    const now = performance.now();
    const rank = (link: Link) => (!link.head ? 3 : !link.head.ready ? 2 : link.avoidedUntil > now || !link.speaking ? 1 : 0);
    return this.links.toSorted((a, b) => rank(a) - rank(b) || a.doors.connectMs - b.doors.connectMs);
  }

  refresh(): void {
    for (const link of this.links) link.refresh();
  }

  /** A cancel is held up. */
  dialAside(serve: (link: Link, side: Connection) => void): void {
    for (const link of this.links) link.dialAside(this.#closing.signal, (side) => { serve(link, side); });
  }

  /** Renews whatever old word of a node's stands in a transaction's way. */
  attend(): void {
    this.seats.seekHandovers();
    for (const link of this.links) if (!link.connection || (!link.head?.ready && !link.strained)) link.refresh();
  }

  /** More nodes than can lie have lately said that they shed load. They advise for as long as they do. */
  shedding(): boolean {
    return this.links.filter(({ advising }) => advising).length > this.faulty;
  }

  /** The nodes that can take a frame now, with the best first. */
  writable(): Link[] {
    return this.ranked().filter(({ connection }) => connection?.writable);
  }

  /**
   * Operators are coming back after an outage, and more than f are still missing. Those would learn of
   * transactions only from their peers, so no position would be fair.
   */
  regrouping(): boolean {
    const ready = this.links.filter(({ head }) => head?.ready), settled = performance.now() - REGROUP_MS;
    return !this.relayed && ready.length < this.links.length - this.faulty && ready.filter(({ readyAt }) => readyAt < settled).length <= this.faulty;
  }

  /** A size of the feed that an honest operator has reached, or the largest that a relay claims. */
  size(): number {
    return this.links.map(({ head }) => head?.size ?? 0).sort((a, b) => b - a)[this.faulty] ?? 0;
  }

  /** Such a final time, in Unix milliseconds. No relay can put it in the future. */
  time(): number {
    const leadMs = this.clock.keeperLeadMs() ?? Infinity;
    return this.links.map(({ head, headAt }) => Math.min(Number(head?.time ?? 0) / STAMPS_PER_MS, headAt + leadMs)).sort((a, b) => b - a)[this.faulty] ?? 0;
  }

  /**
   * Operators must be f+1 to lower the allowance, so that liars cannot hold the client back. Relays come with no such bound,
   * and only the one in use gives an allowance. It counts while all shed load, but for no less than they would give a newcomer.
   */
  #reviewAllowance(): void {
    const connected = this.links.filter(({ connection }) => connection), rates = connected.map(({ allowance }) => allowance || Infinity).sort((a, b) => a - b || 0);
    let rate = rates.at(this.relayed ? -1 : this.faulty) ?? Infinity;
    if (this.relayed && rate === Infinity && connected.some(({ allowance }) => allowance > 0)) {
      rate = Math.max(...connected.map(({ allowance, advised }) => allowance || advised));
      this.refresh(); // The others do not speak unasked.
    }
    this.allowance = rate < Infinity ? rate : 0;
  }

  /** The reason that most of the nodes which give an allowance have for it. */
  get limit(): ErrorCode | undefined {
    const codes = this.links.filter(({ allowance }) => allowance > 0).map(({ limit }) => limit).sort();
    return codes[codes.length >> 1];
  }

  /** Unix milliseconds by the operators' clocks. */
  now(): number {
    return this.clock.now();
  }

  /** The end of a sentence that says why more than f nodes are not connected, or nothing. */
  outage(): string {
    const down = this.links.filter(({ connection }) => !connection), [first] = down;
    return first && down.length > this.faulty ? ` (${down.length} of ${this.links.length} nodes are not connected; ${first.doors.home.url}: ${first.problem ?? "no answer"})` : "";
  }

  /** The median round trip, at most. Connecting takes two or more. */
  roundTripMs(): number {
    const times = this.links.filter(({ connection }) => connection).map(({ doors }) => doors.connectMs).sort((a, b) => a - b);
    return (times[times.length >> 1] ?? 0) / 2;
  }

  /** By how much `now` is ahead of what the nodes say. */
  skewMs(): number {
    return this.clock.skewMs() ?? 0;
  }

  #forget(link: Link, listener: Listener): void {
    link.clock.endDoubt();
    link.connection = link.head = undefined;
    [link.advice, link.allowance] = [Infinity, 0];
    this.#reviewAllowance();
    listener.lost(link);
  }

  async #keep(link: Link, listener: Listener): Promise<void> {
    for (let pause = FIRST_REDIAL_MS; !this.closed; pause = Math.min(2 * pause, IDLE_REDIAL_MS)) {
      const { signal, release } = this.scope();
      link.interrupt = release;
      try {
        const connection = link.takeAside() ?? await link.doors.connect(signal);
        const began = performance.now();
        if (this.links.every((other) => !other.connection)) for (const other of this.links) other.hurry(0);
        await this.#serve(link, connection, listener, signal).finally(() => {
          if (performance.now() - began > DEAD_MS) pause = FIRST_REDIAL_MS;
        });
      } catch (error) {
        link.problem = messageOf(error);
      }
      this.#forget(link, listener);
      if (link.doors.former.length > 0) this.seats.seekHandovers();
      await link.pause(pause * (0.5 + Math.random() / 2), signal).finally(release);
    }
    link.takeAside()?.close();
  }

  /** Reads a connection, and then each that takes its place at the client's own door, until one fails. */
  async #serve(link: Link, first: Connection, listener: Listener, round: AbortSignal): Promise<never> {
    // All but f nodes must still get new calls at once, while this one gets the open calls again.
    const canSpare = () => this.links.filter((other) => !other.connection).length < this.faulty;
    for (let next = first; ;) {
      const connection = next, began = performance.now(), { signal, release } = this.scope(round);
      onAbort(signal, () => { connection.close(); });
      const returning = link.doors.comeBack(connection, canSpare, signal).finally(release);
      const cause = await this.#read(link, connection, listener).catch((error: unknown) => error).finally(release);
      const successor = await returning;
      if (!successor) {
        link.lose(connection, performance.now() - began);
        throw cause;
      }
      if (link.doors.current !== successor.route.door) successor.close("its seat has moved");
      next = successor;
      this.#forget(link, listener);
    }
  }

  async #read(link: Link, connection: Connection, listener: Listener): Promise<never> {
    for (let last: NodeFrame | undefined; ;) {
      const frame: NodeFrame = (last = await connection.next().catch((error: unknown) => {
        // A node says why before it closes.
        throw last?.kind === "error" ? new TidewaterError(last.code, last.message, { hearsay: true }) : error;
      }));
      if (frame.kind === "head") {
        // The first Head may have waited out a pause.
        if (link.connection !== connection && connection.ageMs > BREAK_MS) connection.probe(link.patienceMs);
        link.connection = connection;
        link.hear(frame);
        if (this.allowance > 0) this.#reviewAllowance();
        this.clock.measure();
      } else if (frame.kind === "moved") {
        await this.seats.moved(link, frame.epoch);
      } else if (frame.kind === "doors") {
        link.doors.relist(frame.urls);
      } else if (frame.kind === "allowance") {
        link.allowance = frame.rate;
        this.#reviewAllowance();
      } else if (frame.kind === "advice") {
        [link.advice, link.heardAt] = [frame.rate || Infinity, performance.now()];
        this.#reviewAllowance();
      } else {
        if (frame.kind === "tally") connection.tally.counted = Math.min(frame.submits, connection.tally.written);
        await listener.frame(link, frame);
      }
    }
  }
}
