// The passes that a client carries, and shows to the nodes that name issuers: docs/passes.md.
import { concat, fromHex, holds, tag, toHex } from "./bytes.js";
import { TidewaterError } from "./errors.js";
import { type ClientFrame, type NodeFrame, showPassFrame } from "./frames.js";
import type { Genesis } from "./genesis.js";
import { Verifier } from "./keys.js";

// Where the fields start.
const NETWORK = 1, ISSUER = 9, ACCOUNT = 41, QUOTA = 73, EXPIRY = 81, SIGNATURE = 89, SIZE = 153;
/** Past so many, the pass that was carried first is dropped. */
const MAX_PASSES = 4096;
/** A node that has lost a pass says `no_pass`, and is then shown it again, but ever less often. */
const FIRST_PAUSE_MS = 500, LAST_PAUSE_MS = 60_000;

/** Returns the expiry of the pass that a frame shows, in a form that sorts. */
const expiryIn = (frame: ClientFrame) => toHex(frame.subarray(-SIZE).subarray(EXPIRY, SIGNATURE));

export class Passes {
  /** Counts the changes. */
  version = 0;
  /** The frames that show them, by issuer and account. */
  readonly frames = new Map<string, ClientFrame>();

  constructor(private readonly genesis: Genesis) {}

  async carry(texts: readonly string[]): Promise<void> {
    for (const pass of await Promise.all(texts.map((text) => this.#verify(text)))) {
      const holding = toHex(pass.subarray(ISSUER, QUOTA)), held = this.frames.get(holding), frame = showPassFrame(pass);
      this.frames.delete(holding);
      this.frames.set(holding, held && expiryIn(held) > expiryIn(frame) ? held : frame);
    }
    for (const holding of this.frames.keys()) if (this.frames.size > MAX_PASSES) this.frames.delete(holding);
    this.version++;
  }

  async #verify(text: string): Promise<Uint8Array> {
    const digits = typeof text === "string" ? text.trim() : "", { networkBytes } = this.genesis;
    if (digits.length !== 2 * SIZE || !/^01[\da-f]*$/i.test(digits)) {
      throw new TidewaterError("malformed", `a pass is ${2 * SIZE} hex digits, as tidewater pass issue prints it`);
    }
    const pass = fromHex(digits), statement = concat(tag("pass"), networkBytes, pass.subarray(0, SIGNATURE));
    if (!holds(networkBytes, 0, pass.subarray(NETWORK, ISSUER))) throw new TidewaterError("wrong_network", "the pass is for another network");
    if (await new Verifier(pass.subarray(ISSUER, ACCOUNT)).verify(pass.subarray(SIGNATURE), statement)) return pass;
    throw new TidewaterError("bad_signature", "the pass was not signed by its issuer");
  }
}

/** What one connection's node knows of the passes. */
export class Shown {
  /** It is undefined until the node names issuers. */
  #frames: WeakSet<ClientFrame> | undefined;
  #version = 0;
  #restUntil = 0;
  #pauseMs = FIRST_PAUSE_MS;

  hear(frame: NodeFrame): void {
    const lost = this.#frames && frame.kind === "refusals" && frame.refusals.some(({ code }) => code === "no_pass") && performance.now() >= this.#restUntil;
    if (lost) [this.#restUntil, this.#pauseMs] = [performance.now() + this.#pauseMs, Math.min(2 * this.#pauseMs, LAST_PAUSE_MS)];
    if (lost === true || frame.kind === "issuers") [this.#frames, this.#version] = [new WeakSet(), 0];
  }

  /** Returns the frames to write before the next calls. */
  due(passes: Passes): ClientFrame[] {
    const shown = this.#frames;
    if (!shown || this.#version === passes.version) return [];
    const frames = [...passes.frames.values()].filter((frame) => !shown.has(frame));
    for (const frame of frames) shown.add(frame);
    this.#version = passes.version;
    return frames;
  }
}
