// The twin of protocol/advice/budget.go.

/** By default a budget earns `RATE` transactions each millisecond. Each receipt earns it `SHARE`. */
const RATE = 1, SHARE = 0.1;

/** Keeps the work that trouble causes, such as resends, to a small share of the work that succeeds. It counts transactions. */
export class Budget {
  #debt = 0;
  #settledAt = 0;

  constructor(private readonly rate = RATE) {}

  /** Reports whether the debt is under `credit`, and if so adds `cost` to it. `now` is in milliseconds on a monotonic clock. */
  take(now: number, cost: number, credit: number): boolean {
    this.repay(this.rate * Math.max(now - this.#settledAt, 0));
    this.#settledAt = now;
    if (this.#debt >= credit) return false;
    this.#debt += cost;
    return true;
  }

  /** Notes that calls got their receipts. */
  earn(receipts: number): void {
    this.repay(SHARE * receipts);
  }

  /** Takes back the cost of work that proved to be needed. */
  repay(cost: number): void {
    this.#debt = Math.max(this.#debt - cost, 0);
  }
}
