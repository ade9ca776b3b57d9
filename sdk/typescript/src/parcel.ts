import type { CheckedCall } from "./bundle/draft.js";
import { type ErrorCode, sheds, type TidewaterError } from "./errors.js";
import type { Receipt } from "./proof.js";
import type { Reach } from "./reach.js";
import type { Share } from "./allowance.js";

/** The receipt of each call, or why there are none. */
export type Outcome = Receipt[] | TidewaterError;

/** A stream's bundle, from its first call to its outcome. */
export class Parcel {
  /** Kept until it is packed. */
  calls: CheckedCall[] = [];
  readonly shares: Share[] = [];
  /** The most bytes that its calls can take. */
  size = 0;

  /** These are set once `linked` has resolved. */
  id = "";
  expiry = 0;
  linkedAt = 0;
  /** Since when its receipts are expected: its linking, or its last try as a hole. */
  awaitedAt = 0;
  linked: Promise<void> | undefined;
  /** The predecessor. It is kept while a later bundle may have to name it instead of this bundle. */
  before: Parcel | undefined;
  /** Resolves once the sender has it, or with false if it could not be signed. */
  left: Promise<boolean> | undefined;
  /** Set once the sender has it. */
  reach: Reach | undefined;

  /** The last refusal that more than f nodes gave. */
  refusal: ErrorCode | undefined;
  outcome: Outcome | undefined;
  /** It never rejects, since nobody need wait for it. */
  readonly ended: Promise<Outcome>;
  #resolve!: (outcome: Outcome) => void;

  /** With `alone`, the bundle is outside the stream's order: it comes only after `order`, if that is set. */
  constructor(readonly alone?: { order: Parcel | undefined }) {
    this.ended = new Promise((resolve) => (this.#resolve = resolve));
  }

  get count(): number {
    return this.shares.length;
  }

  get unsent(): boolean {
    return this.outcome instanceof Error && this.outcome.notSent;
  }

  /** It has its positions, or is proven to get none. */
  get decided(): boolean {
    return this.outcome instanceof Error ? this.outcome.code === "never" : this.outcome !== undefined;
  }

  /** It is refused for load. */
  get shed(): boolean {
    return sheds(this.refusal);
  }

  end(outcome: Outcome): void {
    this.#resolve((this.outcome = outcome));
  }
}
