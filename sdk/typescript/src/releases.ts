// A node that has refused a transaction holds back the later ones, because other nodes may have admitted it. Only the
// client hears from all nodes. So the client sends a Release once the transaction has its outcome or has lost its turn.
// An earlier Release could let the transaction be ordered behind the later ones.
import { inBundle } from "./bundle/header.js";
import { fromHex } from "./bytes.js";
import type { ErrorCode } from "./errors.js";
import type { Pending } from "./flight.js";
import { MAX_FRAME_ITEMS, releaseFrame } from "./frames.js";
import type { Link, Nodes } from "./nodes.js";

const HOLDING: readonly ErrorCode[] = ["busy", "rate_limited", "behind", "expiry_too_far"];

/** All but f nodes, or all that are connected, have refused its last copy. */
export function widelyRefused({ links, faulty }: Nodes, { refusers }: Pending): boolean {
  if (!refusers?.size) return false;
  return refusers.size >= links.length - faulty || links.every((link) => !link.connection || refusers.has(link));
}

/**
 * Reports whether only another copy can unblock the later calls. That is so when the replay was widely refused, but a
 * copy on a lost connection may have been admitted, or after an outage any copy.
 */
export function stalled(nodes: Nodes, pending: Pending): boolean {
  const { flight, passed, takers } = pending;
  if (nodes.relayed || passed || !widelyRefused(nodes, pending)) return false;
  return (flight.cutOff && (takers?.size ?? 0) > nodes.faulty) || nodes.lastOutage.keeps(pending);
}

export class Releases {
  /** A transaction that has ended may still be in a node's queue, so `flush` must run soon. */
  urgent = false;
  /** The IDs that have yet to be released at each node. */
  readonly #due = new Map<Link, string[]>();

  /** `pending` is unset if the transaction has its outcome already. */
  refused(link: Link, id: string, code: ErrorCode, pending: Pending | undefined): void {
    if (!HOLDING.includes(code)) return;
    // A refused bundle holds nothing back.
    if (pending?.transaction) (pending.holders ??= new Set()).add(link);
    else if (!inBundle(fromHex(id))) this.#queue(link, id);
  }

  release({ holders, id }: Pending): void {
    for (const link of holders ?? []) this.#queue(link, id);
    holders?.clear();
  }

  /**
   * Withdraws a transaction that ends as refused or overtaken. A node that has not answered may still have it queued,
   * and would admit it behind later calls.
   */
  withdraw(pending: Pending): void {
    for (const link of pending.flight.carriers) {
      if (pending.refusals?.has(link)) continue;
      (pending.holders ??= new Set()).add(link);
      this.urgent = true;
    }
  }

  lost(link: Link): void {
    this.#due.delete(link);
  }

  /** Tells the nodes. That can wait for as long as nothing is pending or urgent. */
  flush(): void {
    this.urgent = false;
    for (const link of this.#due.keys()) this.#tell(link);
  }

  #queue(link: Link, id: string): void {
    const ids = this.#due.get(link) ?? [];
    this.#due.set(link, ids);
    if (ids.push(id) === MAX_FRAME_ITEMS) this.#tell(link);
  }

  #tell(link: Link): void {
    link.send(releaseFrame(this.#due.get(link) ?? []));
    this.#due.delete(link);
  }
}
