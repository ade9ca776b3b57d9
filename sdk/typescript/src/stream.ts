import { checkCall, mostBytes } from "./bundle/draft.js";
import { callId, HEADER_SIZE, MAX_BUNDLE_BYTES, MAX_BUNDLE_CALLS, tooLarge } from "./bundle/header.js";
import { fromHex, toHex, utf8 } from "./bytes.js";
import type { Chain } from "./chain.js";
import type { CallOptions } from "./client.js";
import { messageOf, notSent, UnknownOutcomeError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import type { Signer } from "./keys.js";
import { nextNonce } from "./nonce.js";
import { type Outcome, Parcel } from "./parcel.js";
import type { Receipt } from "./proof.js";
import { shareOfCall } from "./allowance.js";
import { onAbort, sleep } from "./wait.js";

/** One transaction for a `Stream`. */
export interface StreamCall {
  signer: Signer;
  payload: Uint8Array | string;
  /** Only tells otherwise equal calls apart. The default rises with each call. */
  nonce?: bigint | number;
}

export interface StreamOptions {
  /**
   * How long operators may still admit a call, counted from when it should reach them. Signing uses up part of it.
   * Learning that a call will never be ordered takes about this long. The default is 2 s, or half the network's cap if
   * that is less.
   */
  lifetimeMs?: number;
  /**
   * The least time between two bundles, unless a bundle fills up. A call on an idle stream waits for no timer. The
   * default is 1 ms.
   */
  gatherMs?: number;
}

export interface SendOptions {
  /**
   * For a cancel. The calls leave at once, even in an overload. They are not part of the stream's order, so any other
   * call may be ordered before or after them. To cancel an order that has no position yet, use `after`.
   */
  urgent?: boolean;
  /** Makes the calls urgent, and orders them after this ticket's, unless it is null. */
  after?: Ticket | null;
}

/**
 * Sends one trader's calls, of any of its accounts, and the network keeps their order: no call takes a position before an
 * earlier one, whatever faulty operators do. Calls that come together share a bundle and its signatures.
 *
 * A call has one of three outcomes:
 * - ordered: it has a verified receipt;
 * - not sent: the error has `notSent`, and no byte of the call has left;
 * - never: the error is a `NeverError`, with the operators' proof that it has no position and can get none.
 *
 * Any other error of a valid call is an `UnknownOutcomeError`: the client stopped waiting, and the call may still be
 * ordered.
 *
 * A call does not depend on earlier calls: it may be ordered even if they end as never or as not sent. Put calls that
 * must stand or fall together in one `send`. A stream costs nothing while it is idle, and needs no closing.
 */
export class Stream {
  #gathering: Parcel | undefined;
  #leftAt = -Infinity;
  #nextTurn: Promise<unknown> | undefined;

  /** @internal */
  constructor(private readonly genesis: Genesis, private readonly chain: Chain, private readonly gatherMs: number) {}

  /** `send`, and then the ticket's `wait`. */
  submit(call: StreamCall, options?: SendOptions & CallOptions): Promise<Receipt>;
  submit(calls: readonly StreamCall[], options?: SendOptions & CallOptions): Promise<Receipt[]>;
  async submit(calls: StreamCall | readonly StreamCall[], options: SendOptions & CallOptions = {}): Promise<Receipt | Receipt[] | undefined> {
    let ticket: Ticket;
    try {
      if (options.signal?.aborted) throw notSent("not_sent", messageOf(options.signal.reason), options.signal.reason);
      ticket = this.send(calls, options);
    } catch (error) {
      // Reject in a later turn of the event loop. Otherwise a caller that retries at once would starve the loop, and
      // never hear that there is room.
      await (this.#nextTurn ??= sleep(0).then(() => (this.#nextTurn = undefined)));
      throw error;
    }
    const receipts = await ticket.wait(options);
    return Array.isArray(calls) ? receipts : receipts[0];
  }

  /**
   * Copies calls, sends them after all earlier ones, and returns at once. They take consecutive positions or none, so
   * they must fit in one bundle. That holds 1,024 calls and 256 KiB: the payloads, 14 bytes for each call, 96 for each
   * account, and 88 more.
   *
   * If it throws, no call was sent. If the error has `notSent`, a later try may succeed. That happens in an overload,
   * while earlier calls are overdue, and while no operator can be reached.
   */
  send(given: StreamCall | readonly StreamCall[], options: SendOptions = {}): Ticket {
    if ((options as Partial<StreamCall>).payload !== undefined) json.refuse("several calls", "given as one array");
    const { after, urgent = false } = options;
    const calls = [given].flat().map(({ signer, payload, nonce = nextNonce() }) => checkCall(this.genesis, { signer, nonce, payload: copyOf(payload) }));
    const size = mostBytes(calls), shares = calls.map(shareOfCall), alone = urgent || after !== undefined;
    if (calls.length === 0) json.refuse("what is sent", "one call or more");
    if (after && !(after instanceof Ticket)) json.refuse("after", "a ticket, or null");
    if (!fits(calls.length, size)) throw tooLarge();
    this.chain.admit(shares, size, alone);
    const last = this.#gathering;
    if (last && (alone || !fits(last.count + calls.length, last.size + size))) this.flush();
    const parcel = alone ? new Parcel({ order: after?.seal() }) : this.#gathering ?? this.#gather();
    const ticket = new Ticket(parcel, parcel.count, calls.map(({ nonce }) => nonce), this);
    parcel.calls.push(...calls);
    parcel.shares.push(...shares);
    parcel.size += size;
    if (alone) this.chain.send(parcel);
    return ticket;
  }

  /** Sends the gathered calls now. */
  flush(): void {
    if (!this.#gathering) return;
    this.chain.send(this.#gathering);
    [this.#gathering, this.#leftAt] = [undefined, performance.now()];
  }

  #gather(): Parcel {
    const parcel = (this.#gathering = new Parcel()), waitMs = this.#leftAt + this.gatherMs - performance.now();
    const flush = () => { if (this.#gathering === parcel) this.flush(); };
    if (waitMs > 0) setTimeout(flush, waitMs);
    else queueMicrotask(flush);
    return parcel;
  }
}

const fits = (calls: number, size: number) => calls <= MAX_BUNDLE_CALLS && HEADER_SIZE + size <= MAX_BUNDLE_BYTES;

function copyOf(payload: unknown): Uint8Array {
  if (typeof payload === "string") return utf8(payload);
  return payload instanceof Uint8Array ? new Uint8Array(payload) : json.refuse("the payload", "text or a Uint8Array");
}

/** Stands for the calls of one `send`. Nobody need wait for it. */
export class Ticket {
  /** The nonce of each call, by which a venue may name an order. */
  readonly nonces: readonly bigint[];

  /** @internal */
  constructor(private readonly parcel: Parcel, private readonly offset: number, nonces: bigint[], private readonly stream: Stream) {
    this.nonces = Object.freeze(nonces);
  }

  /** Gives the ID of each call. An ID depends on the whole bundle, so calls that are still gathering leave now. */
  async ids(): Promise<string[]> {
    await this.seal().linked;
    const bundle = fromHex(this.parcel.id);
    return this.nonces.map((_, index) => toHex(callId(bundle, this.offset + index)));
  }

  /**
   * Resolves with the verified receipt of each call, or rejects with one error for all. Aborting does not recall the
   * calls: it rejects with an `UnknownOutcomeError`, and you may wait again.
   */
  async wait({ signal }: CallOptions = {}): Promise<Receipt[]> {
    const outcome = this.parcel.outcome ?? await (signal ? this.#until(signal) : this.parcel.ended);
    if (Array.isArray(outcome)) return outcome.slice(this.offset, this.offset + this.nonces.length);
    throw outcome instanceof UnknownOutcomeError ? new UnknownOutcomeError(await this.ids(), outcome.cause) : outcome;
  }

  /** @internal Ends the gathering of its calls. */
  seal(): Parcel {
    if (!this.parcel.linked) this.stream.flush();
    return this.parcel;
  }

  #until(signal: AbortSignal): Promise<Outcome> {
    return new Promise((resolve) => {
      const release = onAbort(signal, () => { resolve(new UnknownOutcomeError([], signal.reason)); });
      void this.parcel.ended.then((outcome) => {
        release();
        resolve(outcome);
      });
    });
  }
}
