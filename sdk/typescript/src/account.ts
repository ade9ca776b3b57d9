// Reads an account's selections, and gets each call's receipt from one follower at a time.
import { TidewaterError } from "./errors.js";
import { type AccountPage, type Found, verifyAccountPage } from "./found.js";
import type { Link, Nodes } from "./nodes.js";
import { longPoll, Rota } from "./rota.js";
import { select } from "./select.js";
import { Choice } from "./selection.js";

/** A follower answers within 10 s, even if the account is idle. */
const TIMEOUT_MS = 15_000;

async function fetchPage(nodes: Nodes, link: Link, account: string, from: number, signal: AbortSignal): Promise<AccountPage> {
  const answer = await longPoll(link, `/v1/calls?account=${account}&from=${from}`, signal, (path) => link.doors.get(path, signal));
  const page = await nodes.seats.verified(link, () => verifyAccountPage(nodes.genesis, answer, account, "from", from), signal);
  for (const { receipt } of page.calls) await nodes.seats.anchor(link, receipt.certificate, signal);
  return page;
}

/** Returns the first few of an account's calls at these positions, with their receipts. */
async function fetchCalls(nodes: Nodes, link: Link, account: string, positions: number[], signal: AbortSignal): Promise<Found[]> {
  const [first = 0] = positions, { calls, next } = await fetchPage(nodes, link, account, first, signal);
  const astray = calls.findIndex(({ receipt }, index) => receipt.entry.position !== positions[index]), found = astray < 0 ? calls : calls.slice(0, astray);
  if (found.length > 0) return found;
  throw next > first ? new TidewaterError("bad_proof", `the follower leaves out the call at position ${first}`) : new TidewaterError("behind", `the follower has yet to reach position ${first}`);
}

export async function* followAccount(nodes: Nodes, account: string, from: number, outer?: AbortSignal): AsyncGenerator<AccountPage, never, undefined> {
  const followers = new Rota(nodes, TIMEOUT_MS, outer), selections = select(nodes, new Choice({ account }), from, outer);
  try {
    for (;;) {
      const { value: selection } = await selections.next(), wanted = selection.calls.map(({ position }) => position);
      do {
        const calls = wanted.length > 0 ? await followers.ask((link, signal) => fetchCalls(nodes, link, account, wanted, signal)) : [];
        wanted.splice(0, calls.length);
        yield { calls, next: wanted[0] ?? selection.next };
      } while (wanted.length > 0);
    }
  } finally {
    await selections.return(undefined as never);
  }
}
