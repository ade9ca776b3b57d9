// Bundles that each come after the one before. The twin of client/sender/chain.go.
// A hole is a bundle that nearly all nodes have refused. All that follows it would wait until it has expired, so a
// chain signs nothing until an honest node has confirmed another copy. See client/sender/hole.go.
import { Draft } from "./bundle/draft.js";
import { toHex } from "./bytes.js";
import { MAX_SKEW_MS } from "./clock.js";
import { type ErrorCode, heldBack, messageOf, notSent, type TidewaterError } from "./errors.js";
import { Key } from "./keys.js";
import { ADVICE_LIFE_MS, type Nodes } from "./nodes.js";
import type { Outcome, Parcel } from "./parcel.js";
import { MAX_LAG_MS } from "./restraint.js";
import type { Sender } from "./sender.js";
import { expiryAfter, LEAST_CANCEL_LIFE_MS } from "./urgent.js";
import type { Share } from "./allowance.js";

/** Calls that are made together share one look at the nodes, which costs more than all else in a call, for up to so long. */
const LOOK_MS = 1;

export class Chain {
  /** The bundles that are not known to be decided, in order. */
  readonly #open = new Set<Parcel>();
  #last: Parcel | undefined;
  /** One has died, and those that are open may follow it. */
  #broken = false;
  /** The last that was left behind, until it is known to be decided. */
  #dead: Parcel | undefined;
  /** Those that were refused, and may not be filled. */
  readonly #holes = new Set<Parcel>();
  /** Until when operators are taken to refuse all bundles. */
  #disabledUntil = 0;
  /** When calls were last offered. */
  #askedAt = 0;
  #linking: Promise<void> = Promise.resolve();
  #look: { at: number; reachable: boolean; doubt: TidewaterError | undefined; lagMs: number; agreedMs: number } | undefined;

  constructor(private readonly nodes: Nodes, private readonly sender: Sender, readonly lifetimeMs: number) {}

