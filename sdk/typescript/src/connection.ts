import { openSocket } from "#platform";
import type { Route } from "./doors.js";
import { TidewaterError } from "./errors.js";
import { type ClientFrame, Decoder, type Head, type NodeFrame, watchFrame } from "./frames.js";
import type { Genesis } from "./genesis.js";
import { Shown } from "./passes.js";
import { MAX_NODE_FRAME, type Socket } from "./platform/socket.js";

// Silence is counted at beats, so that a busy or suspended program does not blame the node. What a beat is late by counts
// only at the next, when the socket has been read in between.
export const BEAT_MS = 50;
// A browser cannot stop reading a WebSocket. Past this much unread, the connection is closed and what came is kept.
const MAX_UNREAD_BYTES = 16 << 20, MAX_UNREAD_FRAMES = 16_384;
/**
 * The most that may wait in a socket, where it cannot be taken back. The sender keeps the rest, and skips calls that
 * end meanwhile.
 */
const MAX_UNSENT_BYTES = 1 << 20;

/** Counts one connection's frames of calls. */
export class Tally {
  /** The node sends Tallies. One of release 0.6.0 does not. */
  offered = false;
  written = 0;
  /** How many were written before the last probe, which makes the node count them. */
  probed = 0;
  /** How many the node has admitted or refused. */
  counted = 0;
}

/** One connection to a node. */
export class Connection {
  /** It ended because its reader was slow, through no fault of the node. */
  overflowed = false;
  /** It has shared the line with a side connection since the node last spoke, so an answer may take twice as long. */
  shared = false;
  /** The URLs that the node listed as it opened. */
  doors: string[] = [];
  connectMs = 0;
  /** The frames written since the node last spoke. */
  unanswered = 0;
  readonly tally = new Tally();
  readonly shown = new Shown();
  readonly #socket: Socket;
  readonly #decoder: Decoder;
  readonly #unread: Uint8Array[] = [];
  #unreadBytes = 0;
  /** The first Head, until it has been read. */
  #head: Head | undefined;
  /** Runs only while the node owes an answer. */
  #timer: ReturnType<typeof setInterval> | undefined;
  #overdueMs = 0;
  readonly #dialledAt = performance.now();
  #spokeAt = performance.now();
  #spokeOn = Date.now();
  #failure: Error | undefined;
  #wake: (() => void) | undefined;

  constructor(private readonly genesis: Genesis, readonly route: Route) {
    this.#decoder = new Decoder(genesis);
    this.#socket = openSocket(route, {
      message: (frame) => { this.#receive(frame); },
      closed: (cause) => { this.close(cause); },
    });
  }

  /** Waits for the node's Hello and first Head. Nothing may be sent before them. */
  async greet(limitMs: number): Promise<void> {
    const began = performance.now(), hello = await this.next(limitMs);
    if (hello.kind === "error") throw new TidewaterError(hello.code, hello.message, { hearsay: true });
    if (hello.kind !== "hello" || hello.version !== 1) {
      throw new TidewaterError("unsupported_version", "the node does not speak version 1", { hearsay: true });
    }
    if (hello.network !== this.genesis.network) {
      throw new TidewaterError("wrong_network", `the node is on network ${hello.network}`, { hearsay: true });
    }
    this.connectMs = performance.now() - began;
    while (!this.#head) {
      const frame = await this.next(limitMs);
      if (frame.kind === "doors") this.doors = frame.urls;
      if (frame.kind === "tally") this.tally.offered = true;
      if (frame.kind === "head") this.#head = frame;
    }
  }

  /** Returns the next frame. It rejects once the connection has ended and all that came has been read, or after `limitMs` of silence. */
  async next(limitMs?: number): Promise<NodeFrame> {
    for (;;) {
      const head = this.#head, bytes = head ? undefined : this.#unread.shift();
      this.#head = undefined;
      if (head) return head;
      if (bytes) {
        this.#unreadBytes -= bytes.length;
        const frame = this.#decoder.decode(bytes);
        this.shown.hear(frame);
        return frame;
      }
      if (this.#failure) throw this.#failure;
      if (limitMs) this.#expect(limitMs);
      await new Promise<void>((resolve) => (this.#wake = resolve));
    }
  }

  /** Asks for a Head, unless the node already owes an answer. */
  probe(limitMs: number): void {
    if (this.#timer !== undefined) return;
    this.#expect(limitMs);
    this.tally.probed = this.tally.written;
    this.send(watchFrame([]));
  }

  #expect(limitMs: number): void {
    if (this.#failure) return;
    let beatAt = Infinity, lateMs = 0; // The question may not have left before the first beat.
    this.#timer ??= setInterval(() => {
      const now = performance.now();
      this.#overdueMs += BEAT_MS + lateMs;
      [beatAt, lateMs] = [now, Math.max(now - beatAt - BEAT_MS, 0)];
      if (this.#overdueMs >= (this.shared ? 2 * limitMs : limitMs)) this.close(`the node has been silent for ${Math.round(limitMs)} ms, and owes an answer`);
    }, BEAT_MS);
  }

  get ageMs(): number {
    return performance.now() - this.#dialledAt;
  }

  /** How long the node has owed an answer. */
  get overdueMs(): number {
    return this.#overdueMs;
  }

  /**
   * The time since the node last spoke. It takes the longer of two readings, because the monotonic clock may stop in a
   * sleep and the wall clock can be set.
   */
  get silenceMs(): number {
    return Math.max(performance.now() - this.#spokeAt, Math.abs(Date.now() - this.#spokeOn));
  }

  get writable(): boolean {
    return !this.#failure && this.#socket.bufferedAmount < MAX_UNSENT_BYTES;
  }

  send(frame: ClientFrame): void {
    this.unanswered++;
    if (!this.#failure) this.#socket.send(frame);
  }

  close(cause = "the client closed the connection"): void {
    if (this.#failure) return;
    this.#failure = new TidewaterError("unreachable", cause);
    clearInterval(this.#timer);
    this.#socket.close();
    this.#wake?.();
  }

  #receive(frame: Uint8Array): void {
    if (this.#failure) return;
    if (frame.length > MAX_NODE_FRAME) {
      this.close("the node sent a frame over the limit");
      return;
    }
    clearInterval(this.#timer);
    [this.#timer, this.#overdueMs, this.unanswered, this.#spokeAt, this.#spokeOn] = [undefined, 0, 0, performance.now(), Date.now()];
    this.shared = false;
    this.#unreadBytes += frame.length;
    if (this.#unread.push(frame) > MAX_UNREAD_FRAMES || this.#unreadBytes > MAX_UNREAD_BYTES) {
      this.overflowed = true;
      this.close("frames came faster than they were read");
    }
    this.#wake?.();
  }
}
