// The twin of protocol/advice/window.go. Both play the scenarios in that package's testdata.

/** How many calls a client may always have open. */
export const WINDOW_FLOOR = 64;
/** This and two ticks are how much longer than usual a receipt may take. The deaths of f operators can add 300 ms, and that is no overload. */
const LAG_LIMIT_MS = 500;
/** A window tightens once there are more refusals than this for each receipt. */
const FEW_REFUSALS = 0.05;

/**
 * Bounds a client's open calls in an overload, to as many as lately got receipts in one horizon: its usual wait and a limit on lag.
 * That holds once operators refuse more than a few of its calls as busy. Until then it has twice the room, and loses
 * nothing unless its calls have been too many for a horizon and the oldest has waited for two.
 * Times are milliseconds on one monotonic clock.
 */
export class CallWindow {
  readonly #lagMs: number;
  /** The shortest recent wait. */
  #usualMs: number;
  /** The shortest wait since `#sampledAt`. */
  #leastMs = Infinity;
  #sampledAt: number;
  /** Receipts a millisecond, and refusals as busy. */
  #rate = 0;
  #refused = 0;
  /** When the last receipt or busy came. */
  #answeredAt: number;
  /** An engaged window holds back what it has no room for. A tight one has room for one horizon, and not two. */
  #engaged = false;
  #tight = false;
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

  /** The wait for which the window has room. */
  get #reachMs(): number {
    return (this.#tight ? 1 : 2) * this.#horizonMs;
  }

  /** Reports whether to send a frame, while `open` calls await an outcome and the oldest has waited so long. */
  admit(now: number, open: number, oldestMs: number): boolean {
    const horizon = this.#horizonMs;
    if (oldestMs > this.#usualMs + this.#lagMs / 2) this.#queuedAt = now;
    if (now - Math.min(this.#fullAt, this.#queuedAt) > horizon) this.#engaged = this.#tight = false;
    if (open < Math.max(this.#rate * this.#reachMs, WINDOW_FLOOR)) {
      this.#roomyAt = now;
      return true;
    }
    this.#fullAt = now;
    if (oldestMs > this.#reachMs && now - this.#roomyAt > horizon) this.#engaged = true;
    return !this.#engaged;
  }

  /** Notes that a call got its receipt. */
  receipt(now: number, waitMs: number): void {
    this.#count(now, 1, 0);
    this.#leastMs = Math.min(this.#leastMs, waitMs);
    this.#usualMs = Math.min(this.#usualMs, waitMs);
    if (now - this.#sampledAt < 4 * this.#horizonMs) return;
    // An engaged window keeps waits near its reach, which must not pass for usual. If all are beyond it, the way has grown longer.
    if (!this.#engaged || this.#leastMs > this.#reachMs) this.#usualMs = this.#leastMs;
    [this.#leastMs, this.#sampledAt] = [Infinity, now];
  }

  /** Notes that more operators than can lie refused a call as busy. */
  busy(now: number): void {
    this.#count(now, 0, 1);
    if (this.#tight || this.#refused > FEW_REFUSALS * this.#rate) [this.#engaged, this.#tight, this.#fullAt, this.#queuedAt] = [true, true, now, now];
  }

  /** Averages the answers over about a horizon. A long silence counts as a short one: it shows a stall or an idle client, and not what the network carries. */
  #count(now: number, receipts: number, refusals: number): void {
    const memory = this.#horizonMs;
    const kept = Math.exp(-Math.min(now - this.#answeredAt, this.#lagMs / 2) / memory);
    this.#rate = this.#rate * kept + receipts / memory;
    this.#refused = this.#refused * kept + refusals / memory;
    this.#answeredAt = now;
  }
}
