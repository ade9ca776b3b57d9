// Chooses the follower at which to read a part of the feed, and waits there.
import { MAX_WAITING } from "#platform";
import { type ErrorCode, TidewaterError } from "./errors.js";
import type { Link, Nodes } from "./nodes.js";
import { sleep } from "./wait.js";

const IDLE_PAUSE_MS = 100, POLL_MS = 250, ROUND_PAUSE_MS = 1000;
/** After these, asking the same node again would not help. */
const LASTING: readonly ErrorCode[] = ["pruned", "not_found", "bad_proof", "bad_signature"];

export const codeOf = (error: unknown): ErrorCode => (error instanceof TidewaterError ? error.code : "unreachable");

/** Asks one follower at a time, and stays with one that answers. */
export class Rota {
  since = performance.now();
  #links: readonly Link[];

  constructor(private readonly nodes: Nodes, private readonly timeoutMs: number, private readonly outer?: AbortSignal) {
    this.#links = nodes.links;
  }

  leave(): void {
    this.#links = [...this.#links.slice(1), ...this.#links.slice(0, 1)];
    this.since = performance.now();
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

/** How many requests wait at each host, for all clients together. The readers beyond `MAX_WAITING` poll. */
const waiting = new Map<string, number>();

/** Gets a path at which a follower waits for calls. */
export async function longPoll<T>(link: Link, path: string, signal: AbortSignal, get: (path: string) => Promise<T>): Promise<T> {
  const { host } = new URL(link.doors.current.url), count = (change: number) => waiting.set(host, (waiting.get(host) ?? 0) + change);
  if (waiting.get(host) === MAX_WAITING) {
    await sleep(POLL_MS, signal);
    return get(`${path}&wait=false`);
  }
  count(1);
  return get(path).finally(() => count(-1));
}
