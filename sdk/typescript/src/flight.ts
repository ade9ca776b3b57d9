// What the client knows of the transactions that await an outcome.
import type { Chain } from "./chain.js";
import type { ErrorCode, TidewaterError } from "./errors.js";
import type { Link } from "./nodes.js";
import type { Parcel } from "./parcel.js";
import type { Receipt } from "./proof.js";
import type { Quest } from "./quest.js";
import type { Reach } from "./reach.js";
import { type Share, shareOf } from "./allowance.js";
import type { Transaction } from "./transaction.js";

export interface Caller {
  /** There is a receipt for each call of a bundle, and otherwise one. */
  resolve(receipts: [Receipt, ...Receipt[]]): void;
  reject(error: TidewaterError): void;
  /** Called as soon as there is a verified receipt, which may then wait for its mark. */
  placed?: () => void;
}

/** A stream's bundle, once it is signed. */
export interface SignedBundle {
  readonly chain: Chain;
  readonly parcel: Parcel;
  readonly bytes: Uint8Array;
}

/**
 * A format 1 transaction, a bundle, or an ID that is only awaited. Refusals can end the sending of a format 1
 * transaction, whose ID is then awaited.
 */
export interface Pending {
  readonly id: string;
  readonly expiry: number;
  readonly transaction?: Transaction;
  readonly callers: Set<Caller>;
  readonly flight: Flight;
  readonly deadline: number;
  /** Its place in the order of all calls. */
  readonly serial: number;
  /** It had expired before it was submitted, so the caller is only asking what became of it. */
  readonly question: boolean;
  /** Unset for an ID of which this client has sent no copy. */
  reach?: Reach;
  /** What each node said of the last copy that it was sent. */
  refusals?: Map<Link, ErrorCode>;
  /** The nodes that did not refuse an earlier copy. With more than f, it may be ordered whatever later copies are told. */
  takers?: Set<Link>;
  /** The last answer of a node that could not tell whether it is ordered. */
  unsure?: ErrorCode;
  /** The nodes that refused to admit their last copy. */
  refusers?: Set<Link>;
  /** For an awaited ID, the refusal that ended its sending. */
  refusal?: ErrorCode;
  /** For an awaited ID, that its account's later calls wait for it. */
  holdsTurn?: boolean;
}

/** What one frame carries or asks for, and its latest attempt. */
export class Flight {
  /** Set if the flight is a bundle. `pending` then holds only that bundle. */
  bundle: SignedBundle | undefined;
  /** It only asks for the outcomes of its IDs. */
  awaiting = false;
  quest: Quest | undefined;
  /** Awaits the outcomes of its transactions that are no longer being sent. */
  sequel: Flight | undefined;
  /** How many more sweeps may skip this flight. */
  rest = 0;
  /** At its last visit, another copy could still be of use. */
  resendable = false;
  readonly pending = new Set<Pending>();
  readonly madeAt = performance.now();
  bytes = 0;
  firstExpiry = Infinity;
  firstDeadline = Infinity;
  /** After this time no copy is worth sending. It is Infinity if any transaction is a `question`. */
  lapsesAt = -Infinity;
  /** It has been watched anew since it lapsed. */
  rewatched = false;
  attempts = 0;
  /** Some node has refused some of it. */
  refused = false;
  attemptAt = this.madeAt;
  /** This attempt is overdue, so more nodes are asked for the receipts. */
  late = false;
  /** The nodes that were sent it in this attempt, on a connection that still stands. */
  readonly carriers = new Set<Link>();
  /** The nodes that were asked for the receipts with the frame, and all that owe them now. */
  firstAsked: Link[] = [];
  watchers = new Set<Link>();
  /** How many were asked at the budget's cost. */
  paidWatches = 0;
  /** A node may say that a transaction has expired without looking for it, unless it is asked for the receipt. These must be. */
  readonly asking = new Set<Link>();
  /** The nodes that were asked for the receipts with their last copy. */
  readonly looked = new Set<Link>();
  /** When all nodes were last asked for the receipts, and those whose connections still stand. */
  inquiry: { at: number; links: Set<Link> } | undefined;
  /** The nodes that have had a copy. */
  readonly wrote = new Set<Link>();

  /** It is a cancel. */
  get urgent(): boolean {
    return this.bundle?.parcel.alone !== undefined;
  }

  /** How many calls it has open. */
  get calls(): number {
    return this.awaiting ? 0 : this.bundle?.parcel.count ?? this.pending.size;
  }

  shares(): readonly Share[] {
    return this.bundle?.parcel.shares ?? [...this.pending].flatMap(({ transaction }) => (transaction ? shareOf(transaction) : []));
  }

  add(pending: Pending): void {
    const { transaction, expiry, deadline } = pending;
    this.pending.add(pending);
    this.bytes += (transaction ?? this.bundle)?.bytes.length ?? 0;
    this.firstExpiry = Math.min(this.firstExpiry, expiry);
    this.firstDeadline = Math.min(this.firstDeadline, deadline);
    if (!this.awaiting) this.lapsesAt = Math.max(this.lapsesAt, pending.question ? Infinity : expiry);
  }
}
