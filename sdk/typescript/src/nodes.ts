import { messageOf, TidewaterError } from "./errors.js";
import type { Head, NodeFrame } from "./frames.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import { Stream } from "./stream.js";
import { sleep } from "./wait.js";

const FIRST_REDIAL_MS = 50, LAST_REDIAL_MS = 1000;
const FIRST_PENALTY_MS = 5000, LAST_PENALTY_MS = 300_000;
const STAMPS_PER_MS = 10_000n;

/** What the client knows of one node. */
export class Link {
  /** Set from the node's first Head until the connection ends. */
  stream: Stream | undefined;
  head: Head | undefined;
  /** The transactions a second that it asks of each account, on this connection. */
  advice = Infinity;
  /** The node's clock less this machine's. */
  clockOffsetMs = 0;
  /** How long connecting took, which stands in for distance. */
  distanceMs = Infinity;
  avoidedUntil = 0;
  /** Why the last connection ended. */
  problem: string | undefined;
  #penaltyMs = FIRST_PENALTY_MS;

  constructor(readonly url: string) {}

  /** Puts the node last among those asked for proofs, for longer each time. It still gets every transaction. */
  avoid(): void {
    const now = performance.now();
    if (now < this.avoidedUntil) return;
    if (now > this.avoidedUntil + LAST_PENALTY_MS) this.#penaltyMs = FIRST_PENALTY_MS;
    this.avoidedUntil = now + this.#penaltyMs;
    this.#penaltyMs = Math.min(2 * this.#penaltyMs, LAST_PENALTY_MS);
  }
}

export interface Listener {
  /** A rejection ends the connection, and counts against the node. */
  frame(link: Link, frame: NodeFrame): Promise<void>;
  lost(link: Link): void;
}

/** A connection to each node, kept up until `closing` aborts, and the choice of whom to ask. */
export class Nodes {
  readonly links: readonly Link[];
  /** The nodes are relays, which forward, and not the operators themselves. */
  readonly relayed: boolean;
  /** How many of them may lie. Nothing is known of relays, so each one's word counts. */
  readonly faulty: number;
  readonly #closing = new AbortController();
  readonly #closers = new Set<() => void>();

  constructor(readonly genesis: Genesis, relays: readonly string[] = []) {
    this.relayed = relays.length > 0;
    this.faulty = this.relayed ? 0 : genesis.faulty;
    this.links = (this.relayed ? relays : genesis.operators.map(({ clientUrl }) => clientUrl)).map((url) => {
      if (!/^https?:\/\/[^/]/.test(url)) json.refuse(`the address "${url}"`, "an http or https URL");
      return new Link(url.replace(/\/+$/, ""));
    });
  }

  start(listener: Listener): void {
    for (const link of this.links) void this.#keep(link, listener);
  }

  close(): void {
    this.#closing.abort(new TidewaterError("closed", "the client was closed"));
    for (const closer of this.#closers) closer();
  }

  /** Rejects with the reason if the client is closed. */
  checkOpen(): void {
    this.#closing.signal.throwIfAborted();
  }

  /** Returns a signal that aborts when the client closes, when `signal` does, or on release. */
  scope(signal?: AbortSignal): { signal: AbortSignal; release: () => void } {
    // One listener each on a shared signal would pass Node's warning level at eleven.
    const own = new AbortController(), closing = this.#closing.signal;
    const abort = () => { own.abort(closing.aborted ? closing.reason : signal?.reason); };
    this.#closers.add(abort);
    signal?.addEventListener("abort", abort);
    if (closing.aborted || signal?.aborted) abort();
    return {
      signal: own.signal,
      release: () => {
        this.#closers.delete(abort);
        signal?.removeEventListener("abort", abort);
        abort();
      },
    };
  }

  /** All the nodes, with the best to ask first. */
  ranked(): Link[] {
    const now = performance.now();
    const rank = (link: Link) => (!link.head ? 3 : !link.head.ready ? 2 : link.avoidedUntil > now ? 1 : 0);
    return this.links.toSorted((a, b) => rank(a) - rank(b) || a.distanceMs - b.distanceMs || 0);
  }

  /** The nodes that can take a frame now, with the best first. */
  writable(): Link[] {
    return this.ranked().filter(({ stream }) => stream?.writable);
  }

  /** A size of the feed that an honest node has reached. */
  size(): number {
    return this.links.map(({ head }) => head?.size ?? 0).sort((a, b) => b - a)[this.faulty] ?? 0;
  }

  /**
   * The transactions a second to keep each account to, or infinity. Operators must be f+1 to lower it, so that liars
   * cannot hold the client back. Relays come with no such bound, and must all agree.
   */
  advice(): number {
    const rates = this.links.filter(({ stream }) => stream?.speaking).map(({ advice }) => advice).sort((a, b) => a - b || 0);
    return rates.at(this.relayed ? -1 : this.faulty) ?? Infinity;
  }

  /** Unix milliseconds by the nodes' median clock, or by this machine's while liars could hold the median. */
  now(): number {
    const offsets = this.links.filter(({ head }) => head?.ready).map((link) => link.clockOffsetMs).sort((a, b) => a - b);
    // A relay could otherwise stretch the life of what is signed, and send it when it likes.
    const trusted = !this.relayed && offsets.length > 2 * this.faulty;
    return Date.now() + (trusted ? (offsets[offsets.length >> 1] ?? 0) : 0);
  }

  async #keep(link: Link, listener: Listener): Promise<void> {
    const { signal } = this.scope();
    let stream: Stream | undefined;
    signal.addEventListener("abort", () => stream?.close());
    for (let pause = FIRST_REDIAL_MS; !signal.aborted; pause = Math.min(2 * pause, LAST_REDIAL_MS)) {
      const began = performance.now();
      try {
        stream = new Stream(this.genesis, link.url);
        await stream.greet();
        link.distanceMs = performance.now() - began;
        await this.#read(link, stream, listener);
      } catch (error) {
        link.problem = messageOf(error);
        if (link.stream) link.avoid();
      }
      stream?.close();
      link.stream = link.head = undefined;
      link.advice = Infinity;
      listener.lost(link);
      if (performance.now() - began > LAST_REDIAL_MS) pause = FIRST_REDIAL_MS;
      await sleep(pause * (0.5 + Math.random() / 2), signal);
    }
  }

  async #read(link: Link, stream: Stream, listener: Listener): Promise<never> {
    for (;;) {
      const frame = await stream.next();
      if (frame.kind === "head") {
        link.stream = stream;
        link.head = frame;
        link.clockOffsetMs = Number(frame.clock / STAMPS_PER_MS) - Date.now();
      } else if (frame.kind === "advice") {
        link.advice = frame.rate || Infinity;
      } else {
        await listener.frame(link, frame);
      }
    }
  }
}
