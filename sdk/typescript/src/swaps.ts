// Finds the receipts of an `unordered` client that break the order of its calls.
import type { Pending } from "./flight.js";

export class Swaps {
  /** The calls that may yet get a position, oldest first. */
  readonly #open = new Set<Pending>();
  /**
   * The calls that have positions, sorted by both serial number and position. Of those older than every open call,
   * only the last is kept.
   */
  readonly #placed: { serial: number; position: number }[] = [];

  join(pending: Pending): void {
    if (pending.transaction && !pending.question) this.#open.add(pending);
  }

  leave(pending: Pending): void {
    if (this.#open.delete(pending) && this.#open.size === 0) this.#placed.length = 0;
  }

  /** Notes an open call's position, and reports whether it keeps the order. */
  place(pending: Pending, position: number): boolean {
    const placed = this.#placed, [oldest] = this.#open, { serial } = pending;
    if (!oldest || !this.#open.has(pending)) return true;
    const bygone = placed.findIndex((other) => other.serial >= oldest.serial);
    placed.splice(0, (bygone < 0 ? placed.length : bygone) - 1);
    const at = placed.findLastIndex((other) => other.serial < serial) + 1;
    if ((placed[at - 1]?.position ?? -1) > position || (placed[at]?.position ?? Infinity) < position) return false;
    placed.splice(at, 0, { serial, position });
    return true;
  }
}
