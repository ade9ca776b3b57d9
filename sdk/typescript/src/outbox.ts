// Decides which frame goes on which connection. Each is sent the open flights oldest first, so that a bundle comes
// after the one that it follows.
import { Budget } from "./budget.js";
import type { Flight } from "./flight.js";
import { type ClientFrame, MAX_FRAME_ITEMS, submitBundleFrame, submitFrame, watchFrame } from "./frames.js";
import type { Link, Nodes } from "./nodes.js";
import { isModest, lastPressed, LEAST_REPLAY_BYTES, pauseAfter, REPLAY_MS, SWEEP_MS } from "./replay.js";

/** How many operators are asked for the receipts at first. */
export const WATCHERS = 2;
/**
 * A loaded door stops reading a connection that watches too many IDs, and then no receipt comes at all. So each
 * connection keeps to half of such a door's limit: `WATCH_RATE` IDs a millisecond, and `WATCH_BURST` at once. A receipt
 * or a statement earns one ID back. A frame counts as at least `LEAST_WATCH` IDs, which is what it costs a door.
 */
const WATCH_RATE = 5, WATCH_BURST = 25_000, LEAST_WATCH = 10;

export class Outbox {
  /** In the order of the calls. */
  readonly flights = new Set<Flight>();
  /** For each node, the flights that it has yet to be sent, in order. `#backlog` rebuilds a deleted entry. */
  readonly #backlogs = new Map<Link, Set<Flight>>();
  /** How long each node must wait for more of its backlog. A wait shorter than a sweep is added to the next wait. */
  readonly #pauses = new Map<Link, number>();
  /** What `isModest` said of the flights, since a backlog was last worked out. */
  #modest: boolean | undefined;
  readonly #allowances = new Map<Link, Budget>();
  /** The IDs to ask each node about, at the end of the next sweep. */
  readonly #gathered = new Map<Link, Set<string>>();
  /** The last copy of a hole that each node has been sent in this flush. */
  readonly #unconfirmed = new Map<Link, number>();
  /** All goes through one relay at a time, since two would race each other. */
  #relay: Link | undefined;

  constructor(private readonly nodes: Nodes) {}

