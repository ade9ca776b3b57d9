// The twin of protocol/advice/window.go. Both play the scenarios in that package's testdata.

/** How many calls a client may always have open. */
export const WINDOW_FLOOR = 64;
/** This and two ticks are how much longer than usual a receipt may take. The deaths of f operators can add 300 ms, and that is no overload. */
const LAG_LIMIT_MS = 500;

/**
 * Bounds a client's open calls in an overload, to as many as lately got receipts in one horizon: its usual wait and a limit on lag.
 * It holds nothing back until operators say busy, or calls have been too many for two horizons and the oldest is late.
 * Times are milliseconds on one monotonic clock.
 */
export class CallWindow {
  readonly #lagMs: number;
  /** The shortest recent wait. */
  #usualMs: number;
  /** The shortest wait since `#sampledAt`. */
  #leastMs = Infinity;
  #sampledAt: number;
  /** Receipts a millisecond. */
  #rate = 0;
  /** When the last receipt or busy came. */
  #answeredAt: number;
  #engaged = false;
  /** When there was last room for a call, when there was none, and when the network last showed a queue. */
  #roomyAt: number;
  #fullAt = 0;
  #queuedAt = 0;

  constructor(now: number, tickMs: number) {
    this.#lagMs = LAG_LIMIT_MS + 2 * tickMs;
    this.#usualMs = 2 * this.#lagMs;
    this.#sampledAt = this.#answeredAt = this.#roomyAt = now;
  }

  /** The wait beyond which a call is late. */
  get #horizonMs(): number {
    return this.#usualMs + this.#lagMs;
  }

  /** Reports whether to send a frame, while `open` calls await an outcome and the oldest has waited so long. */
  admit(now: number, open: number, oldestMs: number): boolean {
    const horizon = this.#horizonMs;
    if (oldestMs > this.#usualMs + this.#lagMs / 2) this.#queuedAt = now;
    if (now - Math.min(this.#fullAt, this.#queuedAt) > horizon) this.#engaged = false;
    if (open < Math.max(this.#rate * horizon, WINDOW_FLOOR)) {
      this.#roomyAt = now;
      return true;
    }
    this.#fullAt = now;
    if (oldestMs > horizon && now - this.#roomyAt > 2 * horizon) this.#engaged = true;
    return !this.#engaged;
  }

  /** Notes that a call got its receipt. */
  receipt(now: number, waitMs: number): void {
    this.#count(now, 1);
    this.#leastMs = Math.min(this.#leastMs, waitMs);
    this.#usualMs = Math.min(this.#usualMs, waitMs);
    if (now - this.#sampledAt < 4 * this.#horizonMs) return;
    // An engaged window keeps waits near the horizon, which must not pass for usual. If all are beyond it, the way has grown longer.
    if (!this.#engaged || this.#leastMs > this.#horizonMs) this.#usualMs = this.#leastMs;
    [this.#leastMs, this.#sampledAt] = [Infinity, now];
  }

  /** Notes that more operators than can lie refused a call as busy. */
  busy(now: number): void {
    this.#count(now, 0);
    [this.#engaged, this.#fullAt, this.#queuedAt] = [true, now, now];
  }

  /** Averages the receipts over about a horizon. A long silence counts as a short one: it shows a stall or an idle client, and not what the network carries. */
  #count(now: number, receipts: number): void {
    const memory = this.#horizonMs;
    this.#rate = this.#rate * Math.exp(-Math.min(now - this.#answeredAt, this.#lagMs / 2) / memory) + receipts / memory;
    this.#answeredAt = now;
  }
}
