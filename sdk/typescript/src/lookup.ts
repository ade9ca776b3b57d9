import { type Certificate, parseCertificate, verifyCertificate } from "./certificate.js";
import { messageOf, TidewaterError } from "./errors.js";
import { type Link, type Nodes, STAMPS_PER_MS } from "./nodes.js";
import { onAbort, sleep } from "./wait.js";

/** The best node has this long before all the others are asked too. */
const HEAD_START_MS = 500;
const TIMEOUT_MS = 4000, NO_ANSWER = "no answer in time";

/** Returns the first answer to an HTTP call that `verify` accepts, or undefined if more nodes than can lie have none. */
export async function lookUp<T>(nodes: Nodes, path: string, verify: (answer: unknown, link: Link) => Promise<T>, outer?: AbortSignal): Promise<T | undefined> {
  const { signal, release } = nodes.scope(outer);
  const timer = setTimeout(release, TIMEOUT_MS);
  // An idle client finds out only by a probe that its door hangs, and moves.
  const slow = setTimeout(() => { nodes.refresh(); }, HEAD_START_MS);
  const failures: unknown[] = [], count = (code: string) => failures.filter((failure) => failure instanceof TidewaterError && failure.code === code).length;
  const ask = async (link: Link) => {
    try {
      const answer = await link.doors.get(path, signal);
      return await nodes.seats.verified(link, () => verify(answer, link));
    } catch (error) {
      failures.push(error);
      // The last f operators need not be waited for to learn that there is nothing.
      if (count("not_found") >= nodes.links.length - nodes.faulty) release();
      throw error;
    }
  };
  // A node may hold up the check of its answer, by a handover that it is slow to prove.
  const ended = new Promise<never>((_, reject) => onAbort(signal, () => { reject(new Error("ended")); }));
  try {
    let headStart: Promise<unknown> | undefined;
    return await Promise.race([ended, Promise.any(nodes.ranked().map((link) => {
      if (headStart) return headStart.then(() => ask(link));
      const answer = ask(link), pause = sleep(HEAD_START_MS, signal);
      headStart = Promise.race([pause, answer.then(() => pause, () => undefined)]);
      return answer;
    }))]);
  } catch {
    nodes.checkOpen();
    outer?.throwIfAborted();
    // One that has deleted old entries cannot tell that this was not among them.
    if (count("pruned") > nodes.faulty) throw new TidewaterError("pruned", "the nodes no longer keep that part of the feed");
    if (count("not_found") > nodes.faulty) return undefined;
    const causes = new Set(failures.map((failure) => ((failure as Error).name === "AbortError" ? NO_ANSWER : messageOf(failure))));
    if (failures.length < nodes.links.length) causes.add(NO_ANSWER);
    throw new TidewaterError("unreachable", `too few nodes could answer: ${[...causes].join("; ")}`);
  } finally {
    clearTimeout(timer);
    clearTimeout(slow);
    release();
  }
}

/** Returns the result of some node's last certificate, if one is recent enough. */
export function latestResult(nodes: Nodes, recent: (result: Certificate["result"]) => boolean): Promise<Certificate["result"] | undefined> {
  return lookUp(nodes, "/v1/certificate", async (answer) => {
    const certificate = parseCertificate(answer);
    if (!recent(certificate.result)) throw new TidewaterError("behind", "it is an earlier certificate");
    await verifyCertificate(nodes.genesis, certificate);
    return certificate.result;
  }).catch(() => undefined);
}

/** Reports whether some node proves that the feed has passed a time, in Unix milliseconds. */
export function certifiedPast(nodes: Nodes, timeMs: number): Promise<boolean> {
  return latestResult(nodes, ({ time }) => Number(time) / STAMPS_PER_MS > timeMs).then(Boolean);
}
