// Decides which frame goes on which connection. One rule keeps the caller's order: a connection is sent a frame
// only after every earlier one that is still pending. So a connection that is new or slow starts from the oldest.
import type { ErrorCode } from "./errors.js";
import { type ClientFrame, submitFrame, watchFrame } from "./frames.js";
import type { Link, Nodes } from "./nodes.js";
import type { Receipt } from "./proof.js";
import type { Transaction } from "./transaction.js";

/** How many operators are asked for the receipts at first. */
export const WATCHERS = 2;
/** How often `flush` is called while anything is pending. */
export const SWEEP_MS = 50;
/** A backlog goes at twice the speed at which it was made, but at least so many bytes in a sweep. */
const REPLAY_MS = 2 * SWEEP_MS, LEAST_REPLAY_BYTES = 8 << 10;

export interface Caller {
  resolve(receipt: Receipt): void;
  reject(reason: unknown): void;
}

export interface Pending {
  readonly transaction: Transaction;
  readonly callers: Set<Caller>;
  readonly flight: Flight;
  readonly deadline: number;
  /** What each node said of the last copy that it was sent. */
  refusals?: Map<Link, ErrorCode>;
  /** The nodes that did not refuse an earlier copy. With more than f, it may be ordered whatever later copies are told. */
  takers?: Set<Link>;
}

/** The transactions of one frame, and its latest attempt. */
export class Flight {
  readonly pending = new Set<Pending>();
  readonly madeAt = performance.now();
  bytes = 0;
  attempts = 0;
  /** Some node has refused some of it. */
  refused = false;
  attemptAt = this.madeAt;
  /** This attempt has had every node probed. */
  late = false;
  /** The nodes that were sent it in this attempt, on a connection that still stands. */
  readonly carriers = new Set<Link>();
  /** The nodes that were asked for the receipts with the frame, and all that owe them now. */
  firstAsked: Link[] = [];
  watchers = new Set<Link>();
}

export class Outbox {
  /** In the order of the calls. */
  readonly flights = new Set<Flight>();
  /** The flights that each node does not carry, in that order. One that is missing is worked out again. */
  readonly #backlogs = new Map<Link, Set<Flight>>();
  /** The nodes that have had their share of a backlog until the next sweep. */
  readonly #paced = new Set<Link>();
  /** All goes through one relay at a time, since two would race each other. */
  #relay: Link | undefined;

  constructor(private readonly nodes: Nodes) {}