  /** Counts calls as open, or throws why none of them may be sent. `urgent` ones pass the allowance and a chain that is behind. */
  admit(shares: readonly Share[], size: number, urgent: boolean): void {
    const { nodes, sender } = this, now = performance.now();
    if (nodes.closed) throw notSent("closed", "the client was closed");
    const { reachable, doubt, lagMs, agreedMs } = this.#lookAround(now);
    if (sender.full(shares.length, size)) throw notSent("full", "too many calls await an outcome");
    if (!reachable) throw notSent("unreachable", `no node can be reached${nodes.outage()}`);
    if (this.#open.size > 0) this.#leaveBehind(now, lagMs, agreedMs);
    const [first] = this.#open;
    if (now < this.#disabledUntil || first?.refusal === "not_enabled") throw notSent("not_enabled", "the network takes no calls until its operators approve new rules");
    if (doubt) throw doubt;
    if (!urgent) {
      this.#askedAt = now;
      if (this.#stuck(now, lagMs)) {
        throw heldBack([...this.#holes][0]?.refusal, "earlier calls of the stream are refused or overdue, and new ones would expire behind them");
      }
    }
    if (!sender.restraint.admits(shares, urgent)) throw heldBack(nodes.limit);
    sender.reserve(shares.length, size);
  }

  /** Links a bundle of admitted calls, signs it beside the others, and gives it to the sender in its turn. */
  send(parcel: Parcel): void {
    this.#linking = parcel.linked = this.#linking.then(async () => {
      await parcel.alone?.order?.linked;
      await this.nodes.clock.settling();
      this.#link(parcel);
    });
  }

  /** No later bundle has passed it, so the receipts of other flights say nothing of it. */
  inLine(parcel: Parcel): boolean {
    return this.#open.has(parcel);
  }

  /** It is the first, and so holds up the rest. */
  leads(parcel: Parcel): boolean {
    return this.#open.values().next().value === parcel;
  }

  /** Calls were offered since its last copy. */
  wants(parcel: Parcel, sentAt: number): boolean {
    return this.#open.has(parcel) && this.#askedAt > sentAt;
  }

  /** It is urgent, or others follow it. Unless it is wanted, only then is another copy worth its cost in an overload. */
  needs(parcel: Parcel): boolean {
    return parcel.alone !== undefined || (this.#open.has(parcel) && this.#last !== parcel);
  }

  /** Notes why more nodes than can lie refuse a bundle. That ends nothing, since another may have taken it. */
  refused(parcel: Parcel, code: ErrorCode): void {
    parcel.refusal = code;
    if (code === "not_enabled") this.#disabledUntil = performance.now() + ADVICE_LIFE_MS;
  }

  /** Notes that nearly all nodes have refused the last copy of a bundle. */
  noteHole(parcel: Parcel): void {
    if (this.#open.has(parcel)) this.#holes.add(parcel);
  }

  isHole(parcel: Parcel): boolean {
    return this.#holes.has(parcel);
  }

  /** A receipt or a proof shows that all before the bundle are decided too. */
  end(parcel: Parcel, outcome: Outcome): void {
    parcel.end(outcome);
    this.sender.reserve(-parcel.count, -parcel.size);
    parcel.before = parcel.unsent ? awaitedOf(parcel.before) : undefined;
    if (parcel.decided && (parcel === this.#dead || this.#open.has(parcel))) this.#dead = undefined;
    if (!this.#open.has(parcel)) return;
    for (const other of parcel.decided ? this.#open : [parcel]) {
      this.#open.delete(other);
      this.#holes.delete(other);
      if (other === parcel) break;
    }
    this.#broken = outcome instanceof Error && this.#open.size > 0;
  }

  #lookAround(now: number) {
    if (this.#look && now - this.#look.at < LOOK_MS) return this.#look;
    const { nodes } = this;
    nodes.attend();
    queueMicrotask(() => (this.#look = undefined));
    const reachable = nodes.links.some((link) => link.reachable), agreedMs = nodes.time(), lagMs = nodes.now() + nodes.roundTripMs() - agreedMs;
    return (this.#look = { at: now, reachable, doubt: nodes.clock.settling() ? undefined : this.#doubtClock(), lagMs, agreedMs });
  }

  /** Returns an error unless the nodes have confirmed the clock that sets expiries. */
  #doubtClock(): TidewaterError | undefined {
    const skewMs = this.nodes.clock.skewMs();
    if (skewMs !== undefined && Math.abs(skewMs) <= MAX_SKEW_MS) return undefined;
    this.nodes.refresh();
    if (skewMs === undefined) return notSent("unreachable", "no node has confirmed this machine's clock, which has jumped");
    return notSent("not_sent", `this machine's clock is off by ${Math.round(skewMs / 1000)} s from the nodes'`);
  }

  /**
   * Stops waiting for its bundles once the agreed time has passed them all, since their proofs may take much longer.
   * The next still names the last. If that is dead, operators may hold the next for seconds, so the rest wait for an outcome of either.
   */
  #leaveBehind(now: number, lagMs: number, agreedMs: number): void {
    if (!this.#last || this.#last.expiry >= agreedMs) return;
    if (this.#stuck(now, lagMs)) this.#dead = this.#last;
    this.#open.clear();
    this.#holes.clear();
    this.#broken = false;
  }

  /** A new bundle would only wait behind earlier ones. */
  #stuck(now: number, lagMs: number): boolean {
    const [first] = this.#open;
    return this.#holed() || (first !== undefined && (this.#dead !== undefined || this.#overdue(first, now, lagMs)));
  }

  #holed(): boolean {
    for (const hole of this.#holes) {
      if ((hole.reach?.takers() ?? 0) <= this.nodes.faulty) return true;
      this.#holes.delete(hole);
    }
    return false;
  }

  /** It waits for a bundle that is not listed: that has died, or the agreed time has long passed it, or stands still. */
  #overdue({ linkedAt, awaitedAt }: Parcel, now: number, lagMs: number): boolean {
    const { lifetimeMs, nodes } = this;
    return this.#broken || now - awaitedAt - lagMs > Math.max(lifetimeMs / 3, 3 * nodes.genesis.latest.deadlineMs) || now - linkedAt > lifetimeMs + MAX_LAG_MS;
  }

  #link(parcel: Parcel): void {
    const { nodes } = this, { alone, calls } = parcel, order = alone?.order;
    const before = alone ? (order?.unsent ? undefined : awaitedOf(order)) : awaitedOf(this.#last);
    // The client's reading of the operators' clocks is half a round trip old, and the bundle takes the other half to reach them.
    const ownMs = alone ? Math.max(this.lifetimeMs, LEAST_CANCEL_LIFE_MS) : this.lifetimeMs;
    const lifeMs = Math.min(ownMs + Math.min(nodes.roundTripMs(), MAX_SKEW_MS), nodes.genesis.maxExpiryMs), nowMs = nodes.now();
    const expiry = expiryAfter(before?.expiry ?? 0, nowMs + lifeMs, nowMs + nodes.genesis.maxExpiryMs, alone !== undefined);
    const draft = new Draft(nodes.genesis, calls), header = draft.link(expiry, before?.id);
    Object.assign(parcel, { id: toHex(header.id), expiry: header.expiry, linkedAt: performance.now(), awaitedAt: performance.now(), before, calls: [] });
    if (alone) alone.order = undefined;
    else {
      this.#open.add((this.#last = parcel));
    }
    if (this.#joinTwin(parcel, lifeMs)) return;
    const doubt = this.#doubtClock();
    // A wallet may never answer.
    const signing = doubt ? Promise.resolve(doubt) : calls.every(({ signer }) => signer instanceof Key) ? draft.sign(header) : nodes.atMost(lifeMs, draft.sign(header));
    parcel.left = this.#leave(parcel, signing.catch((cause: unknown) => signingFailure(cause)));
  }

  /** Gives a parcel the outcome of an earlier one with its ID, and reports whether there is one. */
  #joinTwin(parcel: Parcel, lifeMs: number): boolean {
    const { linked } = this.sender, twin = linked.get(parcel.id);
    if (twin) {
      parcel.left = twin.left?.finally(() => (parcel.reach = twin.reach));
      void twin.ended.then((outcome) => { this.end(parcel, outcome); });
      return true;
    }
    linked.set(parcel.id, parcel);
    void parcel.ended.then(async () => {
      // No later twin may send an ID that was called unsent.
      if (parcel.unsent) await this.nodes.atMost(lifeMs, new Promise(() => undefined));
      linked.delete(parcel.id);
    });
    return false;
  }

  async #leave(parcel: Parcel, signing: Promise<Uint8Array | TidewaterError | undefined>): Promise<boolean> {
    // It would only wait for the expiry of a bundle that nobody has.
    const signed = (await parcel.before?.left) === false ? notSent("not_sent", "the calls that it comes after could not be signed") : await signing;
    if (signed instanceof Uint8Array && !this.nodes.closed) {
      this.sender.submitBundle({ chain: this, parcel, bytes: signed });
      return true;
    }
    if (this.nodes.closed) this.end(parcel, notSent("closed", "the client was closed"));
    else this.end(parcel, signed instanceof Error ? signed : notSent("not_sent", "it expired before every signer had answered"));
    return false;
  }
}

/** Returns the bundle to name in order to come after `parcel`, or nothing if none is needed. */
function awaitedOf(parcel: Parcel | undefined): Parcel | undefined {
  while (parcel?.unsent) parcel = parcel.before;
  return parcel?.decided ? undefined : parcel;
}

function signingFailure(cause: unknown): TidewaterError {
  return notSent("not_sent", `a signer of its bundle failed: ${messageOf(cause)}`, cause);
}
