// The twin of protocol/advice's bucket and weights.
import type { CheckedCall } from "./bundle/draft.js";
import { CALL_OVERHEAD } from "./bundle/header.js";
import { toHex } from "./bytes.js";
import type { Transaction } from "./transaction.js";

/** How far ahead of its allowance a client may be as it sends. So copies go before new calls, and a light account's before a busy one's. Cancels always go. */
export const CALL_BURST_MS = 250, RESEND_BURST_MS = 500;
const LIGHT_BURST_MS = 375, MAX_DEBT_MS = 2000;
/** An account is light while it offers at most so much of the allowance. */
const LIGHT_PART = 1 / 8;
/** The longest transaction that counts as one. */
const UNIT_BYTES = 256;

/** How many transactions something counts as, and whose they are. */
export interface Share {
  /** In hex. */
  readonly account: string;
  readonly weight: number;
}

const weigh = (bytes: number) => Math.max(bytes / UNIT_BYTES, 1);

export const shareOf = ({ account, bytes }: Transaction): Share => ({ account: toHex(account), weight: weigh(bytes.length) });

export const shareOfCall = ({ account, payload }: CheckedCall): Share => ({ account, weight: weigh(CALL_OVERHEAD + payload.length) });

/** Holds a client to its allowance, in weight a second. Zero is no limit. */
export class Bucket {
  #rate = 0;
  /** The weight that the rate has yet to pay for. */
  #debt = 0;
  #settledAt = 0;
  /** By the first byte of a key, when a light part of the rate will have covered what its account has offered. */
  readonly #offered = new Map<string, number>();

  setRate(now: number, rate: number): void {
    if (rate === this.#rate) return;
    this.#settle(now);
    // A fall makes a long debt at most twice as long, as at a door.
    if (this.#rate > 0) this.#debt = Math.min(this.#debt, rate * Math.max(MAX_DEBT_MS / 1000, 2 * this.#debt / this.#rate));
    this.#rate = rate;
  }

  /** Charges for calls, unless the client is over `burstMs` ahead. So calls of any weight can go together. */
  take(now: number, weight: number, burstMs: number): boolean {
    this.#settle(now);
    if (this.#debt > this.#rate * burstMs / 1000) return false;
    if (this.#rate > 0) this.#debt += weight;
    return true;
  }

  /** Notes an account's new calls, whether or not they will be sent, and returns the burst to take them with. It needs a rate. */
  burstOf(now: number, account: string, weight: number): number {
    const slot = account.slice(0, 2), ahead = Math.max((this.#offered.get(slot) ?? 0) - now, 0);
    this.#offered.set(slot, now + Math.min(ahead + 1000 * weight / (LIGHT_PART * this.#rate), MAX_DEBT_MS));
    return ahead > CALL_BURST_MS ? CALL_BURST_MS : LIGHT_BURST_MS;
  }

  /** Charges for calls that go in any case. */
  force(now: number, weight: number): void {
    this.#settle(now);
    this.#debt = Math.max(this.#debt, Math.min(this.#debt + weight, this.#rate * MAX_DEBT_MS / 1000));
  }

  #settle(now: number): void {
    [this.#debt, this.#settledAt] = [Math.max(this.#debt - this.#rate * Math.max(now - this.#settledAt, 0) / 1000, 0), now];
  }
}
