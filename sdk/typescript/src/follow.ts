import { TidewaterError } from "./errors.js";
import { followFrame } from "./frames.js";
import { lookUp } from "./lookup.js";
import type { Link, Nodes } from "./nodes.js";
import { openPage, type Page } from "./proof.js";
import { SEEK_EVERY_MS } from "./seats.js";
import { onAbort, sleep } from "./wait.js";

/** The pause after every node has been tried in vain. */
const ROUND_PAUSE_MS = 250;
/** A node is judged each time that the reader has spent a trial waiting for it. It has two to connect or to give handovers, and as many to say anything unless it has another door. */
const TRIAL_MS = 1500;
/** The trial doubles with each node that runs out of time: up to the first of these, or the second once an honest one has fallen silent. */
const LONG_TRIAL_MS = 2 * TRIAL_MS, SLOW_LINE_TRIAL_MS = 128 * TRIAL_MS;
/** A node that is still behind after a trial must have given this many entries, and be gaining. */
const LEAST_PROGRESS = 500;
/** One that gains slowly on purpose looks like any other, so after so many trials behind, another node has a stint. */
const TRIALS_A_STINT = 4;
/** How long the other nodes have to give a position that all but f say is pruned. The one that keeps it may be restarting. */
const PRUNED_PATIENCE_MS = 30_000;
/** How often a reader counts the operators. */
const COUNT_EVERY_MS = 1000;

/** Yields the feed from a position on, moving between nodes as they fail. The cursor only moves past what was verified. */
export async function* follow(nodes: Nodes, cursor: number, outer?: AbortSignal): AsyncGenerator<Page, never, undefined> {
  const { signal, release } = nodes.scope(outer), feed = new Feed(nodes, cursor, signal);
  if (!nodes.relayed) void seekHandovers(nodes, signal);
  try {
    for (;;) {
      signal.throwIfAborted();
      const link = feed.choose();
      if (link) yield* feed.read(link);
      else await sleep(ROUND_PAUSE_MS, signal);
    }
  } finally {
    release();
  }
}

/** Asks for handovers while more than f operators are gone. They may have moved, and an idle feed has no certificate that says so. */
async function seekHandovers(nodes: Nodes, signal: AbortSignal): Promise<void> {
  const { genesis, links, faulty } = nodes;
  for (let pauseMs = COUNT_EVERY_MS; !signal.aborted;) {
    await sleep(pauseMs, signal);
    const gone = links.filter(({ stream }) => !stream).length, epoch = genesis.latest.epoch + 1;
    pauseMs = COUNT_EVERY_MS;
    if (gone <= faulty || gone === links.length) continue;
    pauseMs = await lookUp(nodes, `/v1/committees/${epoch}`, async (handover) => {
      await genesis.learn(handover);
      if (genesis.latest.epoch < epoch) throw new TidewaterError("bad_proof", "it is the handover of another epoch");
      return 0;
    }, signal).catch(() => undefined) ?? SEEK_EVERY_MS;
  }
}

/** The state of one call to `follow`. */
class Feed {
  #trialMs = TRIAL_MS;
  /** The nodes that have had their stint since the feed was last seen to be current. */
  readonly #tried = new Set<Link>();
  /** Of the next position: the nodes that fell silent, those that have pruned it, and since when those are enough. */
  readonly #silent = new Set<Link>();
  readonly #pruned = new Set<Link>();
  #doomedAt: number | undefined;

  constructor(private readonly nodes: Nodes, private cursor: number, private readonly signal: AbortSignal) {}

