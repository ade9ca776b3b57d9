import { openSocket } from "#platform";
import { TidewaterError } from "./errors.js";
import { type ClientFrame, Decoder, type NodeFrame } from "./frames.js";
import type { Genesis } from "./genesis.js";
import { MAX_NODE_FRAME, type Socket } from "./platform/socket.js";

// Silence is counted in beats and not read off a clock, so that a busy or suspended program does not blame the node.
const BEAT_MS = 250, SILENT_BEATS = 16;
/** A Head is due every beat, or every fourth if it says that it is slow. It stands until three have been missed. */
const HEAD_BEATS = 3, SLOW_HEAD_BEATS = 12;
// A browser cannot stop reading a WebSocket. Past this much unread, the connection is closed and what came is kept.
const MAX_UNREAD_BYTES = 16 << 20, MAX_UNREAD_FRAMES = 16_384;
const MAX_UNSENT_BYTES = 16 << 20;

/** One connection to a node. */
export class Stream {
  /** It ended because its reader was slow, through no fault of the node. */
  overflowed = false;
  readonly #socket: Socket;
  readonly #decoder: Decoder;
  readonly #timer: ReturnType<typeof setInterval>;
  readonly #unread: Uint8Array[] = [];
  #unreadBytes = 0;
  #silentBeats = 0;
  #headBeatsLeft = -1;
  #failure: Error | undefined;
  #wake: (() => void) | undefined;

  constructor(private readonly genesis: Genesis, url: string) {
    this.#decoder = new Decoder(genesis);
    this.#socket = openSocket(`${url.replace(/^http/, "ws")}/v1/stream?advice=1`, {
      message: (frame) => { this.#receive(frame); },
      closed: (cause) => { this.close(cause); },
    });
    this.#timer = setInterval(() => {
      this.#headBeatsLeft--;
      if (++this.#silentBeats > SILENT_BEATS) this.close("the node is silent");
    }, BEAT_MS);
  }

  /** Waits for the node's Hello. Nothing may be sent before it. */
  async greet(): Promise<void> {
    const hello = await this.next();
    if (hello.kind !== "hello" || hello.version !== 1) {
      throw new TidewaterError("unsupported_version", "the node does not speak version 1", { hearsay: true });
    }
    if (hello.network !== this.genesis.network) {
      throw new TidewaterError("wrong_network", `the node is on network ${hello.network}`, { hearsay: true });
    }
  }

  /** Returns the next frame. It rejects once the connection has ended and all that came has been read. */
  async next(): Promise<NodeFrame> {
    for (;;) {
      const bytes = this.#unread.shift();
      if (bytes) {
        this.#unreadBytes -= bytes.length;
        const frame = this.#decoder.decode(bytes);
        if (frame.kind === "head") this.#headBeatsLeft = frame.slow ? SLOW_HEAD_BEATS : HEAD_BEATS;
        return frame;
      }
      if (this.#failure) throw this.#failure;
      await new Promise<void>((resolve) => (this.#wake = resolve));
    }
  }

  /** The node's Heads are coming. */
  get speaking(): boolean {
    return !this.#failure && this.#headBeatsLeft >= 0;
  }

  get writable(): boolean {
    return !this.#failure && this.#socket.bufferedAmount < MAX_UNSENT_BYTES;
  }

  send(frame: ClientFrame): void {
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
    this.#silentBeats = 0;
    this.#unreadBytes += frame.length;
    if (this.#unread.push(frame) > MAX_UNREAD_FRAMES || this.#unreadBytes > MAX_UNREAD_BYTES) {
      this.overflowed = true;
      this.close("frames came faster than they were read");
    }
    this.#wake?.();
  }
}
