import { TidewaterError } from "./errors.js";
import { followFrame } from "./frames.js";
import type { Link, Nodes } from "./nodes.js";
import { openPage, type Page } from "./proof.js";
import { onAbort, sleep } from "./wait.js";

/** The pause after every node has been tried in vain. */
const ROUND_PAUSE_MS = 250;
/** A node is judged each time that the reader has spent this long waiting for it. */
const TRIAL_MS = 1500;
/** A node that is still behind after a trial must have given this many entries, and be gaining. */
const LEAST_PROGRESS = 500;

/** Yields the feed from a position on, moving between nodes as they fail. The cursor only moves past what was verified. */
export async function* follow(nodes: Nodes, cursor: number, outer?: AbortSignal): AsyncGenerator<Page, never, undefined> {
  const { signal, release } = nodes.scope(outer);
  const tried = new Set<Link>();
  let pruned = 0;
  try {
    for (;;) {
      signal.throwIfAborted();
      const link = nodes.ranked().find((candidate) => !tried.has(candidate));
      if (!link) {
        if (pruned >= nodes.links.length - nodes.faulty) throw new TidewaterError("pruned", `no node keeps position ${cursor}`);
        tried.clear();
        pruned = 0;
        await sleep(ROUND_PAUSE_MS, signal);
        continue;
      }
      try {
        for await (const page of read(nodes, link, cursor, signal)) {
          cursor = page.next;
          tried.clear();
          pruned = 0;
          yield page;
        }
      } catch (error) {
        tried.add(link);
        if (error instanceof TidewaterError && error.code === "pruned") pruned++;
        else if (!signal.aborted) link.avoid();
      }
    }
  } finally {
    release();
  }
}

/** Reads from one node, on a stream of its own so that pages never hold up receipts. It returns if the reader fell behind. */
async function* read(nodes: Nodes, link: Link, cursor: number, signal: AbortSignal): AsyncGenerator<Page, void, undefined> {
  const stream = await link.doors.connect(signal);
  const release = onAbort(signal, () => { stream.close(); });
  const pace = new Pace(nodes, cursor), from = cursor;
  try {
    stream.send(followFrame(cursor));
    for (;;) {
      const asked = performance.now(), frame = await stream.next(Math.max(link.patienceMs, TRIAL_MS));
      const waitedMs = performance.now() - asked;
      if (frame.kind === "error") throw new TidewaterError(frame.code, frame.message, { hearsay: true });
      if (frame.kind === "page") {
        const page = await nodes.verified(link, () => openPage(nodes.genesis, frame.proven, cursor));
        signal.throwIfAborted();
        cursor = page.next;
        yield page;
      }
      pace.check(waitedMs, cursor);
    }
  } catch (error) {
    const slowReader = stream.overflowed && cursor > from && error instanceof TidewaterError && error.code === "unreachable";
    if (!slowReader) throw error;
  } finally {
    release();
    stream.close();
  }
}

/** Catches a node that holds pages back or trickles them, by the other nodes' heartbeats. */
class Pace {
  #waitedMs = 0;
  #size: number;

  constructor(private readonly nodes: Nodes, private cursor: number) {
    this.#size = nodes.size();
  }

  check(waitedMs: number, cursor: number): void {
    // An idle client hears no Heads unasked.
    if ((this.#waitedMs += waitedMs) > TRIAL_MS / 2) this.nodes.refresh();
    if (this.#waitedMs < TRIAL_MS) return;
    const size = this.nodes.size();
    if (cursor < this.#size && cursor - this.cursor < Math.max(LEAST_PROGRESS, size - this.#size)) {
      throw new TidewaterError("behind", `the node gave the feed up to ${cursor} of ${size}`);
    }
    [this.#waitedMs, this.#size, this.cursor] = [0, size, cursor];
  }
}
