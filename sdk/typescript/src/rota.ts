// Chooses the follower at which to read a part of the feed, and waits there.
import { leaveToWait } from "#platform";
import { type ErrorCode, TidewaterError } from "./errors.js";
import type { Link, Nodes } from "./nodes.js";
import { Dues } from "./progress.js";
import { sleep } from "./wait.js";

const IDLE_PAUSE_MS = 100, POLL_MS = 250, ROUND_PAUSE_MS = 1000;
/**
 * A reader leaves a follower that has had it for `STALE_MS`, and whose last selection is older than that, unless
 * the feed's time has passed `LEAST_PACE` times as fast as the clock. The next follower may hang for longer.
 */
const STALE_MS = 3000, LEAST_PACE = 1.25;
/** After these, asking the same node again would not help. */
const LASTING: readonly ErrorCode[] = ["pruned", "not_found", "bad_proof", "bad_signature"];

export const codeOf = (error: unknown): ErrorCode => (error instanceof TidewaterError ? error.code : "unreachable");

/** Asks one follower at a time, and stays with one that answers. */
export class Rota {
  /** The follower has been judged from `#since`, when the reader was at the feed's time `#mark`. It is now at `#reached`. */
  #since = performance.now();
  #mark = 0;
  #reached = 0;
  #links: readonly Link[];
  readonly #dues: Dues;

  constructor(private readonly nodes: Nodes, private readonly timeoutMs: number, private readonly outer?: AbortSignal) {
    [this.#links, this.#dues] = [nodes.links, new Dues(nodes)];
  }

  leave(): void {
    this.#links = [...this.#links.slice(1), ...this.#links.slice(0, 1)];
    [this.#since, this.#mark] = [performance.now(), this.#reached];
  }

  /** Notes the time up to which a selection reaches, and leaves a follower that keeps the reader behind. */
  reach(atMs: number): void {
    const spent = performance.now() - this.#since;
    this.#reached = atMs;
    this.#mark ||= atMs;
    if (Math.min(spent, Date.now() - atMs) <= STALE_MS) return;
    if (atMs - this.#mark < LEAST_PACE * spent) this.leave();
    else [this.#since, this.#mark] = [performance.now(), atMs];
  }

  /** Notes that a follower gave nothing from a position on, and leaves it if the feed has grown. */
  idle(from: number): void {
    const [link] = this.#links;
    this.nodes.refresh();
    if (link && this.#dues.owed(link).size > from) this.leave();
    else this.#dues.check(this.#dues.claimed(), { size: from, time: Infinity });
  }

  /** Gives up after a round in which no node could ever do better, and after one in which any gave the code `ending`. */
  async ask<T>(request: (link: Link, signal: AbortSignal) => Promise<T>, ending?: ErrorCode): Promise<T> {
    for (;;) {
      const failures: unknown[] = [];
      for (const link of this.#links) {
        const { signal, release } = this.nodes.scope(this.outer), timer = setTimeout(release, this.timeoutMs);
        try {
          return await request(link, signal);
        } catch (error) {
          this.nodes.checkOpen();
          this.outer?.throwIfAborted();
          link.refresh(); // An idle client finds out only by a probe that its door hangs, and moves.
          failures.push(error);
          this.leave();
        } finally {
          clearTimeout(timer);
          release();
        }
      }
      const ended = failures.find((error) => codeOf(error) === ending);
      if (ended !== undefined || failures.every((error) => LASTING.includes(codeOf(error)))) throw ended ?? failures.at(-1);
      await this.pause(ROUND_PAUSE_MS);
    }
  }

  async pause(ms = IDLE_PAUSE_MS): Promise<void> {
    const { signal, release } = this.nodes.scope(this.outer);
    await sleep(ms, signal).finally(release);
  }
}

/** Gets a path at which a follower waits for calls. If too many requests wait there, it polls. */
export async function longPoll<T>(link: Link, path: string, signal: AbortSignal, get: (path: string) => Promise<T>): Promise<T> {
  const release = await leaveToWait(new URL(link.doors.current.url).host);
  if (release) return get(path).finally(release);
  await sleep(POLL_MS, signal);
  return get(`${path}&wait=false`);
}
