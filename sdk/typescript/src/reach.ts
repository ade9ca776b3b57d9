// An operator that does not get a transaction from its client learns of it from the others, when they choose.
// If more than f are missed, one of them is honest, and the promises on order no longer protect the caller.
import type { Pending } from "./flight.js";
import type { Link, Nodes } from "./nodes.js";

/**
 * Reports whether, as `from` proves its position, more than f operators had no copy, refused it or have left a probe unanswered
 * since the call. A later probe proves nothing: after a stall of the client's own line, its answer races the receipt.
 */
export function reachedTooFew({ relayed, links, faulty }: Nodes, { flight, refusers, takers }: Pending, from: Link): boolean {
  if (relayed) return false;
  let missed = 0;
  for (const link of links) {
    const silent = link !== from && link.silentSince(flight.madeAt);
    // The refusal of a later copy says nothing if the operator took an earlier one.
    const refused = refusers?.has(link) === true && !takers?.has(link);
    if (!flight.wrote.has(link) || silent || refused) missed++;
  }
  return missed > faulty;
}
