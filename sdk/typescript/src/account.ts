// Adds each call's receipt to an account's selections.
import { messageOf, TidewaterError } from "./errors.js";
import { type AccountPage, type Found, verifyFound } from "./found.js";
import type { Link, Nodes } from "./nodes.js";
import type { Entry } from "./proof.js";
import { Rota } from "./select.js";
import type { Selection } from "./selection.js";

const AT_ONCE = 16;

async function find(nodes: Nodes, link: Link, { position, id }: Entry, signal: AbortSignal): Promise<Found> {
  const answer = await link.doors.get(`/v1/positions/${position}`, signal).catch((error: unknown) => {
    throw error instanceof TidewaterError && error.code === "pruned" ? error : new TidewaterError("unreachable", messageOf(error));
  });
  return nodes.seats.verified(link, () => verifyFound(nodes.genesis, answer, id), signal);
}

export async function* withReceipts(nodes: Nodes, selections: AsyncGenerator<Selection, never, undefined>, outer?: AbortSignal): AsyncGenerator<AccountPage, never, undefined> {
  const followers = new Rota(nodes, outer);
  for await (const { calls, next } of selections) {
    for (let first = 0; first < Math.max(calls.length, 1); first += AT_ONCE) {
      const wanted = calls.slice(first, first + AT_ONCE);
      const found = await followers.ask((link, signal) => Promise.all(wanted.map((entry) => find(nodes, link, entry, signal))));
      yield { calls: found, next: calls[first + AT_ONCE]?.position ?? next };
    }
  }
  throw new TidewaterError("closed", "the selections have ended");
}