  add(flight: Flight): void {
    this.flights.add(flight);
    for (const backlog of this.#backlogs.values()) backlog.add(flight);
  }

  remove(flight: Flight): void {
    this.flights.delete(flight);
    if (this.flights.size === 0) this.#paced.clear();
    for (const backlog of this.#backlogs.values()) backlog.delete(flight);
  }

  /** Makes a node due to get a flight again, ahead of all later ones that it has yet to get. */
  rewind(flight: Flight, link: Link): void {
    if (flight.carriers.delete(link)) this.#backlogs.delete(link);
  }

  lost(link: Link): void {
    for (const flight of this.flights) {
      this.#recall(flight, link);
      flight.watchers.delete(link);
    }
  }

  /** Starts a new attempt, through the next relay if there are any, for the flights made before a time. */
  retry(madeBefore: number): void {
    const open = this.#open();
    if (open.length === 0) return;
    for (const flight of this.flights) {
      if (flight.madeAt > madeBefore) break;
      for (const link of flight.carriers) this.#recall(flight, link);
      this.#attempt(flight, open);
    }
    if (!this.#relay) return;
    const { links } = this.nodes, at = links.indexOf(this.#relay) + 1;
    this.#relay = [...links.slice(at), ...links.slice(0, at)].find((link) => open.includes(link));
  }

  /** Moves to a relay that has not had a flight, if the present one has refused all of it. */
  reroute(flight: Flight): void {
    const relay = this.#relay;
    if (!relay) return;
    for (const { refusals } of flight.pending) if (!refusals?.has(relay)) return;
    this.#relay = this.#open().find((link) => !flight.carriers.has(link)) ?? relay;
  }

  /** Sends each node as much of its backlog as its connection takes, and the pace allows. */
  flush(sweeping = false): void {
    if (sweeping) this.#paced.clear();
    const open = this.#open(), { relayed } = this.nodes;
    if (relayed) this.#relay = open.find((link) => link === this.#relay) ?? open[0];
    const frames = new Map<Flight, { asking: ClientFrame; plain: ClientFrame }>();
    for (const link of this.#relay ? [this.#relay] : open) {
      const backlog = this.#backlog(link);
      let first: Flight | undefined, bytes = 0;
      for (const flight of backlog) {
        first ??= flight;
        if (bytes >= LEAST_REPLAY_BYTES && flight.madeAt - first.madeAt >= REPLAY_MS) this.#paced.add(link);
        if (!link.stream?.writable || this.#paced.has(link)) break;
        bytes += flight.bytes;
        if (flight.attempts === 0) this.#attempt(flight, open);
        if (relayed) flight.watchers.add(link);
        const frame = frames.get(flight) ?? framesOf(flight, relayed);
        frames.set(flight, frame);
        link.send(flight.watchers.has(link) ? frame.asking : frame.plain);
        backlog.delete(flight);
        flight.carriers.add(link);
        if (flight.refused) for (const { refusals } of flight.pending) refusals?.delete(link);
      }
    }
  }

  /** Asks more of `links` for the receipts, until `count` owe them. */
  watch(flight: Flight, links: Link[], count: number): void {
    const more = links.filter((link) => !flight.watchers.has(link)).slice(0, Math.max(count - flight.watchers.size, 0));
    if (more.length === 0) return;
    const frame = watchFrame(Array.from(flight.pending, ({ transaction }) => transaction.id));
    for (const link of more) {
      flight.watchers.add(link);
      link.send(frame);
    }
  }

  /** The nodes to send to, with the best first. None if they are so few that all could be liars, or more are on their way. */
  #open(): Link[] {
    const open = this.nodes.writable().filter(({ behind }) => !behind);
    return open.length > this.nodes.faulty && !this.nodes.regrouping() ? open : [];
  }

  #backlog(link: Link): Set<Flight> {
    const backlog = this.#backlogs.get(link) ?? new Set([...this.flights].filter(({ carriers }) => !carriers.has(link)));
    this.#backlogs.set(link, backlog);
    return backlog;
  }

  #attempt(flight: Flight, open: Link[]): void {
    // Each attempt asks other operators for the receipts. A relay is always asked.
    const turn = (flight.attempts++ * WATCHERS) % open.length, { relayed } = this.nodes;
    [flight.attemptAt, flight.late] = [performance.now(), false];
    flight.firstAsked = relayed ? [] : [...open.slice(turn), ...open.slice(0, turn)].slice(0, WATCHERS);
    flight.watchers = new Set(flight.firstAsked);
  }

  /** Rewinds a flight that the node may have admitted. */
  #recall(flight: Flight, link: Link): void {
    if (!flight.carriers.has(link)) return;
    this.rewind(flight, link);
    for (const pending of flight.pending) {
      if (!pending.refusals?.has(link) && (pending.takers ??= new Set()).size <= this.nodes.faulty) pending.takers.add(link);
    }
  }
}

/** The two differ in the flags alone, so every operator gets the same run of transactions. */
function framesOf(flight: Flight, forward: boolean): { asking: ClientFrame; plain: ClientFrame } {
  const bodies = Array.from(flight.pending, ({ transaction }) => transaction.bytes);
  return { asking: submitFrame(bodies, { receipts: true, forward }), plain: submitFrame(bodies, { receipts: false, forward }) };
}
