// The twin of protocol/advice/window.go. Both play the scenarios in that package's testdata.
import { HEADROOM, MEMORY_MS } from "./throttle.js";

/** How many calls a client may always have open. */
export const WINDOW_FLOOR = 64;
/** This and two ticks are how much longer than usual a receipt may take. The deaths of f operators can add 300 ms, and that is no overload. */
const LAG_LIMIT_MS = 500;
/** A client is to blame for an overload if it offers more than usual, or gets more refusals than this for each receipt. */
const MANY_REFUSALS = 0.25;

/** Measures the rate of a client's calls, sent or not. */
class Offer {
  /** Calls a second, over about a second. */
  #lately = 0;
  /** The calls made outside overloads, and the time in which they were. Both fade over `MEMORY_MS`. */
  #calm = 0;
  #coveredMs = 0;

  constructor(private at: number) {}

  add(now: number, calls: number, calm: boolean): void {
    const elapsed = now - this.at, kept = Math.exp(-elapsed / MEMORY_MS);
    [this.at, this.#lately] = [now, this.#lately * Math.exp(-elapsed / 1000) + calls];
    if (calm) [this.#calm, this.#coveredMs] = [this.#calm * kept + calls, this.#coveredMs * kept + MEMORY_MS * (1 - kept)];
  }

  /** Whether the client offers more than its usual rate. A new one that starts with a flood does. */
  get surging(): boolean {
    return this.#lately > HEADROOM * 1000 * this.#calm / Math.max(this.#coveredMs, MEMORY_MS / 4);
  }
}

/**
 * Bounds a client's open calls of format 1 in an overload, to as many as lately got receipts in one horizon: its usual wait and a limit on lag.
 * That holds while operators say busy and the client is to blame. Any other has room for two horizons, and loses nothing
 * until its calls have been too many for one and the oldest has waited for two.
 * Times are milliseconds on one monotonic clock.
 */
export class CallWindow {
  #lagMs = 0;
  /** The shortest recent wait. */
  #usualMs: number;
  /** The shortest wait since `#sampledAt`. */
  #leastMs = Infinity;
  #sampledAt: number;
  #receiptAt = -Infinity;
  /** Receipts a millisecond, and refusals as busy. */
  #rate = 0;
  #refused = 0;
  /** When the last receipt or busy came. */
  #answeredAt: number;
  /** Set when calls are long overdue, and when operators say busy. Both last while there is a queue and no room. */
  #stalled = false;
  #overloaded = false;
  readonly #offer: Offer;
  /** When there was last room for a call, when there was none, and when the network last showed a queue. */
  #roomyAt: number;
  #fullAt = 0;
  #queuedAt = 0;

  constructor(now: number, tickMs: number) {
    this.setTick(tickMs);
    this.#offer = new Offer(now);
    this.#usualMs = 2 * this.#lagMs;
    this.#sampledAt = this.#answeredAt = this.#roomyAt = now;
  }

  /** Takes the network's tick, which a handover can change. */
  setTick(tickMs: number): void {
    this.#lagMs = LAG_LIMIT_MS + 2 * tickMs;
  }

  /** The wait beyond which a call is late. */
  get #horizonMs(): number {
    return this.#usualMs + this.#lagMs;
  }

  /** Whether operators have lately said busy, and the window has been full since. */
  get overloaded(): boolean {
    return this.#overloaded;
  }

  get #blamed(): boolean {
    return this.#overloaded && (this.#offer.surging || this.#refused > MANY_REFUSALS * this.#rate);
  }

  /** The wait for which the window has room. */
  get #reachMs(): number {
    return (this.#blamed ? 1 : 2) * this.#horizonMs;
  }

  /** Reports whether to send a frame of so many calls, while `open` others await an outcome and the oldest has waited so long. */
  admit(now: number, calls: number, open: number, oldestMs: number): boolean {
    this.#offer.add(now, calls, !this.#overloaded);
    const horizon = this.#horizonMs;
    if (oldestMs > this.#usualMs + this.#lagMs / 2) this.#queuedAt = now;
    if (now - Math.min(this.#fullAt, this.#queuedAt) > horizon) this.#stalled = this.#overloaded = false;
    if (open < Math.max(this.#rate * this.#reachMs, WINDOW_FLOOR)) {
      this.#roomyAt = now;
      return true;
    }
    this.#fullAt = now;
    if (oldestMs > this.#reachMs && now - this.#roomyAt > horizon) this.#stalled = true;
    return !this.#stalled && !this.#blamed;
  }

  /** Notes that calls got their receipts. */
  receipt(now: number, waitMs: number, calls = 1): void {
    // The first receipts after an outage are all late, and say nothing of the way. So they begin a sample, and end none.
    if (now - Math.max(this.#receiptAt, this.#sampledAt) > 4 * this.#horizonMs) this.#sampledAt = now;
    this.#receiptAt = now;
    this.#count(now, calls, 0);
    [this.#leastMs, this.#usualMs] = [Math.min(this.#leastMs, waitMs), Math.min(this.#usualMs, waitMs)];
    if (now - this.#sampledAt < 4 * this.#horizonMs) return;
    // A full window keeps waits near its reach, which must not pass for usual. If all are beyond it, the way has grown longer.
    const calm = !this.#stalled && !this.#overloaded;
    if (calm || this.#leastMs > this.#reachMs) this.#usualMs = this.#leastMs;
    [this.#leastMs, this.#sampledAt] = [Infinity, now];
  }

  /** Notes that more operators than can lie refused a call as busy. */
  busy(now: number): void {
    this.#count(now, 0, 1);
    [this.#overloaded, this.#fullAt, this.#queuedAt] = [true, now, now];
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
