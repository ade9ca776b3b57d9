// Any relay may claim a longer feed than there is. If that counted against the others, a reader would leave the honest ones.
// So a relay owes only what it claims itself, and what a certificate proves. The twin of client/progress.go.
import { latestResult } from "./lookup.js";
import { type Link, type Nodes, STAMPS_PER_MS } from "./nodes.js";

/** The least time between two searches for a certificate, so that a liar causes few. */
const SEEK_PAUSE_MS = 1000;

/** How far a feed has got. The time is in Unix milliseconds. */
export interface Progress {
  readonly size: number;
  readonly time: number;
}

/** What one reader may ask of each node. */
export class Dues {
  #proved: Progress = { size: 0, time: 0 };
  #seekAt = 0;

  constructor(private readonly nodes: Nodes) {}

  /** What the nodes' Heads say together. */
  claimed(): Progress {
    return { size: this.nodes.size(), time: this.nodes.time() };
  }

  /** What a node can give by now, if it is honest and current. */
  owed({ head }: Link): Progress {
    if (!this.nodes.relayed) return this.claimed();
    return { size: Math.max(head?.size ?? 0, this.#proved.size), time: Math.max(Number(head?.time ?? 0) / STAMPS_PER_MS, this.#proved.time) };
  }

  /** Asks relays, in the background, to prove their claim that the feed is past the reader. */
  check(claimed: Progress, reader: Progress): void {
    const { nodes } = this, short = reader.size < claimed.size;
    if (!nodes.relayed || nodes.links.length < 2 || performance.now() < this.#seekAt || (!short && reader.time >= claimed.time)) return;
    this.#seekAt = Infinity;
    void latestResult(nodes, ({ size, time }) => size > reader.size || (!short && Number(time) / STAMPS_PER_MS > reader.time)).then((result) => {
      this.#seekAt = performance.now() + SEEK_PAUSE_MS;
      if (result) this.#proved = { size: Math.max(this.#proved.size, result.size), time: Math.max(this.#proved.time, Number(result.time) / STAMPS_PER_MS) };
    });
  }
}
