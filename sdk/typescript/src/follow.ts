import { openBundlePage, verifyBundles } from "./bundle/frames.js";
import { messageOf, TidewaterError } from "./errors.js";
import { followFrame, type NodeFrame } from "./frames.js";
import { lookUp } from "./lookup.js";
import { type Link, type Nodes, STAMPS_PER_MS } from "./nodes.js";
import { Dues, type Progress } from "./progress.js";
import { openCaughtUp, openPage, type Page } from "./proof.js";
import { SEEK_EVERY_MS } from "./seats.js";
import { onAbort, sleep } from "./wait.js";

/** The pause after every node has been tried in vain. */
const ROUND_PAUSE_MS = 250;
/**
 * The reader judges a node after each trial, which is this much waiting. A node gets two trials to connect or to give
 * handovers. It may be silent for two, or for one if it has another door.
 */
const TRIAL_MS = 1500;
/**
 * The trial doubles with each node that times out, up to the first limit. The second applies once more than f nodes
 * have fallen silent: one of them is honest, so the reader's own line is slow.
 */
const LONG_TRIAL_MS = 2 * TRIAL_MS, SLOW_LINE_TRIAL_MS = 128 * TRIAL_MS;
/** A node that is still behind after a trial must have given this many entries, and be gaining. */
const LEAST_PROGRESS = 500;
/**
 * A stint is the time spent on one node. It ends after this many trials behind, because the node may be slow on
 * purpose.
 */
const TRIALS_A_STINT = 4;
/**
 * How long to keep trying the remaining nodes once all but f say that a position is pruned. A node that still has it
 * may be restarting.
 */
const PRUNED_PATIENCE_MS = 30_000;
/** The pause between two rounds of the nodes doubles up to this, while they all fail at once. */
const MAX_ROUND_PAUSE_MS = 1000;
/** How often a reader counts the operators. */
const COUNT_EVERY_MS = 1000;

export interface FollowOptions {
  signal?: AbortSignal;
  /** Also yields a page with no entries for each block that adds none, so that `page.settled` goes on rising while nobody trades. */
  settled?: boolean;
  /**
   * Leaves the signatures of bundles unchecked. Accounts, nonces and payloads are still proven, which is enough for a
   * reader that only executes the feed.
   */
  skipSignatures?: boolean;
}

