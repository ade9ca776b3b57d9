// Reads the calls of one account or topic, from one follower at a time.
import { MAX_WAITING } from "#platform";
import { type ErrorCode, TidewaterError } from "./errors.js";
import { follow } from "./follow.js";
import { type Link, type Nodes, STAMPS_PER_MS } from "./nodes.js";
import { type Choice, openSelection, type Selection } from "./selection.js";
import { sleep } from "./wait.js";

/** A follower answers within 5 s. */
const TIMEOUT_MS = 10_000;
const IDLE_PAUSE_MS = 100, POLL_MS = 250, ROUND_PAUSE_MS = 1000;
/** A reader leaves a follower that has had it this long, and whose last selection is older than that. */
const STALE_MS = 3000;
/** How long a reader takes the whole feed before it asks for a selection again. */
const WHOLE_STINT_MS = 5000;
/** After these, asking the same node again would not help. */
const LASTING: readonly ErrorCode[] = ["pruned", "not_found", "bad_proof", "bad_signature"];
/** The follower can get no signatures, or knows of none. */
const UNSIGNED: ErrorCode = "not_enabled";

const codeOf = (error: unknown): ErrorCode => (error instanceof TidewaterError ? error.code : "unreachable");

/** Asks one follower at a time, and stays with one that answers. */
export class Rota {
  since = performance.now();
  #links: readonly Link[];

  constructor(private readonly nodes: Nodes, private readonly outer?: AbortSignal) {
    this.#links = nodes.links;
  }

  leave(): void {
    this.#links = [...this.#links.slice(1), ...this.#links.slice(0, 1)];
    this.since = performance.now();
  }

  /** Gives up after a round in which no node could ever do better, and after one in which any had no signatures. */
  async ask<T>(request: (link: Link, signal: AbortSignal) => Promise<T>): Promise<T> {
    for (;;) {
      const failures: unknown[] = [];
      for (const link of this.#links) {
        const { signal, release } = this.nodes.scope(this.outer), timer = setTimeout(release, TIMEOUT_MS);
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
      const unsigned = failures.find((error) => codeOf(error) === UNSIGNED);
      if (unsigned !== undefined || failures.every((error) => LASTING.includes(codeOf(error)))) throw unsigned ?? failures.at(-1);
      await this.pause(ROUND_PAUSE_MS);
    }
  }

  async pause(ms: number): Promise<void> {
    const { signal, release } = this.nodes.scope(this.outer);
    await sleep(ms, signal).finally(release);
  }
}

/** How many requests wait at each host, for all clients together. The readers beyond `MAX_WAITING` poll. */
const waiting = new Map<string, number>();

async function fetchAnswer(link: Link, path: string, signal: AbortSignal): Promise<Uint8Array> {
  const { host } = new URL(link.doors.current.url), count = (change: number) => waiting.set(host, (waiting.get(host) ?? 0) + change);
  if (waiting.get(host) === MAX_WAITING) {
    await sleep(POLL_MS, signal);
    return link.doors.getBytes(`${path}&wait=false`, signal);
  }
  count(1);
  return link.doors.getBytes(path, signal).finally(() => count(-1));
}

async function fetchSelection(nodes: Nodes, link: Link, choice: Choice, from: number, signal: AbortSignal): Promise<Selection> {
  const answer = await fetchAnswer(link, `/v1/selection?${choice.query}&from=${from}`, signal).catch((error: unknown) => {
    throw codeOf(error) === "malformed" ? new TidewaterError(UNSIGNED, "the node knows no such call") : error;
  });
  return nodes.seats.verified(link, () => openSelection(nodes.genesis, answer, choice, from), signal);
}

export async function* select(nodes: Nodes, choice: Choice, from: number, outer?: AbortSignal): AsyncGenerator<Selection, never, undefined> {
  for (const followers = new Rota(nodes, outer); ;) {
    const selection = await followers.ask((link, signal) => fetchSelection(nodes, link, choice, from, signal)).catch((error: unknown) => {
      if (codeOf(error) !== UNSIGNED) throw error;
    });
    if (!selection) {
      const began = performance.now();
      for await (const { entries, next } of follow(nodes, from, { signal: outer, skipSignatures: true })) {
        from = next;
        yield { calls: entries.filter(({ transaction }) => choice.matches(transaction)), next, time: entries.at(-1)?.time ?? "0" };
        if (performance.now() - began > WHOLE_STINT_MS) break;
      }
    } else if (selection.next === from) {
      nodes.refresh();
      if (nodes.links.some(({ head }) => head && head.size > from)) followers.leave(); // or the feed is only idle
      await followers.pause(IDLE_PAUSE_MS);
    } else {
      if (Math.min(performance.now() - followers.since, Date.now() - Number(selection.time) / STAMPS_PER_MS) > STALE_MS) followers.leave();
      from = selection.next;
      yield selection;
    }
  }
}
