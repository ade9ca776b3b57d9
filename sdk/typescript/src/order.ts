// Tracks the order of the client's format 1 calls. Writing them in order is not enough: a relay may forward a call
// before it knows that the previous one was refused, and nodes may lie. Resending the earlier call could then put an
// order behind its own cancel, so the client tells the caller instead. Only a later call of the same account stops a
// resend, because one client may serve many traders. Every swap is marked on the receipt.
import { toHex } from "./bytes.js";
import type { Flight, Pending } from "./flight.js";
import type { Link } from "./nodes.js";

/** How long after one refusal the next may come, since a door holds them for a heartbeat. */
const REFUSAL_LAG_MS = 500;
/** A review reads all that is pending, so it is not made more often. */
const REVIEW_MS = 20;

/** What the client keeps of an account while it has pending transactions. */
export interface Account {
  readonly name: string;
  pending: number;
  /** The turn of its latest call that has a position. */
  placed: number;
}

/** A later call of its account has a position. */
export function overtaken({ account, turn }: Pending): boolean {
  return (account?.placed ?? 0) > turn;
}

export class Order {
  readonly #accounts = new Map<string, Account>();
  /**
   * The calls that have positions, sorted by both turn and position. Of those older than every pending call, only the
   * last is kept.
   */
  readonly #placed: { turn: number; position: number }[] = [];
  /** The newest call to have had a receipt. */
  #lastPlaced = 0;
  /** The calls that are no longer sent but may yet get a position, each with the oldest turn that was pending as it came here. */
  readonly #lingering = new Map<Pending, number>();
  #copies = 0;
  #reviewedAt = -Infinity;

  /** `flights` are in the order of the calls. */
  constructor(private readonly flights: ReadonlySet<Flight>, private readonly relayed: boolean) {}

  join(pending: Pending): void {
    if (pending.question || !pending.transaction) return;
    const name = toHex(pending.transaction.account), account = this.#accounts.get(name) ?? { name, pending: 0, placed: 0 };
    if (account.pending++ === 0) this.#accounts.set(name, account);
    pending.account = account;
  }

  /** Keeps a call's turn after it has left, until the function that this returns is called. */
  linger(pending: Pending): () => void {
    const [oldest] = this.flights;
    if (pending.account) pending.account.pending++;
    this.#lingering.set(pending, oldest?.firstTurn ?? 0);
    return () => {
      this.#lingering.delete(pending);
      this.leave(pending);
    };
  }

  leave({ account }: Pending): void {
    if (account && --account.pending === 0) this.#accounts.delete(account.name);
    if (this.#accounts.size === 0) this.#placed.length = 0;
  }

  /** Notes a position, and reports whether it keeps the order of the client's calls. */
  place({ account, turn }: Pending, position: number): boolean {
    if (!account) return true;
    account.placed = Math.max(account.placed, turn);
    this.#lastPlaced = Math.max(this.#lastPlaced, turn);
    const placed = this.#placed, [oldest] = this.flights, [floor = oldest?.firstTurn ?? 0] = this.#lingering.values();
    const bygone = placed.findIndex((other) => other.turn >= floor);
    placed.splice(0, (bygone < 0 ? placed.length : bygone) - 1);
    const at = placed.findLastIndex((other) => other.turn < turn) + 1;
    if ((placed[at - 1]?.position ?? -1) > position || (placed[at]?.position ?? Infinity) < position) return false;
    placed.splice(at, 0, { turn, position });
    return true;
  }

  refused(pending: Pending, link: Link): void {
    const { flight } = pending;
    if (!flight.wrote.has(link) || pending.refusers?.has(link)) return;
    if ((pending.refusers ??= new Set()).add(link).size === 1 && this.relayed) flight.disputedAt = performance.now();
  }

  /** Notes that a node is being sent a copy. */
  copied(flight: Flight, link: Link): void {
    flight.wrote.set(link, ++this.#copies);
    if (!flight.refused) return;
    for (const { passed, refusals, refusers } of flight.pending) if (!passed) for (const answers of [refusals, refusers]) answers?.delete(link);
  }

  /**
   * Marks as `passed` the transactions that have lost their turn. Reports whether the rest may be sent now, which is
   * false while refusals of later calls may still come.
   */
  sift(flight: Flight): boolean {
    const now = performance.now(), { disputedAt } = flight;
    if (disputedAt === undefined && flight.firstTurn > this.#lastPlaced) return true;
    if (disputedAt !== undefined) {
      if (now - this.#reviewedAt >= REVIEW_MS) this.#review(now);
      else if (this.#reviewedAt < disputedAt) return false;
    }
    for (const pending of flight.pending) {
      if (pending.passed || !(pending.contested === true || overtaken(pending))) continue;
      if (!overtaken(pending) && now - (disputedAt ?? 0) < REFUSAL_LAG_MS) return false;
      pending.passed = [...flight.wrote.keys()];
      flight.passed++;
    }
    return true;
  }

  /** Finds the contested transactions, in one pass from the newest. */
  #review(now: number): void {
    this.#reviewedAt = now;
    // For each account and node, the latest copy of a later call that was not refused.
    const admitted = new Map<Account, Map<Link, number>>();
    for (const flight of [...this.flights].reverse()) {
      for (const pending of [...flight.pending].reverse()) {
        const { account, passed, refusers } = pending;
        pending.contested = false;
        if (passed || !account || account.pending === 1) continue;
        const latest = admitted.get(account) ?? new Map<Link, number>();
        admitted.set(account, latest);
        let passers = 0;
        for (const [link, copy] of flight.wrote) {
          const later = latest.get(link) ?? 0;
          if (!refusers?.has(link)) latest.set(link, Math.max(later, copy));
          else if (later >= copy) passers++;
        }
        pending.contested = passers > 0;
      }
    }
  }
}