/** @internal Yields the feed from a position on, moving between nodes as they fail. The cursor only moves past what was verified. */
export async function* follow(nodes: Nodes, cursor: number, options: FollowOptions = {}): AsyncGenerator<Page, never, undefined> {
  const { signal, release } = nodes.scope(options.signal), feed = new Feed(nodes, cursor, signal, options);
  if (!nodes.relayed) void seekHandovers(nodes, signal);
  try {
    for (let pauseMs = ROUND_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, MAX_ROUND_PAUSE_MS)) {
      const began = performance.now();
      let dialled = false;
      for (;;) {
        signal.throwIfAborted();
        const link = feed.choose();
        if (!link) break;
        dialled = true;
        yield* feed.read(link);
      }
      if (!dialled || performance.now() - began > MAX_ROUND_PAUSE_MS) pauseMs = ROUND_PAUSE_MS;
      await sleep(pauseMs, signal);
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
    const gone = links.filter(({ connection }) => !connection).length, epoch = genesis.latest.epoch + 1;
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
  /**
   * These describe the next position. `#silent` nodes timed out on it. `#pruned` nodes cannot supply it, and include
   * the `#forged` nodes, which sent a badly signed copy. `#doomedAt` is when `#pruned` reached n-f.
   */
  readonly #silent = new Set<Link>();
  readonly #pruned = new Set<Link>();
  readonly #forged = new Set<Link>();
  #doomedAt: number | undefined;
  /** What the last of `#pruned` said. */
  #lack = "";
  /** The last block that the reader has had whole. The time is in Unix milliseconds. */
  #block = { height: -1, time: 0 };
  readonly #dues: Dues;

  constructor(private readonly nodes: Nodes, private cursor: number, private readonly signal: AbortSignal, private readonly options: FollowOptions) {
    this.#dues = new Dues(nodes);
  }

  /** Returns the node to read next, or nothing at the end of a round. */
  choose(): Link | undefined {
    const { links, faulty } = this.nodes, now = performance.now();
    if (this.#pruned.size === links.length || (this.#pruned.size >= links.length - faulty && now - (this.#doomedAt ??= now) > PRUNED_PATIENCE_MS)) {
      if (this.#forged.size > faulty) {
        throw new TidewaterError("bad_signature", `no node gives a validly signed copy of a bundle in the page from position ${this.cursor}`, { hearsay: true });
      }
      throw new TidewaterError("pruned", `no node that answers keeps position ${this.cursor}: ${this.#lack}`);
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
    const code = error instanceof TidewaterError ? error.code : undefined;
    if (code === "bad_signature") this.#forged.add(link);
    if (code === "pruned" || code === "bad_signature") {
      this.#pruned.add(link);
      this.#lack = messageOf(error);
    }
    if (code !== "pruned" && !this.signal.aborted) link.avoid();
  }

  #fellSilent(link: Link): void {
    this.#allowMore(this.#silent.add(link).size > this.nodes.faulty ? SLOW_LINE_TRIAL_MS : LONG_TRIAL_MS);
  }

  #allowMore(limitMs = LONG_TRIAL_MS): void {
    this.#trialMs = Math.min(2 * this.#trialMs, Math.max(this.#trialMs, limitMs));
  }

  /**
   * Reads on a separate connection, so that pages never hold up receipts. One `Pace` covers the whole stint,
   * reconnections included.
   */
  async* #pages(link: Link): AsyncGenerator<Page, void, undefined> {
    const { nodes, signal } = this, pace = new Pace(nodes, this.#dues, link, this.cursor, this.#settledUpTo);
    for (;;) {
      const from = this.cursor, connection = await this.#inTime((limit) => link.doors.connect(limit, this.options.settled));
      const release = onAbort(signal, () => { connection.close(); });
      let silenceMs = Infinity;
      try {
        connection.send(followFrame(from));
        for (;;) {
          silenceMs = link.doors.several ? this.#trialMs : 2 * this.#trialMs;
          const frame = await connection.next(silenceMs), waitedMs = pace.count();
          if (frame.kind === "error") throw new TidewaterError(frame.code, frame.message, { hearsay: true });
          const open = this.#opener(frame);
          if (open) {
            const { latest } = nodes.genesis;
            let page = await this.#inTime((limit) => nodes.seats.verified(link, open, limit));
            const patience = { extraMs: this.#trialMs, late: () => { this.#fellSilent(link); } };
            const anchored = nodes.genesis.latest.seam && await nodes.seats.anchor(link, page.certificate, signal, patience);
            signal.throwIfAborted();
            // A path to the seam proves only the tree. The next entry gives the settled time.
            if (anchored) page = { ...page, settled: 0 };
            // The wait for handovers and for that path is the node's time.
            if (anchored || nodes.genesis.latest !== latest) pace.count();
            this.#advance(page, waitedMs);
            yield page;
            pace.skip();
          }
          if (this.#stintIsOver(link, pace)) return;
        }
      } catch (error) {
        // On a slow line, a long page looks like silence.
        if (connection.overdueMs >= silenceMs) this.#fellSilent(link);
        const slowReader = connection.overflowed && this.cursor > from && error instanceof TidewaterError && error.code === "unreachable";
        if (!slowReader) throw error;
      } finally {
        release();
        connection.close();
      }
    }
  }

  /** The time that the feed has reached, if the reader wants to hear of blocks that add nothing. */
  get #settledUpTo(): number {
    return this.options.settled ? this.#block.time : Infinity;
  }

  /** Returns a function that verifies the frame, or undefined if the frame has nothing new for the reader. */
  #opener(frame: NodeFrame): (() => Promise<Page>) | undefined {
    const { nodes: { genesis }, cursor, options } = this;
    switch (frame.kind) {
      case "page":
        return () => openPage(genesis, frame.proven, cursor);
      case "bundlePage":
        return async () => {
          const page = await openBundlePage(genesis, frame.page, cursor);
          if (!options.skipSignatures) await verifyBundles(frame.page);
          return page;
        };
      case "caughtUp":
        return options.settled && frame.certificate.result.height > this.#block.height ? () => openCaughtUp(genesis, frame.certificate, cursor) : undefined;
      default:
        return undefined;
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
    this.#forged.clear();
    const result = this.options.settled ? page.certificate.result : undefined;
    if (result?.size === page.next) this.#block = { height: result.height, time: Number(result.time) / STAMPS_PER_MS };
    if (waitedMs < this.#trialMs / 4) this.#trialMs = Math.max(this.#trialMs / 2, TRIAL_MS);
  }

  /** Throws if the node has failed its trial. */
  #stintIsOver(link: Link, pace: Pace): boolean {
    const { links, faulty } = this.nodes;
    switch (pace.judge(this.cursor, this.#settledUpTo, this.#trialMs)) {
      case "current":
        this.#tried.clear();
        this.#silent.clear();
        return false;
      case "lagging":
        this.#allowMore();
        throw new TidewaterError("behind", `the node gave the feed up to ${this.cursor} of ${this.#dues.owed(link).size}`);
      case "gaining":
        if (pace.trialsBehind < TRIALS_A_STINT || links.length === 1) return false;
        // Take turns among the nearest f+1 nodes, one of which is honest.
        if (this.#tried.add(link).size > Math.max(faulty, 1)) this.#tried.clear();
        return true;
      default:
        return false;
    }
  }
}

/**
 * Catches a node that withholds or trickles pages, by comparing with the other nodes' heartbeats. The time that the
 * caller spends on a page does not count.
 */
class Pace {
  trialsBehind = 0;
  #waitedMs = 0;
  #since = performance.now();
  /** What the node owed as the trial began, and what all nodes claimed. */
  #owed: Progress;
  #claimed: Progress;

  constructor(private readonly nodes: Nodes, private readonly dues: Dues, private readonly link: Link, private cursor: number, private time: number) {
    [this.#owed, this.#claimed] = [dues.owed(link), dues.claimed()];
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
  judge(cursor: number, time: number, trialMs: number): "current" | "gaining" | "lagging" | undefined {
    // An idle client hears no Heads unasked.
    if (this.#waitedMs > trialMs / 2) {
      this.nodes.refresh();
      this.dues.check(this.#claimed, { size: cursor, time });
    }
    if (this.#waitedMs < trialMs) return undefined;
    // If no position is missing, only empty blocks are. The reader must then gain on the clock.
    const owed = this.dues.owed(this.link), short = cursor < this.#owed.size, behind = short || (cursor === owed.size && time < this.#owed.time);
    const gained = short ? cursor - this.cursor >= Math.max(LEAST_PROGRESS, owed.size - this.#owed.size) : time - this.time > this.#waitedMs;
    [this.#waitedMs, this.#owed, this.#claimed, this.cursor, this.time] = [0, owed, this.dues.claimed(), cursor, time];
    this.trialsBehind = behind ? this.trialsBehind + 1 : 0;
    return !behind ? "current" : gained ? "gaining" : "lagging";
  }
}
