import type { CheckedCall } from "./bundle/draft.js";
import { CALL_OVERHEAD } from "./bundle/header.js";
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

/** How many transactions something counts as, against one account's rate. */
export interface Share {
  /** In hex. */
  readonly account: string;
  readonly weight: number;
}

/** The part of a stream's calls that nodes ask it not to sign: of those within their account's usual rate, and of the rest. */
export interface Cutback {
  readonly usual: number;
  readonly rest: number;
}

export const NO_CUTBACK: Cutback = { usual: 0, rest: 0 };

const weigh = (bytes: number) => Math.max(bytes / UNIT_BYTES, 1);

export const shareOf = ({ account, bytes }: Transaction): Share => ({ account: toHex(account), weight: weigh(bytes.length) });

export const shareOfCall = ({ account, payload }: CheckedCall): Share => ({ account, weight: weigh(CALL_OVERHEAD + payload.length) });

/** Holds each account to its usual rate plus the nodes' advice. It learns usual rates from what passes while there is no advice. */
export class Throttle {
  /** Stops the learning, as advice does. */
  overloaded = false;
  /** Like `#paid`, at the usual rate alone. */
  readonly #offered = new Map<string, number>();
  /** By when each account will have earned what it sent. */
  readonly #paid = new Map<string, number>();
  /** What each account has sent, fading over `MEMORY_MS`. */
  readonly #sent = new Map<string, number>();
  /** The time that `#sent` covers, which fades with it. */
  #coveredMs = 0;
  #sweptAt: number | undefined;

  /**
   * Reports whether to send calls that go together or not at all. `now` is in milliseconds on a monotonic clock, `advice` in
   * transactions a second or Infinity, and `lot` from 0 up to 1 and as good as random.
   */
  pass(now: number, advice: number, lot: number, shares: readonly Share[]): boolean {
    const elapsed = now - (this.#sweptAt ??= now), learning = advice === Infinity && !this.overloaded;
    if (elapsed > 2 * BURST_MS) {
      this.#sweptAt = now;
      for (const [account, paid] of this.#paid) if (paid < now) this.#paid.delete(account);
      if (learning) this.#fade(Math.exp(-elapsed / MEMORY_MS));
    }
    if (advice === Infinity) {
      for (const { account, weight } of learning ? shares : []) {
        const sent = this.#sent.get(account) ?? 0;
        if (sent > 0 || this.#sent.size < MAX_ACCOUNTS) this.#sent.set(account, sent + weight);
      }
      return true;
    }
    if (shares.some(({ account }) => (this.#paid.get(account) ?? now) > now + BURST_MS)) return false;
    for (const { account, weight } of shares) {
      const rate = this.#usual(this.#sent.get(account) ?? 0) + Math.max(advice, LIGHT_RATE);
      this.#paid.set(account, Math.max(this.#paid.get(account) ?? now, now) + weight * 1000 / rate);
    }
    // Light accounts are too many to count, so below their rate they draw lots.
    return LIGHT_RATE * lot < advice;
  }

  /** Reports whether a transaction's account offers no more than its usual rate. In an overload, call it for every transaction, sent or not. */
  steady(now: number, share: Share): boolean {
    return this.#withinUsual(now, share, true);
  }

  /** Reports whether a cutback holds back calls that go together. They have the mean of their parts, and one lot, as in `pass`. */
  cutsBack(now: number, { usual, rest }: Cutback, lot: number, shares: readonly Share[]): boolean {
    if (usual + rest === 0) return false;
    return shares.reduce((sum, share) => sum + share.weight * ((this.#withinUsual(now, share, false) ? usual : rest) - lot), 0) > 0;
  }

  /** Takes a share from its account's usual rate, and reports whether that had any left. With `debt`, it takes it even if not. */
  #withinUsual(now: number, { account, weight }: Share, debt: boolean): boolean {
    const sent = this.#sent.get(account) ?? 0;
    if (sent < LEAST_SENT || this.#coveredMs < 1000) return false; // A new client's first burst is no rate.
    const costMs = weight * 1000 / this.#usual(sent), slackMs = BURST_MS + Math.min(CHANCE_CALLS * costMs, 1000);
    const aheadMs = Math.max((this.#offered.get(account) ?? now) - now, 0);
    if (debt || aheadMs <= slackMs) this.#offered.set(account, now + Math.min(aheadMs, 2 * slackMs) + costMs);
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
export function lotOf(id: string): number {
  return parseInt(id.slice(-8, -2), 16) / 2 ** 24;
}
