// Every clock is kept as its lead over the stopwatch, which nobody can set. The twin of client/sender/clock.go.
import type { Head } from "./frames.js";
import type { Link, Nodes } from "./nodes.js";
import { sleep } from "./wait.js";

/** With a clock that is further off, calls would expire on the way, or could be held back for longer than their owner meant. */
export const MAX_SKEW_MS = 1000;
/** A change of over `JUMP_MS` is a jump. The nodes then have `PATIENCE_MS` to give their time. */
const JUMP_MS = 100, PATIENCE_MS = 1000;
/** The program must run for `DOUBT_MS`, with no break over `BREAK_MS`, before it believes that a node's clock has gone back. */
const DOUBT_MS = 2000, BEAT_MS = 100;
export const BREAK_MS = 500;
/** A node's clock loses at most one part in so many against the stopwatch. */
const SLEW_PARTS = 100;

const wallLeadMs = () => Date.now() - performance.now();

/** What the client knows of one node's clock. */
export class Reading {
  leadMs = 0;
  /** It is from a ready node. One that is not ready may have just woken, with an old clock. */
  #sure = false;
  #heardAt = 0;
  /** While the node's Heads seem old, the program has run from `since` until `awakeAt`. */
  #doubt: { since: number; awakeAt: number } | undefined;
  /** The highest lead since a Head that was surely new, and when the client last sought such a Head. */
  #peakMs = 0;
  #askedAt: number | undefined;
  #timer: ReturnType<typeof setInterval> | undefined;

  constructor(private readonly askAgain: () => void) {}

