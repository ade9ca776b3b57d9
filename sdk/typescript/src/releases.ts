// A node that has refused a transaction keeps the later ones waiting, since other nodes may have admitted it.
// Only the client hears from them all, so it releases the transaction once that has its outcome, has lost its turn, or is at a standstill.
import type { ErrorCode } from "./errors.js";
import type { Pending } from "./flight.js";
import { MAX_FRAME_ITEMS, releaseFrame } from "./frames.js";
import type { Link, Nodes } from "./nodes.js";

const HOLDING: readonly ErrorCode[] = ["busy", "rate_limited", "behind", "expiry_too_far"];

/**
 * It is refused as widely as a verdict takes. If it has none, an earlier copy may have been admitted, or a relay is silent,
 * and nothing else would end the wait before it expires.
 */
export function stalled({ relayed, links, faulty }: Nodes, { holders }: Pending): boolean {
  if (!holders?.size) return false;
  return relayed || holders.size >= links.length - faulty || links.every((link) => !link.stream || holders.has(link));
}

export class Releases {
  /** What each node is yet to be told of. */
  readonly #due = new Map<Link, string[]>();

  /** `pending` is unset if the transaction has its outcome already. */
  refused(link: Link, id: string, code: ErrorCode, pending: Pending | undefined): void {
    if (!HOLDING.includes(code)) return;
    if (pending) (pending.holders ??= new Set()).add(link);
    else this.#queue(link, id);
  }

  release({ holders, transaction }: Pending): void {
    for (const link of holders ?? []) this.#queue(link, transaction.id);
    holders?.clear();
  }

  lost(link: Link): void {
    this.#due.delete(link);
  }

  /** Tells the nodes. That can wait for as long as nothing is pending. */
  flush(): void {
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