  add(flight: Flight): void {
    this.flights.add(flight);
    for (const backlog of this.#backlogs.values()) backlog.add(flight);
  }

  remove(flight: Flight): void {
    this.flights.delete(flight);
    if (this.flights.size === 0) {
      this.#pauses.clear();
      this.#modest = undefined;
    }
    for (const backlog of this.#backlogs.values()) backlog.delete(flight);
  }

  /** Makes a node due to get a flight again, ahead of all later ones that it has yet to get. */
  rewind(flight: Flight, link: Link): void {
    if (flight.carriers.delete(link)) this.#backlogs.delete(link);
  }

  lost(link: Link): void {
    this.#gathered.delete(link);
    for (const flight of this.flights) {
      this.#recall(flight, link);
      if (flight.watchers.delete(link)) flight.rest = 0;
      flight.inquiry?.links.delete(link);
    }
  }

  /** Starts a new attempt for the flights that are due, in order, until `pay` refuses one. If there is another relay, all flights move to it. */
  retry(due: Flight[], pay: (flight: Flight) => boolean): void {
    const open = this.#open(), relay = this.#relay;
    if (open.length === 0) return;
    if (relay) {
      const { links } = this.nodes, at = links.indexOf(relay) + 1;
      this.#relay = [...links.slice(at), ...links.slice(0, at)].find((link) => open.includes(link));
    }
    const moved = this.#relay !== relay;
    for (const flight of moved ? this.flights : due) {
      if (!moved && !pay(flight)) break;
      for (const link of flight.carriers) this.#recall(flight, link);
      this.#attempt(flight, open);
    }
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
    if (sweeping) for (const [link, pause] of this.#pauses) this.#pauses.set(link, Math.max(pause - SWEEP_MS, 0));
    const open = this.#open(), { relayed } = this.nodes, clock = this.nodes.now(), frames = new Map<Flight, Frames>();
    if (relayed) this.#relay = open.find((link) => link === this.#relay) ?? open[0];
    for (const link of this.#relay ? [this.#relay] : open) {
      const backlog = this.#backlog(link), sent: Flight[] = [], pause = this.#pauses.get(link) ?? 0;
      if (pause >= SWEEP_MS) continue;
      let rushed: number | undefined, bytes = 0;
      for (const flight of backlog) {
        const made = flight.madeAt - (sent[0] ?? flight).madeAt, lapsed = flight.lapsesAt < clock;
        if (bytes >= LEAST_REPLAY_BYTES && made >= REPLAY_MS && flight.madeAt > (rushed ??= lastPressed(backlog, flight, clock))) {
          this.#modest ??= isModest([...this.flights]);
          this.#pauses.set(link, pause + pauseAfter(sent, made, this.#modest));
          break;
        }
        if (!link.connection?.writable) break;
        const replayed = link.readyAt > flight.attemptAt && flight.carriers.size <= this.nodes.faulty;
        if (flight.attempts === 0) this.#attempt(flight, open);
        else if (replayed && !relayed) flight.attemptAt = performance.now(); // The last f operators get their time to answer.
        if (relayed) flight.watchers.add(link);
        backlog.delete(flight);
        flight.carriers.add(link);
        // Ask for the receipts of transactions that are not resent, because an earlier copy may have been ordered.
        if (lapsed && flight.watchers.has(link) && !this.ask(flight, link)) flight.watchers.delete(link);
        if (lapsed) continue;
        sent.push(flight);
        bytes += flight.bytes;
        this.#copy(flight, link, frames, flight.watchers.has(link) || flight.asking.has(link) || flight.firstExpiry < clock);
      }
    }
    for (const [link, number] of this.#unconfirmed) link.askForTally(number);
    this.#unconfirmed.clear();
  }

  /**
   * Sends a new cancel to the nodes that `flush` passes over, since they may no longer be behind. It stays in their
   * backlogs. If all that are connected could be liars, it waits like any call.
   */
  rush(flight: Flight): void {
    const { faulty, relayed } = this.nodes, open = this.#open(), writable = this.nodes.writable(), frames = new Map<Flight, Frames>();
    if (relayed ? open.length > 0 : writable.length <= faulty) return;
    for (const link of relayed ? writable.slice(0, 1) : writable.filter((other) => !open.includes(other))) {
      if (flight.attempts === 0) this.#attempt(flight, writable);
      this.#copy(flight, link, frames, relayed || flight.watchers.has(link));
    }
  }

  /**
   * Asks more of `links` for the receipts, until `count` nodes are watching. The first watcher is free, and `pay` must
   * allow the others.
   */
  watch(flight: Flight, links: Link[], count: number, pay: (nodes: number) => boolean): void {
    const more = links.filter((link) => !flight.watchers.has(link)).slice(0, Math.max(count - flight.watchers.size, 0));
    const free = flight.watchers.size === 0 ? 1 : 0;
    const asked = more.length > free && pay(more.length - free) ? more : more.slice(0, free);
    for (const link of asked) if (this.ask(flight, link)) flight.watchers.add(link);
  }

  /**
   * Sends a node a Watch for a flight's open IDs, and reports whether its allowance permitted that. With `gather`, the
   * IDs wait for a shared frame, because a failed chain can have hundreds of bundles a second.
   */
  ask(flight: Flight, link: Link, gather = flight.bundle !== undefined && flight.rewatched): boolean {
    return this.askAbout(Array.from(flight.pending, ({ id }) => id), link, gather);
  }

  askAbout(ids: string[], link: Link, gather: boolean): boolean {
    const allowance = this.#allowances.get(link) ?? new Budget(WATCH_RATE), gathered = this.#gathered.get(link);
    this.#allowances.set(link, allowance);
    if (!allowance.take(performance.now(), Math.max(ids.length, gather && gathered ? 0 : LEAST_WATCH), WATCH_BURST)) return false;
    if (!gather) link.send(watchFrame(ids));
    else if (gathered) for (const id of ids) gathered.add(id);
    else this.#gathered.set(link, new Set(ids));
    return true;
  }

  /** Sends the Watches that have gathered. */
  askGathered(): void {
    for (const [link, [...ids]] of this.#gathered) {
      while (ids.length > 0) link.send(watchFrame(ids.splice(0, MAX_FRAME_ITEMS)));
    }
    this.#gathered.clear();
  }

  /** Notes that a node has given receipts or statements. */
  answered(link: Link, receipts: number): void {
    this.#allowances.get(link)?.repay(receipts);
  }

  /** Asks all of `links` for the receipts, unless an honest node still has the last inquiry. Returns how long ago that was made. */
  inquire(flight: Flight, links: Link[]): number {
    if (flight.inquiry && flight.inquiry.links.size > this.nodes.faulty) return performance.now() - flight.inquiry.at;
    if (links.length <= this.nodes.faulty) return 0;
    flight.inquiry = { at: performance.now(), links: new Set(links.filter((link) => this.ask(flight, link))) };
    return 0;
  }

  #copy(flight: Flight, link: Link, made: Map<Flight, Frames>, asks: boolean): void {
    const frames = made.get(flight) ?? framesOf(flight, this.nodes.relayed);
    if (!frames) return;
    made.set(flight, frames);
    const copy = link.submit(asks ? frames.asking : frames.plain, !this.nodes.relayed);
    if (copy) copy.madeAt = flight.madeAt;
    if (copy && flight.bundle?.chain.isHole(flight.bundle.parcel)) {
      flight.bundle.parcel.awaitedAt = performance.now();
      this.#unconfirmed.set(link, copy.number);
    }
    flight.looked[asks ? "add" : "delete"](link);
    flight.wrote.add(link);
    for (const { reach, refusals, refusers } of flight.pending) {
      if (copy) reach?.add(copy);
      refusals?.delete(link);
      refusers?.delete(link);
    }
  }

  /**
   * Returns the nodes to send to, best first. Returns none if they are so few that all could be liars, or if more are
   * about to connect.
   */
  #open(): Link[] {
    const open = this.nodes.writable().filter(({ behind }) => !behind);
    return open.length > this.nodes.faulty && !this.nodes.regrouping() ? open : [];
  }

  #backlog(link: Link): Set<Flight> {
    if (!this.#backlogs.has(link)) this.#modest = undefined;
    const backlog = this.#backlogs.get(link) ?? new Set([...this.flights].filter(({ carriers }) => !carriers.has(link)));
    this.#backlogs.set(link, backlog);
    return backlog;
  }

  #attempt(flight: Flight, open: Link[]): void {
    // Each attempt asks other operators for the receipts. A relay is always asked.
    const shift = (flight.attempts++ * WATCHERS) % open.length, { relayed } = this.nodes;
    [flight.attemptAt, flight.late] = [performance.now(), false];
    flight.firstAsked = relayed ? [] : [...open.slice(shift), ...open.slice(0, shift)].slice(0, WATCHERS);
    flight.watchers = new Set(flight.firstAsked);
  }

  /** Rewinds a flight that the node may have admitted. */
  #recall(flight: Flight, link: Link): void {
    if (!flight.carriers.has(link)) return;
    for (const pending of flight.pending) if (!pending.refusals?.has(link)) (pending.takers ??= new Set()).add(link);
    this.rewind(flight, link);
  }
}

/** A flight's frame with and without a request for receipts. */
interface Frames {
  asking: ClientFrame;
  plain: ClientFrame;
}

function framesOf({ bundle, pending }: Flight, forward: boolean): Frames | undefined {
  const bodies = [...pending].flatMap(({ transaction }) => transaction?.bytes ?? []);
  if (!bundle && bodies.length === 0) return undefined;
  const frame = (receipts: boolean) => (bundle ? submitBundleFrame(bundle.bytes, { receipts, forward }) : submitFrame(bodies, { receipts, forward }));
  return { asking: frame(true), plain: frame(false) };
}