  /**
   * A Head can be late but never early, so a clock that seems to have gone back is not believed at once. The Head may
   * have waited out a pause of this program, which would then sign calls that have expired.
   */
  hear(clockMs: number, ready: boolean): void {
    const now = performance.now(), leadMs = clockMs - now, slewMs = (now - this.#heardAt) / SLEW_PARTS;
    const fell = this.#sure && ready && leadMs < this.leadMs - MAX_SKEW_MS, doubts = fell && !this.#hasRun();
    if (!this.#sure) [this.leadMs, this.#peakMs, this.#sure] = [leadMs, leadMs, ready];
    else if (ready && !doubts) this.leadMs = fell ? leadMs : Math.max(leadMs, this.leadMs - slewMs);
    if (this.leadMs > this.#peakMs || now - (this.#askedAt ?? -Infinity) < BREAK_MS) this.#peakMs = this.leadMs;
    [this.#heardAt, this.#askedAt] = [now, undefined];
    if (!doubts) this.endDoubt();
    // On a slow line every Head is late, so the client goes on asking until the line is quick again.
    if (doubts || this.#peakMs - this.leadMs > BREAK_MS) this.#timer ??= setInterval(() => { this.#beat(); }, BEAT_MS);
  }

  endDoubt(): void {
    clearInterval(this.#timer);
    this.#doubt = this.#timer = undefined;
  }

  #beat(): void {
    // After a silence no earlier Head is on its way, so a quick answer is new.
    const now = performance.now(), silent = now - this.#heardAt >= DOUBT_MS;
    if (silent) this.#askedAt ??= now;
    if ((this.#doubt && this.#hasRun()) || silent) this.askAgain();
  }

  /** Notes that the program is running. It reports whether it has run for long enough to have read every old Head. */
  #hasRun(): boolean {
    const now = performance.now();
    const doubt = (this.#doubt ??= { since: now, awakeAt: now });
    if (now - doubt.awakeAt > BREAK_MS) doubt.since = now;
    doubt.awakeAt = now;
    return now - doubt.since >= DOUBT_MS;
  }
}

/** The time by which the client signs. */
export class Clock {
  #wallLeadMs = wallLeadMs();
  #leadMs = this.#wallLeadMs;
  /** The lead if the stopwatch was right about the last jump, and if the wall clock was. */
  #byStopwatch = this.#leadMs;
  #byWall = this.#leadMs;
  /** The Heads from before the last jump. */
  #old = new Set<Head | undefined>();
  #skewMs: number | undefined;
  #asking: Promise<void> | undefined;

  constructor(private readonly nodes: Nodes) {}

  /** Unix milliseconds. */
  now(): number {
    this.measure();
    return Math.floor(performance.now() + this.#leadMs);
  }

  /** By how much `now` is ahead of what the nodes last said. It is unknown until one speaks, and again after a jump. */
  skewMs(): number | undefined {
    this.measure();
    return this.#skewMs;
  }

  /**
   * Returns nothing if `now` may be used at once, and otherwise what to wait for. The wall clock may have jumped against
   * the stopwatch. After a sleep the wall clock is right, and after it was set the stopwatch is. Only the nodes can tell
   * which happened, and they send an idle client nothing.
   */
  settling(): Promise<void> | undefined {
    const jumpMs = wallLeadMs() - this.#wallLeadMs;
    if (!this.#asking && Math.abs(jumpMs) > JUMP_MS) {
      this.#wallLeadMs += jumpMs;
      this.#asking = this.#settle(jumpMs).finally(() => (this.#asking = undefined));
    }
    return this.#asking;
  }

  /** If no node answers, the client trusts the wall clock, because a sleep has probably killed the connections. */
  async #settle(jumpMs: number): Promise<void> {
    const old = await this.askTheTime();
    [this.#old, this.#skewMs, this.#byStopwatch] = [old, undefined, this.#leadMs];
    this.#byWall += jumpMs;
  }

  /** Waits a while for new Heads from all but f nodes, and returns the old ones. */
  async askTheTime(): Promise<Set<Head | undefined>> {
    const { links, faulty } = this.nodes, began = performance.now(), old = new Set(links.map(({ head }) => head));
    for (const link of links) {
      if (link.connection) link.connection.probe(link.patienceMs);
      else link.refresh();
    }
    const awaited = () => links.filter(({ head }) => head && old.has(head)).length > faulty || (links.every(({ head }) => !head) && links.some(({ reachable }) => reachable));
    while (awaited() && performance.now() - began < PATIENCE_MS) await sleep(2);
    return old;
  }

  /** The lead of the relay whose clock is nearest to one of this machine's. Relays come with no bound on liars, so no median of theirs is safe. */
  keeperLeadMs(): number | undefined {
    if (!this.nodes.relayed) return undefined;
    const off = (leadMs: number) => Math.min(Math.abs(leadMs - this.#byWall), Math.abs(leadMs - this.#byStopwatch));
    return this.#heard().map(({ clock }) => clock.leadMs).sort((a, b) => off(a) - off(b))[0];
  }

  /** The nodes that have spoken since the last jump. */
  #heard(): Link[] {
    return this.nodes.links.filter(({ head }) => head && !this.#old.has(head));
  }

  /**
   * Adopts the nodes' median clock, if it comes from at least 2f+1 operators. A relay could otherwise stretch the life of
   * what is signed, and send it when it likes. So fewer nodes, or relays, only choose between this machine's two clocks.
   */
  measure(): void {
    const { relayed, faulty } = this.nodes;
    const heard = this.#heard(), ready = heard.filter(({ head }) => head?.ready);
    const enough = ready.length > 2 * faulty, median = this.keeperLeadMs() ?? medianLead(enough ? ready : heard);
    if (median === undefined) {
      if (this.#skewMs === undefined) this.#leadMs = this.#byWall;
      return;
    }
    if (enough && !relayed) this.#byStopwatch = this.#byWall = median;
    this.#leadMs = Math.abs(this.#byStopwatch - median) < Math.abs(this.#byWall - median) ? this.#byStopwatch : this.#byWall;
    this.#skewMs = this.#leadMs - median;
  }
}

function medianLead(links: Link[]): number | undefined {
  return links.map(({ clock }) => clock.leadMs).sort((a, b) => a - b)[links.length >> 1];
}
