// Whatever every honest operator had received by the settled time has a position. The settled time never falls.
// From edition 8 it may be limited: it counts only for delays that every earlier entry has served in full. A limit has
// a code, which is the time's fraction in 64ths. The time is also that many milliseconds early.
import type { Certificate } from "./certificate.js";
import * as json from "./json.js";
import type { Entry, FeedEntry } from "./proof.js";

const STAMPS_PER_MS = 10_000n;
/**
 * The most by which the settled time can trail an entry's time. The entry stores that lag in the digits below one
 * millisecond.
 */
const MAX_LAG_MS = 10_000n;

/** An entry spends its longest lags on the codes, but for the very longest. */
const MAX_CODE = 62n;
const CODES = 64;

/** From edition 8 on, this ends the hash of each checkpoint. It is "holds8". */
const HOLD_MARK = "686f6c647338";

const hasCode = (time: string) => !time.endsWith("0000") && Number(time.slice(-4)) <= MAX_CODE;
const settledField = (checkpoint: string) => (/^0*$/.test(checkpoint.slice(16)) ? BigInt(`0x${checkpoint.slice(0, 16)}`) : undefined);

/** Code 1 allows no delay, so it tells nothing. */
const limited = (ms: bigint, code: bigint) => (code === 1n ? 0 : Number(ms) + Number(code) / CODES);

/** The limit that a code stands for: 200, 250, 300 and 350 ms, then twice those, and so on. Code 0 sets none. */
function longestDelayMs(code: number): number {
  const step = code - 2;
  return code === 0 ? Infinity : (200 + 50 * (step % 4)) * 2 ** Math.floor(step / 4);
}

/**
 * The settled time before an entry's block, in Unix milliseconds, or 0 while takers are held after a long stall. Give it
 * to a `Delay` with its fraction. Pass an entry that `follow` gave. For one from before the network took bundles it
 * promises nothing.
 */
export function settledBefore({ time, unlimited }: Pick<FeedEntry, "time" | "unlimited">): number {
  const digits = BigInt(time) % STAMPS_PER_MS, code = hasCode(time) && !unlimited ? MAX_CODE + 1n - digits : 0n;
  return limited(BigInt(time) / STAMPS_PER_MS + digits - MAX_LAG_MS, code);
}

/**
 * The settled time after a certificate's block, in Unix milliseconds. Give it to a `Delay` with its fraction. It is 0 if
 * the block takes a checkpoint, holds takers after a long stall, or is from before the network took bundles.
 */
export function settledAfter({ result: { checkpoint } }: Certificate): number {
  const field = settledField(checkpoint) ?? 0n, digits = field % STAMPS_PER_MS;
  return limited((field + 1n) / STAMPS_PER_MS, digits <= MAX_CODE ? digits : 0n);
}

/** @internal Reports whether a block is of edition 8 or later, in which an entry's longest lags are codes. */
export function holdsTakers({ result: { checkpoint } }: Certificate): boolean {
  const field = settledField(checkpoint);
  return field === undefined ? checkpoint.endsWith(HOLD_MARK) : field % STAMPS_PER_MS !== 0n;
}

/** @internal Marks the verified entries whose long lag is from before edition 8. The edition changes only with the committee. */
export function noteEditions(committees: readonly { readonly seam?: Certificate }[], entries: FeedEntry[], certificate: Certificate): FeedEntry[] {
  return entries.map((entry) => {
    if (!hasCode(entry.time)) return entry;
    const ofItsTerm = committees.find(({ seam }) => seam && entry.position < seam.result.size)?.seam ?? certificate;
    return holdsTakers(ofItsTerm) ? entry : { ...entry, unlimited: true };
  });
}

/** An item of a `Delay`, with its entry's `time`. */
export interface Delayed<T> {
  readonly time: string;
  readonly item: T;
}

/**
 * Holds calls that a venue defers, such as orders that take liquidity. It releases each once the settled time is
 * `lengthMs` past its entry's time. Any cancel that every honest operator had received by then is applied first.
 *
 * For each entry of the feed, first apply `due(settledBefore(entry))`, and then apply or `add` the entry's own call.
 * After each page apply `due(page.settled)`. Every copy then applies the same things in the same order.
 */
export class Delay<T> {
  /** The items from `#first` on are held, oldest first. They are about `lengthMs` of the feed. */
  #held: Delayed<T>[];
  #first = 0;

  /** To resume after a restart, pass the saved value of `held`. */
  constructor(readonly lengthMs: number, held: readonly Delayed<T>[] = []) {
    json.whole(lengthMs, "the delay");
    this.#held = [...held];
  }

  /** Its whole state: save it with the position. */
  get held(): Delayed<T>[] {
    return this.#held.slice(this.#first);
  }

  /** Entries must come in the feed's order. */
  add({ time }: Pick<Entry, "time">, item: T): void {
    this.#held.push({ time, item });
  }

  /** Removes and yields what is due at a settled time, oldest first. */
  * due(settled: number): Generator<T, void, undefined> {
    const code = (settled % 1) * CODES;
    if (this.lengthMs > longestDelayMs(code)) return;
    const latest = BigInt(Math.floor(settled) + code - this.lengthMs) * STAMPS_PER_MS;
    for (let next; (next = this.#held[this.#first]) && BigInt(next.time) <= latest;) {
      if (2 * ++this.#first >= this.#held.length) [this.#held, this.#first] = [this.held, 0];
      yield next.item;
    }
  }
}
