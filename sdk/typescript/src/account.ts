// Reads the feed filtered by account, from one follower at a time.
import { MAX_WAITING } from "#platform";
import { type ErrorCode, TidewaterError } from "./errors.js";
import { type AccountPage, verifyAccountPage } from "./found.js";
import type { Link, Nodes } from "./nodes.js";
import { sleep } from "./wait.js";

/** A follower answers within 10 s, even if the account is idle. */
const TIMEOUT_MS = 15_000;
const IDLE_PAUSE_MS = 100, POLL_MS = 250, ROUND_PAUSE_MS = 1000;
/** After these, asking the same node again would not help. */
const LASTING: readonly ErrorCode[] = ["pruned", "not_found", "bad_proof", "bad_signature"];

/** How many requests wait at each host, for all clients together. The feeds beyond `MAX_WAITING` poll. */
const waiting = new Map<string, number>();

async function fetchPage(link: Link, path: string, signal: AbortSignal): Promise<unknown> {
  const { host } = new URL(link.doors.current.url), count = (change: number) => waiting.set(host, (waiting.get(host) ?? 0) + change);
  if (waiting.get(host) === MAX_WAITING) {
    await sleep(POLL_MS, signal);
    return link.doors.get(`${path}&wait=false`, signal);
  }
  count(1);
  return link.doors.get(path, signal).finally(() => count(-1));
}

async function ask(nodes: Nodes, link: Link, account: string, from: number, outer: AbortSignal): Promise<AccountPage> {
  const { signal, release } = nodes.scope(outer), timer = setTimeout(release, TIMEOUT_MS);
  try {
    const answer = await fetchPage(link, `/v1/calls?account=${account}&from=${from}`, signal);
    return await nodes.seats.verified(link, () => verifyAccountPage(nodes.genesis, answer, account, "from", from), signal);
  } catch (error) {
    link.refresh(); // An idle client finds out only by a probe that its door hangs, and moves.
    throw error;
  } finally {
    clearTimeout(timer);
    release();
  }
}

export async function* followAccount(nodes: Nodes, account: string, from: number, outer?: AbortSignal): AsyncGenerator<AccountPage, never, undefined> {
  const { signal, release } = nodes.scope(outer);
  try {
    for (let useless = 0; ;) {
      for (const link of nodes.links) {
        for (;;) {
          let page: AccountPage;
          try {
            page = await ask(nodes, link, account, from, signal);
          } catch (error) {
            nodes.checkOpen();
            outer?.throwIfAborted();
            useless = error instanceof TidewaterError && LASTING.includes(error.code) ? useless + 1 : 0;
            if (useless === nodes.links.length) throw error;
            break;
          }
          const moved = page.next > from;
          [from, useless] = [page.next, 0];
          if (moved) yield page;
          else await sleep(IDLE_PAUSE_MS, signal);
        }
      }
      await sleep(ROUND_PAUSE_MS, signal);
    }
  } finally {
    release();
  }
}
