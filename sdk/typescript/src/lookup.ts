import { messageOf, TidewaterError } from "./errors.js";
import { get } from "./http.js";
import type { Link, Nodes } from "./nodes.js";
import { sleep } from "./wait.js";

/** The best node has this long before all the others are asked too. */
const HEAD_START_MS = 500;
const TIMEOUT_MS = 4000;

/** Returns the first answer to an HTTP call that `verify` accepts, or undefined if more nodes than can lie have none. */
export async function lookUp<T>(nodes: Nodes, path: string, verify: (answer: unknown) => Promise<T>, outer?: AbortSignal): Promise<T | undefined> {
  const { signal, release } = nodes.scope(outer);
  const timer = setTimeout(release, TIMEOUT_MS);
  const ask = async (link: Link) => {
    const answer = await get(link.doors.current, path, signal);
    return nodes.verified(link, () => verify(answer));
  };
  try {
    let headStart: Promise<unknown> | undefined;
    return await Promise.any(nodes.ranked().map((link) => {
      if (headStart) return headStart.then(() => ask(link));
      const answer = ask(link), pause = sleep(HEAD_START_MS, signal);
      headStart = Promise.race([pause, answer.then(() => pause, () => undefined)]);
      return answer;
    }));
  } catch (error) {
    nodes.checkOpen();
    outer?.throwIfAborted();
    const failures = (error as AggregateError).errors as unknown[];
    const enough = (code: string) => failures.filter((failure) => failure instanceof TidewaterError && failure.code === code).length > nodes.faulty;
    // One that has deleted old entries cannot tell that this was not among them.
    if (enough("pruned")) throw new TidewaterError("pruned", "the nodes no longer keep that part of the feed");
    if (enough("not_found")) return undefined;
    throw new TidewaterError("unreachable", `too few nodes could answer: ${[...new Set(failures.map((failure) => ((failure as Error).name === "AbortError" ? "no answer in time" : messageOf(failure))))].join("; ")}`);
  } finally {
    clearTimeout(timer);
    release();
  }
}
