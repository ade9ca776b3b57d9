// A node that has refused a transaction keeps the later ones waiting, since other nodes may have admitted it.
// Only the client hears from them all, so it releases the transaction once that has its outcome or has lost its turn.
// Any sooner, and a node that has it could still have it ordered behind the later ones.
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

/** Only another copy can end the wait behind it. Its replay is widely refused, and nobody can say what became of the copy on the connections that ended. */
export function stalled(nodes: Nodes, pending: Pending): boolean {
  const { flight, passed, takers } = pending;
  return !nodes.relayed && !passed && flight.cutOff && (takers?.size ?? 0) > nodes.faulty && widelyRefused(nodes, pending);
}

export class Releases {
  /** One that has ended may be waiting in a node's queue. */
  urgent = false;
  /** What each node is yet to be told of. */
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

  /** For one that ends as refused or overtaken. A node that is silent may be keeping it waiting, and would admit it behind later calls. */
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