  /** Returns the node to read next, or nothing at the end of a round. */
  choose(): Link | undefined {
    const { links, faulty } = this.nodes, now = performance.now();
    if (this.#pruned.size === links.length || (this.#pruned.size >= links.length - faulty && now - (this.#doomedAt ??= now) > PRUNED_PATIENCE_MS)) {
      throw new TidewaterError("pruned", `no node that answers keeps position ${this.cursor}`);
    }
    const link = this.nodes.ranked().find((candidate) => !this.#tried.has(candidate));
    if (!link) this.#tried.clear();
    return link;
  }

  /** Reads from one node until its stint ends. What the caller throws in is not taken for the node's fault. */
  async* read(link: Link): AsyncGenerator<Page, void, undefined> {
    const pages = this.#pages(link);
    try {
      for (;;) {
        const step = await pages.next().catch((error: unknown) => { this.#blame(link, error); });
        if (!step || step.done) return;
        yield step.value;
      }
    } finally {
      await pages.return();
    }
  }

  #blame(link: Link, error: unknown): void {
    this.#tried.add(link);
    if (error instanceof TidewaterError && error.code === "pruned") this.#pruned.add(link);
    else if (!this.signal.aborted) link.avoid();
  }

  #allowMore(limitMs = LONG_TRIAL_MS): void {
    this.#trialMs = Math.min(2 * this.#trialMs, Math.max(this.#trialMs, limitMs));
  }

  /** The feed has a stream of its own, so that pages never hold up receipts. One pace covers all of a stint's streams, and their opening. */
  async* #pages(link: Link): AsyncGenerator<Page, void, undefined> {
    const { nodes, signal } = this, pace = new Pace(nodes, this.cursor);
    for (;;) {
      const from = this.cursor, stream = await this.#inTime((limit) => link.doors.connect(limit));
      const release = onAbort(signal, () => { stream.close(); });
      let silenceMs = Infinity;
      try {
        stream.send(followFrame(from));
        for (;;) {
          silenceMs = link.doors.several ? this.#trialMs : 2 * this.#trialMs;
          const frame = await stream.next(silenceMs), waitedMs = pace.count();
          if (frame.kind === "error") throw new TidewaterError(frame.code, frame.message, { hearsay: true });
          if (frame.kind === "page") {
            const { latest } = nodes.genesis, open = () => openPage(nodes.genesis, frame.proven, this.cursor);
            const page = await this.#inTime((limit) => nodes.seats.verified(link, open, limit));
            signal.throwIfAborted();
            // The wait for handovers is the node's time.
            if (nodes.genesis.latest !== latest) pace.count();
            this.#advance(page, waitedMs);
            yield page;
            pace.skip();
          }
          if (this.#stintIsOver(link, pace)) return;
        }
      } catch (error) {
        // A page on a slow line is silence until all of it has come.
        if (stream.overdueMs >= silenceMs) this.#allowMore(this.#silent.add(link).size > nodes.faulty ? SLOW_LINE_TRIAL_MS : LONG_TRIAL_MS);
        const slowReader = stream.overflowed && this.cursor > from && error instanceof TidewaterError && error.code === "unreachable";
        if (!slowReader) throw error;
      } finally {
        release();
        stream.close();
      }
    }
  }

  /** Gives a node two trials for a step. */
  async #inTime<T>(step: (limit: AbortSignal) => Promise<T>): Promise<T> {
    const { signal, release } = this.nodes.scope(this.signal);
    const timer = setTimeout(() => {
      this.#allowMore();
      release();
    }, 2 * this.#trialMs);
    try {
      return await step(signal);
    } finally {
      clearTimeout(timer);
      release();
    }
  }

  #advance(page: Page, waitedMs: number): void {
    [this.cursor, this.#doomedAt] = [page.next, undefined];
    this.#silent.clear();
    this.#pruned.clear();
    if (waitedMs < this.#trialMs / 4) this.#trialMs = Math.max(this.#trialMs / 2, TRIAL_MS);
  }

  /** Throws if the node has failed its trial. */
  #stintIsOver(link: Link, pace: Pace): boolean {
    const { links, faulty } = this.nodes;
    switch (pace.judge(this.cursor, this.#trialMs)) {
      case "current":
        this.#tried.clear();
        this.#silent.clear();
        return false;
      case "lagging":
        this.#allowMore();
        throw new TidewaterError("behind", `the node gave the feed up to ${this.cursor} of ${this.nodes.size()}`);
      case "gaining":
        if (pace.trialsBehind < TRIALS_A_STINT || links.length === 1) return false;
        // The nearest that include an honest one take turns.
        if (this.#tried.add(link).size > Math.max(faulty, 1)) this.#tried.clear();
        return true;
      default:
        return false;
    }
  }
}

/** Catches a node that holds pages back or trickles them, by the other nodes' heartbeats. Only the reader's own time is not counted. */
class Pace {
  trialsBehind = 0;
  #waitedMs = 0;
  #since = performance.now();
  #size: number;

  constructor(private readonly nodes: Nodes, private cursor: number) {
    this.#size = nodes.size();
  }

  /** Counts the time since the last call to this or to `skip`, and returns it. */
  count(): number {
    const ms = performance.now() - this.#since;
    this.#waitedMs += ms;
    this.#since += ms;
    return ms;
  }

  skip(): void {
    this.#since = performance.now();
  }

  /** Returns nothing until a trial is over. */
  judge(cursor: number, trialMs: number): "current" | "gaining" | "lagging" | undefined {
    // An idle client hears no Heads unasked.
    if (this.#waitedMs > trialMs / 2) this.nodes.refresh();
    if (this.#waitedMs < trialMs) return undefined;
    const size = this.nodes.size(), behind = cursor < this.#size, gained = cursor - this.cursor >= Math.max(LEAST_PROGRESS, size - this.#size);
    [this.#waitedMs, this.#size, this.cursor, this.trialsBehind] = [0, size, cursor, behind ? this.trialsBehind + 1 : 0];
    return !behind ? "current" : gained ? "gaining" : "lagging";
  }
}
