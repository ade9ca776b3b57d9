import type { Nodes } from "./nodes.js";
import { sleep } from "./wait.js";

/** A jump is over the first of these, and the operators have the second to say what time it is. */
const JUMP_MS = 1000, PATIENCE_MS = 1000;

const wallLeadMs = () => Date.now() - performance.now();

/**
 * Notices that the wall clock has jumped against the stopwatch. If the machine has slept, the wall clock is
 * right, and if it was set, the stopwatch is. Only the operators can tell which, and an idle client hears nothing from them.
 */
export class Jumps {
  #leadMs = wallLeadMs();
  #asking: Promise<void> | undefined;

  constructor(private readonly nodes: Nodes) {}

  /** Returns nothing if `nodes.now()` may be used at once, and otherwise what to wait for. */
  settling(): Promise<void> | undefined {
    if (!this.#asking && !this.nodes.relayed && Math.abs(wallLeadMs() - this.#leadMs) > JUMP_MS) {
      this.#leadMs = wallLeadMs();
      this.#asking = this.#ask().finally(() => (this.#asking = undefined));
    }
    return this.#asking;
  }

  /** If too few answer, the connections have most likely died in a sleep, and the wall clock stands. */
  async #ask(): Promise<void> {
    const { links, faulty } = this.nodes, began = performance.now();
    for (const link of links) link.connection?.probe(link.patienceMs);
    while (links.filter(({ connection, heardAt }) => connection && heardAt <= began).length > faulty && performance.now() - began < PATIENCE_MS) await sleep(2);
  }
}
