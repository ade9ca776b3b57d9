// What the client knows of the transactions that await an outcome.
import type { ErrorCode } from "./errors.js";
import type { Link } from "./nodes.js";
import type { Account } from "./order.js";
import type { Receipt } from "./proof.js";
import type { Transaction } from "./transaction.js";

export interface Caller {
  resolve(receipt: Receipt): void;
  reject(reason: unknown): void;
}

export interface Pending {
  readonly transaction: Transaction;
  readonly callers: Set<Caller>;
  readonly flight: Flight;
  readonly deadline: number;
  /** Its place in the order of all calls. */
  readonly turn: number;
  /** It had expired before the call, which only asks what became of it. */
  readonly question: boolean;
  /** What each node said of the last copy that it was sent. */
  refusals?: Map<Link, ErrorCode>;
  /** The window has been told that it was refused as busy. */
  busy?: boolean;
  /** The nodes that did not refuse an earlier copy. With more than f, it may be ordered whatever later copies are told. */
  takers?: Set<Link>;
  /** The last answer of a node that could not tell whether it is ordered. */
  unsure?: ErrorCode;
  /** The nodes at which its refusal may keep later calls waiting. */
  holders?: Set<Link>;
  /** Unset if it keeps no turn. */
  account?: Account;
  /** The nodes that refused to admit their last copy. */
  refusers?: Set<Link>;
  /** A relay among those seems to have admitted a later call of its account. */
  contested?: boolean;
  /** Set once it has lost its turn and is sent no more, to the nodes that have had a copy. */
  passed?: Link[];
}

/** The transactions of one frame, and its latest attempt. */
export class Flight {
  readonly pending = new Set<Pending>();
  readonly madeAt = performance.now();
  /** Since when its receipts are expected: it may have waited out an outage. */
  awaitedAt = this.madeAt;
  firstTurn = 0;
  bytes = 0;
  firstExpiry = Infinity;
  /** Once this has passed, no copy is of any use. A question is always worth asking. */
  lapsesAt = -Infinity;
  /** It has been watched anew since it lapsed. */
  rewatched = false;
  attempts = 0;
  /** A connection that carried it has ended. */
  cutOff = false;
  /** Some node has refused some of it. */
  refused = false;
  attemptAt = this.madeAt;
  /** This attempt has had every node probed. */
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
  /** These were, with their last copy. */
  readonly looked = new Set<Link>();
  /** When all nodes were last asked for the receipts, and those whose connections still stand. */
  inquiry: { at: number; links: Set<Link> } | undefined;
  /** For each node that has had a copy, the number of the last among all copies. */
  readonly wrote = new Map<Link, number>();
  /** When a relay was last the first to refuse one of its transactions. */
  disputedAt: number | undefined;
  /** How many of them have been passed. */
  passed = 0;

  add(pending: Pending): void {
    const { bytes, expiry } = pending.transaction;
    this.pending.add(pending);
    this.firstTurn ||= pending.turn;
    this.bytes += bytes.length;
    this.firstExpiry = Math.min(this.firstExpiry, expiry);
    this.lapsesAt = Math.max(this.lapsesAt, pending.question ? Infinity : expiry);
  }
}
