import { messageOf, nodeCode, TidewaterError } from "./errors.js";
import * as json from "./json.js";
import type { Link, Nodes } from "./nodes.js";
import { sleep } from "./wait.js";

/** The best node has this long before all the others are asked too. */
const HEAD_START_MS = 500;
const TIMEOUT_MS = 4000;
const MAX_ANSWER_BYTES = 1 << 20;

/** Returns the first answer to an HTTP call that `verify` accepts, or undefined if more nodes than can lie have none. */
export async function lookUp<T>(nodes: Nodes, path: string, verify: (answer: unknown) => Promise<T>, outer?: AbortSignal): Promise<T | undefined> {
  const { signal, release } = nodes.scope(outer);
  const timer = setTimeout(release, TIMEOUT_MS);
  const ask = async (link: Link) => verify(await get(link.url + path, signal));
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
    throw new TidewaterError("unreachable", `too few nodes could answer: ${[...new Set(failures.map(messageOf))].join("; ")}`);
  } finally {
    clearTimeout(timer);
    release();
  }
}

async function get(url: string, signal: AbortSignal): Promise<unknown> {
  // A signal for each call, as Node warns of a leak when many calls listen to one.
  const response = await fetch(url, { signal: AbortSignal.any([signal]), redirect: "error" });
  const reader = response.body?.getReader(), chunks: Uint8Array<ArrayBuffer>[] = [];
  for (let size = 0, chunk; (chunk = (await reader?.read())?.value); chunks.push(chunk)) {
    if ((size += chunk.length) > MAX_ANSWER_BYTES) throw new TidewaterError("too_large", "the node's answer is over the limit", { hearsay: true });
  }
  const answer: unknown = JSON.parse(await new Blob(chunks).text());
  if (response.ok) return answer;
  const { code, message } = json.object(json.object(answer, "the answer").error, "error");
  throw new TidewaterError(nodeCode(code), json.text(message, "message"), { hearsay: true });
}
