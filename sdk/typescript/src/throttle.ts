import { toHex } from "./bytes.js";
import type { Transaction } from "./transaction.js";

/** How far an account may run ahead of the advice. */
const BURST_MS = 250;
/** Accounts that send no more than this each second count as equally light. */
const LIGHT_RATE = 8;

/** Holds each account to the nodes' advice. It remembers only accounts that passed within a second of the last. */
export class Throttle {
  /** By when each account will have earned what it sent. */
  readonly #paid = new Map<string, number>();
  #sweptAt = 0;

  /** Reports whether to send a transaction. `now` is in milliseconds on a monotonic clock, and `advice` in transactions a second. */
  pass(now: number, advice: number, transaction: Transaction): boolean {
    if (now - this.#sweptAt > 2 * BURST_MS) {
      this.#sweptAt = now;
      for (const [account, paid] of this.#paid) if (paid < now) this.#paid.delete(account);
    }
    const account = toHex(transaction.account), paid = Math.max(this.#paid.get(account) ?? now, now);
    if (paid > now + BURST_MS) return false;
    this.#paid.set(account, paid + 1000 / Math.max(advice, LIGHT_RATE));
    // Light accounts are too many to count, so below their rate they draw lots.
    return LIGHT_RATE * lot(transaction.id) < advice;
  }
}

/** A number from 0 up to 1, from the same bytes of the ID as the operators use. */
function lot(id: string): number {
  return parseInt(id.slice(-8, -2), 16) / 2 ** 24;
}
