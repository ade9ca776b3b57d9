// A node that has refused a transaction keeps the later ones waiting, since other nodes may have admitted it.
// Only the client hears from them all, so it releases the transaction once that has its outcome or has lost its turn.
// Any sooner, and a node that has it could still have it ordered behind the later ones.
import type { ErrorCode } from "./errors.js";
import type { Pending } from "./flight.js";
import { MAX_FRAME_ITEMS, releaseFrame } from "./frames.js";
import type { Link, Nodes } from "./nodes.js";

const HOLDING: readonly ErrorCode[] = ["busy", "rate_limited", "behind", "expiry_too_far"];

/** Only another copy can end the wait behind it. Its replay is widely refused, and nobody can say what became of the copy on the connections that ended. */
export function stalled({ relayed, links, faulty }: Nodes, { flight, passed, refusers, takers }: Pending): boolean {
  if (relayed || passed || !flight.cutOff || !refusers?.size || (takers?.size ?? 0) <= faulty) return false;
  return refusers.size >= links.length - faulty || links.every((link) => !link.connection || refusers.has(link));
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

  /** For one that ends as refused. A node that is silent may be keeping it waiting, and would admit it behind later calls. */
  withdraw(pending: Pending): void {
    for (const link of pending.flight.carriers) if (!pending.refusals?.has(link)) (pending.holders ??= new Set()).add(link);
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
