import type { Nodes } from "./nodes.js";
import { sleep } from "./wait.js";

/** A change of over `JUMP_MS` is a jump. The operators then have `PATIENCE_MS` to give their time. */
const JUMP_MS = 1000, PATIENCE_MS = 1000;

const wallLeadMs = () => Date.now() - performance.now();

/**
 * Notices that the wall clock has jumped against the monotonic clock. After a sleep the wall clock is right. After the
 * wall clock was set, the monotonic clock is right. Only the operators can tell which happened, and they send an idle
 * client nothing.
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

  /**
   * Asks the operators for the time. If too few answer, the client trusts the wall clock, because a sleep has probably
   * killed the connections.
   */
  async #ask(): Promise<void> {
    const { links, faulty } = this.nodes, began = performance.now();
    for (const link of links) link.connection?.probe(link.patienceMs);
    while (links.filter(({ connection, heardAt }) => connection && heardAt <= began).length > faulty && performance.now() - began < PATIENCE_MS) await sleep(2);
  }
}
