// An operator that does not get a transaction from its client learns of it from the others, when they choose.
// If more than f are missed, one of them is honest, and the promises on order no longer protect the caller.
//
// An operator is reached if it was sent a copy, has sent a Head since, and has neither refused that copy nor held it back.
// A dead line is as silent as a live one, so the client asks for those Heads, and a receipt waits for them.
import { BEAT_MS } from "./connection.js";
import type { Pending } from "./flight.js";
import type { Link, Nodes } from "./nodes.js";

/** A receipt that waits to know its mark. */
interface Unmarked {
  readonly sentAt: number;
  /** The beat in which it came. */
  readonly beat: number;
  /** How many more operators must confirm it, and those that still may. */
  lacking: number;
  readonly unsure: Set<Link>;
  readonly deliver: (tooFew: boolean) => void;
}

/** Passes receipts on in the order in which they came, each once its mark is known. The twin of client/sender/reach.go. */
export class Marks {
  readonly #waiting = new Set<Unmarked>();
  #beat = 0;
  #timer: ReturnType<typeof setInterval> | undefined;

  constructor(private readonly nodes: Nodes) {}

  get size(): number {
    return this.#waiting.size;
  }

  /** `from` gave the receipt. Without it the sending had ended before, and only what `noteReach` saw counts. */
  add(pending: Pending, from: Link | undefined, deliver: Unmarked["deliver"]): void {
    const { relayed, links, faulty } = this.nodes, { flight, hearers } = pending, unsure = new Set<Link>();
    let lacking = relayed ? 0 : links.length - faulty;
    for (const link of links) {
      const sent = from !== undefined && link.connection !== undefined && flight.wrote.has(link) && !turnedDown(pending, link);
      if (hearers?.has(link) || (sent && (link === from || link.confirms(flight.attemptAt)))) lacking--;
      else if (sent) unsure.add(link);
    }
    if (lacking > 0) for (const link of unsure) link.askToConfirm();
    this.#waiting.add({ sentAt: flight.attemptAt, beat: this.#beat, lacking, unsure, deliver });
    if (this.#waiting.size === 1) this.settle();
  }

  /** Passes on the receipts whose operators have answered, or are late. */
  settle(): void {
    for (const receipt of this.#waiting) {
      for (const link of receipt.unsure) {
        if (link.confirms(receipt.sentAt)) receipt.lacking--;
        else if ((this.#beat - receipt.beat) * BEAT_MS > link.confirmMs) link.refresh();
        else if (link.connection) continue;
        receipt.unsure.delete(link);
      }
      if (receipt.lacking > 0 && receipt.unsure.size >= receipt.lacking && !this.nodes.closed) {
        this.#timer ??= setInterval(() => { this.#beat++; this.settle(); }, BEAT_MS);
        return;
      }
      this.#waiting.delete(receipt);
      receipt.deliver(receipt.lacking > 0);
    }
    clearInterval(this.#timer);
    this.#timer = undefined;
  }
}

function turnedDown({ refusers, delayers }: Pending, link: Link): boolean {
  return refusers?.has(link) === true || delayers?.has(link) === true;
}

/** Records that a node was reached, if it was, before the copy that it has is replaced or forgotten. */
export function noteReach(link: Link, pending: Pending): void {
  const { flight } = pending;
  if (flight.carriers.has(link) && link.headAt >= flight.attemptAt && !turnedDown(pending, link)) (pending.hearers ??= new Set()).add(link);
}

/** Notes that a transaction waits at a node behind an earlier one. */
export function noteHeld(link: Link, pending: Pending | undefined): void {
  if (pending) (pending.delayers ??= new Set()).add(link);
}
