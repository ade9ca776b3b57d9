// Reads the feed filtered by account, from one follower at a time.
import { type AccountPage, verifyAccountPage } from "./found.js";
import type { Link, Nodes } from "./nodes.js";
import { longPoll, Rota } from "./rota.js";

/** A follower answers within 10 s, even if the account is idle. */
const TIMEOUT_MS = 15_000;

async function fetchPage(nodes: Nodes, link: Link, account: string, from: number, signal: AbortSignal): Promise<AccountPage> {
  const answer = await longPoll(link, `/v1/calls?account=${account}&from=${from}`, signal, (path) => link.doors.get(path, signal));
  const page = await nodes.seats.verified(link, () => verifyAccountPage(nodes.genesis, answer, account, "from", from), signal);
  for (const { receipt } of page.calls) await nodes.seats.anchor(link, receipt.certificate, signal);
  return page;
}

export async function* followAccount(nodes: Nodes, account: string, from: number, outer?: AbortSignal): AsyncGenerator<AccountPage, never, undefined> {
  for (const followers = new Rota(nodes, TIMEOUT_MS, outer); ;) {
    const page = await followers.ask((link, signal) => fetchPage(nodes, link, account, from, signal));
    if (page.next > from) {
      from = page.next;
      yield page;
    } else {
      await followers.pause();
    }
  }
}
