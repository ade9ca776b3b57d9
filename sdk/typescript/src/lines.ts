// Keeps the order of each account's format 1 calls. Nodes keep none, so a call is sent only once the last is decided:
// what is sent after a position is final comes after it, whatever operators do.
import { toHex } from "./bytes.js";
import { MAX_SKEW_MS } from "./clock.js";
import { NeverError, notSent, TidewaterError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import type { Receipt } from "./proof.js";
import { SWEEP_MS } from "./replay.js";
import type { Sender } from "./sender.js";
import type { Transaction } from "./transaction.js";
import { sleep } from "./wait.js";

/** The most that may wait in one account's line. */
export const MAX_WAITING_CALLS = 1024, MAX_WAITING_BYTES = 1 << 20;
/** A slower receipt shows an outage, and not how fast a line moves. */
const MAX_PACE_MS = 1000;
/** A refused call that others wait for is sent again so often. Its proof of never would come only after its expiry. */
const RESEND_MS = 1000;

/** The call that an account has out. */
interface Turn {
  readonly transaction: Transaction;
  readonly beganAt: number;
  sentAt: number;
  /** How often it has been submitted, less the times that sent nothing. */
  copies: number;
  /** The line awaits its ID, whether or not a caller does. */
  awaited: boolean;
}

interface Waiter {
  readonly transaction: Transaction;
  readonly outcome: Promise<Receipt>;
  readonly settle: (outcome: Promise<Receipt>) => void;
}

interface Line {
  readonly account: string;
  turn: Turn;
  /** By ID, in the order of the calls. */
  readonly waiting: Map<string, Waiter>;
  bytes: number;
}

const turnOf = (transaction: Transaction): Turn => ({ transaction, beganAt: performance.now(), sentAt: 0, copies: 0, awaited: false });

export class Lines {
  /** An account has a line while it has a call out. */
  readonly #lines = new Map<string, Line>();
  /** The lines in which calls wait. The timer runs while there are any. */
  readonly #crowded = new Set<Line>();
  #timer: ReturnType<typeof setInterval> | undefined;
  /** How long a turn has lately taken. */
  #paceMs = 0;
  #nextTask: Promise<unknown> | undefined;

  constructor(private readonly nodes: Nodes, private readonly sender: Sender) {}

  /** Sends a transaction in its account's turn. */
  submit(transaction: Transaction): Promise<Receipt> {
    const account = toHex(transaction.account), line = this.#lines.get(account), lifeMs = transaction.expiry - this.nodes.now();
    if (line?.turn.transaction.id === transaction.id) return this.#send(line);
    const twin = line?.waiting.get(transaction.id);
    if (twin) return twin.outcome;
    // No operator would admit it, so it only asks what became of an earlier copy.
    if (lifeMs < 0 && lifeMs < -MAX_SKEW_MS - Math.max(this.nodes.skewMs(), 0)) return this.sender.submit(transaction);
    if (line) return this.#wait(line, transaction, lifeMs);
    const first = { account, turn: turnOf(transaction), waiting: new Map(), bytes: 0 };
    this.#lines.set(account, first);
    return this.#send(first);
  }

  close(): void {
    for (const line of this.#crowded) {
      for (const waiter of line.waiting.values()) this.#remove(line, waiter).settle(Promise.reject(notSent("closed", "the client was closed")));
    }
    this.#lines.clear();
  }

  #wait(line: Line, transaction: Transaction, lifeMs: number): Promise<Receipt> {
    const { waiting } = line, { length } = transaction.bytes;
    if (waiting.size === MAX_WAITING_CALLS || line.bytes + length > MAX_WAITING_BYTES || (waiting.size + 1) * this.#paceMs > lifeMs / 2) return this.#tooFast();
    this.sender.checkRoom(length);
    let settle!: Waiter["settle"];
    const outcome = new Promise<Receipt>((resolve) => (settle = resolve));
    waiting.set(transaction.id, { transaction, outcome, settle });
    line.bytes += length;
    this.sender.noteWaiting(1, length);
    this.#crowded.add(line);
    this.#timer ??= setInterval(() => { this.#sweep(); }, SWEEP_MS);
    return outcome;
  }

  #remove(line: Line, waiter: Waiter): Waiter {
    const { id, bytes } = waiter.transaction;
    line.waiting.delete(id);
    line.bytes -= bytes.length;
    this.sender.noteWaiting(-1, -bytes.length);
    if (line.waiting.size === 0) this.#crowded.delete(line);
    if (this.#crowded.size === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
    return waiter;
  }

  /** Rejects in a later task. Otherwise a caller that retries at once would starve the event loop, and the line with it. */
  async #tooFast(): Promise<never> {
    await (this.#nextTask ??= sleep(0).then(() => (this.#nextTask = undefined)));
    throw notSent("busy", "format 1 sends an account's next call only once the last has an outcome, and this one would wait too long; use a Stream, or set unordered");
  }

  /** Submits the call whose turn it is. The turn passes once that is decided, whatever its caller is told. */
  #send(line: Line): Promise<Receipt> {
    const { turn } = line;
    turn.copies++;
    turn.sentAt = performance.now();
    const outcome = this.sender.submit(turn.transaction, {
      placed: () => {
        if (line.turn === turn) this.#paceMs += (Math.min(performance.now() - turn.beganAt, MAX_PACE_MS) - this.#paceMs) / 4;
        this.#pass(line, turn);
      },
    });
    outcome.catch((error: unknown) => {
      const unsent = error instanceof TidewaterError && error.notSent;
      if (unsent) turn.copies--;
      if (turn.copies === 0 || error instanceof NeverError) this.#pass(line, turn);
      else if (!unsent) this.#awaitDecision(line, turn);
    });
    return outcome;
  }

  #awaitDecision(line: Line, turn: Turn): void {
    if (turn.awaited || line.turn !== turn) return;
    turn.awaited = true;
    void this.sender.decided(turn.transaction).then(() => { this.#pass(line, turn); });
  }

  #pass(line: Line, turn: Turn): void {
    if (line.turn !== turn || this.#lines.get(line.account) !== line) return;
    this.#thin(line, 0);
    const [next] = line.waiting.values();
    if (!next) {
      this.#lines.delete(line.account);
      return;
    }
    line.turn = turnOf(next.transaction);
    this.#remove(line, next).settle(this.#send(line));
  }

  /** Ends the waiting calls that would expire before their turn. `ahead` calls come before the first. */
  #thin(line: Line, ahead: number): void {
    const now = this.nodes.now();
    for (const waiter of line.waiting.values()) {
      if (ahead * this.#paceMs < waiter.transaction.expiry - now) ahead++;
      else this.#remove(line, waiter).settle(this.#tooFast());
    }
  }

  #sweep(): void {
    for (const line of this.#crowded) {
      this.#thin(line, 1);
      if (line.waiting.size > 0) this.#hurry(line);
    }
  }

  /** Hastens the end of a turn that calls wait for. */
  #hurry(line: Line): void {
    const { transaction, sentAt } = line.turn;
    if (transaction.expiry <= this.nodes.now()) this.#awaitDecision(line, line.turn);
    else if (performance.now() - sentAt >= RESEND_MS && this.sender.worthResending(transaction.id)) {
      this.sender.lookFor(transaction.id);
      void this.#send(line);
    }
  }
}
