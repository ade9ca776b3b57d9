// A call that all but f nodes refuse soon gives up its turn, or one silent liar could hold up the connection for good.
// But after an outage answers and relays take seconds, and a call that one node admitted would be ordered behind later
// ones. No liar can cause an outage. So in its aftermath a call keeps its turn for as long as any node may have it.
// The twin of client/sender/outage.go.
import type { Pending } from "./flight.js";
import type { Nodes } from "./nodes.js";

/** How long all clients replay their backlogs: the usual life of a call. */
const AFTERMATH_MS = 10_000;

/** The last time at which more than f operators were down or behind. */
export class Outage {
  /** There has been a time without one, so the client is not merely starting. */
  #served = false;
  #endedAt = -Infinity;

  /** Follows a change in what is known of the nodes. */
  note({ links, faulty, relayed }: Nodes): void {
    if (links.filter(({ connection, behind }) => !connection || behind).length <= faulty) {
      this.#served = !relayed;
      this.#endedAt = Math.min(this.#endedAt, performance.now());
    } else if (this.#served) this.#endedAt = Infinity;
  }

  /** Reports whether a transaction keeps its turn, because some node kept a copy waiting, or did not refuse one. */
  keeps({ flight, takers, delayers, refusers }: Pending): boolean {
    if (flight.madeAt > this.#endedAt + AFTERMATH_MS) return false;
    return [...flight.wrote.keys()].some((link) => takers?.has(link) === true || delayers?.has(link) === true || (flight.carriers.has(link) && !refusers?.has(link)));
  }
}
