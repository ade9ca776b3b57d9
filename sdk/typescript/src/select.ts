// Reads the calls of one account or topic, from one follower at a time.
import { type ErrorCode, TidewaterError } from "./errors.js";
import { follow } from "./follow.js";
import { type Link, type Nodes, STAMPS_PER_MS } from "./nodes.js";
import { codeOf, longPoll, Rota } from "./rota.js";
import { type Choice, openSelection, type Selection } from "./selection.js";

/** A follower answers within 5 s. */
const TIMEOUT_MS = 10_000;
/** How long a reader takes the whole feed before it asks for a selection again. */
const WHOLE_STINT_MS = 5000;
/** The follower can get no signatures, or knows of none. */
const UNSIGNED: ErrorCode = "not_enabled";

async function fetchSelection(nodes: Nodes, link: Link, choice: Choice, from: number, signal: AbortSignal): Promise<Selection> {
  const answer = await longPoll(link, `/v1/selection?${choice.query}&from=${from}`, signal, (path) => link.doors.getBytes(path, signal)).catch((error: unknown) => {
    throw codeOf(error) === "malformed" ? new TidewaterError(UNSIGNED, "the node knows no such call") : error;
  });
  return nodes.seats.verified(link, () => openSelection(nodes.genesis, answer, choice, from), signal);
}

export async function* select(nodes: Nodes, choice: Choice, from: number, outer?: AbortSignal): AsyncGenerator<Selection, never, undefined> {
  for (const followers = new Rota(nodes, TIMEOUT_MS, outer); ;) {
    const selection = await followers.ask((link, signal) => fetchSelection(nodes, link, choice, from, signal), UNSIGNED).catch((error: unknown) => {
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
      followers.idle(from);
      await followers.pause();
    } else {
      followers.reach(Number(selection.time) / STAMPS_PER_MS);
      from = selection.next;
      yield selection;
    }
  }
}
