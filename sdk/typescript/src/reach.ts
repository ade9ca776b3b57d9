// An operator that does not get a transaction from its client learns of it from the others, when they choose.
// If more than f are missed, one of them is honest, and the promises on order no longer protect the caller.
import type { Pending } from "./flight.js";
import type { Link, Nodes } from "./nodes.js";

/**
 * Reports whether more than f operators missed a transaction by the time its receipt came from `from`. An operator
 * missed it if it got no copy, refused it, held it back, or has left a probe unanswered since the call. Later probes
 * do not count: after a stall of the client's own line, their answers race the receipt.
 */
export function reachedTooFew({ relayed, links, faulty }: Nodes, { flight, refusers, delayers, takers }: Pending, from: Link): boolean {
  if (relayed) return false;
  let missed = 0;
  for (const link of links) {
    const silent = link !== from && link.silentSince(flight.madeAt);
    // The fate of a later copy says nothing if the operator took an earlier one.
    const late = (refusers?.has(link) === true || delayers?.has(link) === true) && !takers?.has(link);
    if (!flight.wrote.has(link) || silent || late) missed++;
  }
  return missed > faulty;
}

/** Notes that a transaction waits at a node behind an earlier one. */
export function noteHeld(link: Link, pending: Pending | undefined): void {
  if (pending) (pending.delayers ??= new Set()).add(link);
}
