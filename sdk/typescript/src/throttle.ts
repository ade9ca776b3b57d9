import { toHex } from "./bytes.js";
import type { Transaction } from "./transaction.js";

/** How far an account may run ahead of the advice. */
const BURST_MS = 250;
/** Accounts that send no more than this each second count as equally light. */
const LIGHT_RATE = 8;

/** The longest transaction that counts as one. */
const UNIT_BYTES = 256;
/** An account's usual rate is `HEADROOM` times its mean over about `MEMORY_MS`, as the operators reckon it. */
export const HEADROOM = 1.25, MEMORY_MS = 15_000;
/** The most accounts whose usual rates are learnt. */
const MAX_ACCOUNTS = 16_384;
/** An account needs so many recent transactions to count as steady, and may run so many further ahead by chance. */
const LEAST_SENT = 4, CHANCE_CALLS = 12;

/** Returns how many transactions one counts as. */
export function weigh(transaction: Transaction): number {
  return Math.max(transaction.bytes.length / UNIT_BYTES, 1);
}

/** Holds each account to its usual rate plus the nodes' advice. It learns usual rates from what passes while there is no advice. */
export class Throttle {
  /** Stops the learning, as advice does. */
  overloaded = false;
  /** Like `#paid`, for what `steady` was asked about. */
  readonly #offered = new Map<string, number>();
  /** By when each account will have earned what it sent. */
  readonly #paid = new Map<string, number>();
  /** What each account has sent, fading over `MEMORY_MS`. */
  readonly #sent = new Map<string, number>();
  /** The time that `#sent` covers, which fades with it. */
  #coveredMs = 0;
  #sweptAt: number | undefined;

  /** Reports whether to send a transaction. `now` is in milliseconds on a monotonic clock, and `advice` in transactions a second, or Infinity. */
  pass(now: number, advice: number, transaction: Transaction): boolean {
    const elapsed = now - (this.#sweptAt ??= now), learning = advice === Infinity && !this.overloaded;
    if (elapsed > 2 * BURST_MS) {
      this.#sweptAt = now;
      for (const [account, paid] of this.#paid) if (paid < now) this.#paid.delete(account);
      if (learning) this.#fade(Math.exp(-elapsed / MEMORY_MS));
    }
    const account = toHex(transaction.account), sent = this.#sent.get(account) ?? 0;
    const weight = weigh(transaction);
    if (advice === Infinity) {
      if (learning && (sent > 0 || this.#sent.size < MAX_ACCOUNTS)) this.#sent.set(account, sent + weight);
      return true;
    }
    const paid = Math.max(this.#paid.get(account) ?? now, now);
    if (paid > now + BURST_MS) return false;
    this.#paid.set(account, paid + weight * 1000 / (this.#usual(sent) + Math.max(advice, LIGHT_RATE)));
    // Light accounts are too many to count, so below their rate they draw lots.
    return LIGHT_RATE * lot(transaction.id) < advice;
  }

  /** Reports whether a transaction's account offers no more than its usual rate. In an overload, call it for every transaction, sent or not. */
  steady(now: number, transaction: Transaction): boolean {
    const account = toHex(transaction.account), sent = this.#sent.get(account) ?? 0;
    if (sent < LEAST_SENT || this.#coveredMs < 1000) return false; // A new client's first burst is no rate.
    const costMs = weigh(transaction) * 1000 / this.#usual(sent), slackMs = BURST_MS + Math.min(CHANCE_CALLS * costMs, 1000);
    const aheadMs = Math.max((this.#offered.get(account) ?? now) - now, 0);
    this.#offered.set(account, now + Math.min(aheadMs, 2 * slackMs) + costMs);
    return aheadMs <= slackMs;
  }

  #usual(sent: number): number {
    return HEADROOM * sent * 1000 / Math.max(this.#coveredMs, 1000);
  }

  #fade(kept: number): void {
    this.#offered.clear();
    this.#coveredMs = this.#coveredMs * kept + MEMORY_MS * (1 - kept);
    for (const [account, sent] of this.#sent) {
      if (sent * kept < 1) this.#sent.delete(account);
      else this.#sent.set(account, sent * kept);
    }
  }
}

/** A number from 0 up to 1, from the hash in an ID. */
function lot(id: string): number {
  return parseInt(id.slice(-8, -2), 16) / 2 ** 24;
}
