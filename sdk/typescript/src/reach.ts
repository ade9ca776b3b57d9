// An operator that does not get a transaction from its client learns of it from the others, when they choose.
// If more than f are missed, one of them is honest, and the promises on order no longer protect the caller.
//
// An operator is reached if its Tally covers a frame that carried a copy, and it did not turn that copy away.
// A dead line is as silent as a live one, so the client asks for Tallies, and a receipt waits for them.
import { BEAT_MS, type Tally } from "./connection.js";
import type { Link, Nodes } from "./nodes.js";

/** A frame of calls, by its number on one connection. */
export interface Copy {
  readonly link: Link;
  readonly tally: Tally;
  readonly number: number;
  /** When the call that it belongs to was made. */
  madeAt?: number;
}

const counted = ({ tally, number }: Copy) => tally.counted >= number;

/** What is known of who got one transaction or bundle. */
export class Reach {
  /** The copies that were not refused. */
  #copies: Copy[] = [];
  /** Those that refused their last copy. */
  #refusers: Set<Link> | undefined;
  readonly #sentAt = performance.now();
  #endedAt = Infinity;
  /** The operators that lacked an earlier bundle of its chain when this was sent, and when that one ended. */
  #gates: Map<Link, number> | undefined;

  /** `before` is of the bundle that this one comes after. */
  constructor(private before?: Reach) {}

  add(copy: Copy): void {
    this.#copies.push(copy);
    this.#refusers?.delete(copy.link);
  }

  /** Notes a refusal, or that a copy came too late. That word comes before the Tally that counts the copy. */
  refused(link: Link): void {
    this.#copies = this.#copies.filter((copy) => copy.tally !== link.connection?.tally || counted(copy));
    (this.#refusers ??= new Set()).add(link);
  }

  /** Notes that later bundles wait for this one no longer. */
  end(): void {
    this.#endedAt = Math.min(this.#endedAt, performance.now());
  }

  /** Takes over the operators at which it had to wait for an earlier bundle, and lets go of those bundles. */
  inherit(links: readonly Link[]): void {
    const heirs: [heir: Reach, before: Reach][] = this.before ? [[this, this.before]] : [];
    for (const [, before] of heirs) if (before.before) heirs.push([before, before.before]);
    for (const [heir, before] of heirs.reverse()) {
      const takers = new Set(before.#copies.filter((copy) => counted(copy) || stands(copy)).map(({ link }) => link));
      for (const link of links) {
        const until = takers.has(link) ? before.#gates?.get(link) ?? -Infinity : Math.min(before.#endedAt, performance.now());
        if (until > heir.#sentAt) (heir.#gates ??= new Map()).set(link, until);
      }
      heir.before = undefined;
    }
  }

  /** Returns the operators that were reached, and for each that may yet say so, a copy to ask about. Calls made after `until` do not count. */
  audience(until = Infinity): { sure: Set<Link>; unsure: Map<Link, Copy> } {
    const sure = new Set<Link>(), unsure = new Map<Link, Copy>();
    for (const copy of this.#copies) {
      if (this.#gates?.has(copy.link) || (copy.madeAt ?? 0) > until) continue;
      if (counted(copy)) sure.add(copy.link);
      else if (stands(copy) && !sure.has(copy.link)) unsure.set(copy.link, copy);
    }
    return { sure, unsure };
  }

  /** Counts the nodes that have confirmed their last copy, and not refused it since. */
  takers(): number {
    const last = new Map(this.#copies.map((copy) => [copy.link, copy]));
    return [...last.values()].filter((copy) => counted(copy) && !this.#refusers?.has(copy.link)).length;
  }

  /** Counts the connected operators that have not been sent a copy. */
  unwritten(links: readonly Link[]): number {
    return links.filter((link) => link.connection && !this.#refusers?.has(link) && !this.#copies.some((copy) => copy.link === link)).length;
  }
}

/** A Tally of its frame may still come. */
const stands = ({ link, tally }: Copy) => tally.offered && link.connection?.tally === tally;

/** A receipt that waits to know its mark. */
interface Unmarked {
  readonly id: string;
  readonly reach: Reach;
  /** The beat in which it came. */
  readonly beat: number;
  /** How many operators it must have reached. */
  readonly needed: number;
  readonly until: number;
  readonly deliver: (tooFew: boolean) => void;
}

/** Passes receipts on in the order in which they came, each once its mark is known. The twin of client/sender/reach.go. */
export class Marks {
  readonly #fresh = new Set<Unmarked>();
  /** Their receipts come long before their copies can be confirmed, and are out of turn anyway. */
  readonly #repeats = new Set<Unmarked>();
  /** A refusal can come after the receipt. A call and its repeats each have a reach. */
  readonly #byId = new Map<string, Reach[]>();
  #beat = 0;
  #timer: ReturnType<typeof setInterval> | undefined;

  constructor(private readonly nodes: Nodes) {}

  get size(): number {
    return this.#fresh.size + this.#repeats.size;
  }

  /** The receipt of a `repeat` is of an earlier sending, and may come before all the copies are written. One that was made after `until` had no part in it. */
  add(id: string, reach: Reach, repeat: boolean, deliver: Unmarked["deliver"], until = Infinity): void {
    const { relayed, links, faulty } = this.nodes, { sure, unsure } = reach.audience(until);
    const needed = relayed ? 0 : links.length - faulty - (repeat ? reach.unwritten(links) : 0);
    if (sure.size < needed) for (const [link, { number }] of unsure) link.askForTally(number);
    const queue = repeat ? this.#repeats : this.#fresh;
    queue.add({ id, reach, beat: this.#beat, needed, until, deliver });
    this.#byId.set(id, [...this.reachesOf(id), reach]);
    if (queue.size === 1) this.settle();
  }

  reachesOf(id: string): readonly Reach[] {
    return this.#byId.get(id) ?? [];
  }

  /** Passes on the receipts whose operators have answered, or are late. */
  settle(): void {
    for (const queue of [this.#fresh, this.#repeats]) {
      for (const receipt of queue) {
        const tooFew = this.#judge(receipt);
        if (tooFew === undefined) break;
        queue.delete(receipt);
        const others = this.reachesOf(receipt.id).filter((reach) => reach !== receipt.reach);
        if (others.length > 0) this.#byId.set(receipt.id, others);
        else this.#byId.delete(receipt.id);
        receipt.deliver(tooFew);
      }
    }
    if (this.size > 0) {
      this.#timer ??= setInterval(() => { this.#beat++; this.settle(); }, BEAT_MS);
      return;
    }
    clearInterval(this.#timer);
    this.#timer = undefined;
  }

  /** Returns the mark, or nothing while Tallies that could change it may still come. */
  #judge({ reach, beat, needed, until }: Unmarked): boolean | undefined {
    reach.inherit(this.nodes.links);
    const { sure, unsure } = reach.audience(until);
    if (sure.size >= needed) return false;
    let awaited = 0;
    for (const [link, { number }] of unsure) {
      link.askForTally(number);
      if ((this.#beat - beat) * BEAT_MS > link.confirmMs) link.refresh();
      else awaited++;
    }
    return sure.size + awaited < needed || this.nodes.closed || undefined;
  }
}
