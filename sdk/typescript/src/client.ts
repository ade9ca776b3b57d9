import { followAccount } from "./account.js";
import { toHex, utf8 } from "./bytes.js";
import { Chain } from "./chain.js";
import { messageOf, NeverError, TidewaterError, UnknownOutcomeError } from "./errors.js";
import { follow, type FollowOptions } from "./follow.js";
import { type AccountPage, type Found, verifyFound } from "./found.js";
import type { Genesis } from "./genesis.js";
import { get } from "./http.js";
import * as json from "./json.js";
import { Key, type Signer } from "./keys.js";
import { Lines } from "./lines.js";
import { lookUp } from "./lookup.js";
import { type Link, Nodes } from "./nodes.js";
import { nextNonce } from "./nonce.js";
import { UNEXPLAINED } from "./platform/socket.js";
import { type Page, type Receipt, verifyReceipt } from "./proof.js";
import { select } from "./select.js";
import { Choice, type Selection, type Selector } from "./selection.js";
import { Sender } from "./sender.js";
import { Stream, type StreamOptions } from "./stream.js";
import { Transaction } from "./transaction.js";
import { Turns } from "./turns.js";
import { sleep, unlessAborted } from "./wait.js";

const LIFETIME_MS = 10_000, STREAM_LIFETIME_MS = 2000;
/** How long `connect` waits for the slowest nodes once it has enough. */
const STRAGGLERS_MS = 1000;

export interface CallOptions {
  /** Ends the wait. It takes back no transaction, whether that has been sent or waits for its turn. */
  signal?: AbortSignal;
}

export interface ClientOptions extends CallOptions {
  /**
   * Talk only to these nodes, such as followers, and have one forward each transaction.
   * Answers are still verified, but that node sees the transaction first and can delay it.
   */
  relays?: readonly string[];
  /** How long `connect` may take. The default is 10 s. */
  connectTimeoutMs?: number;
  /** How long past a transaction's expiry its receipt is awaited. The default is 10 s. */
  patienceMs?: number;
  /** How many calls may await an outcome at once. The default is 100,000. */
  maxPending?: number;
  /** Sends past the allowance in an overload, so that the operators must refuse the excess. Use it only in load tests. */
  ignoreAdvice?: boolean;
  /**
   * Ends a `submit` as soon as operators refuse it, although it may still be ordered. It is off because that is no outcome:
   * the default waits for the receipt, or until about 2 s after the expiry for the proof of never. Turn it on to send the
   * same bytes again, or to pass refusals on. See journal/bug-format-1-ends-on-a-refusal.md.
   */
  endOnRefusal?: boolean;
  /**
   * Has `submit` send each transaction at once, and not after its account's last one has an outcome. It is off because two
   * calls can then swap, which the receipt's `outOfOrder` only reports. Turn it on if their order does not matter, as when
   * you pass on other people's transactions. To send fast and in order, use a stream. See journal/format-1-order-in-typescript.md.
   */
  unordered?: boolean;
}

export interface SignOptions {
  /** The default rises with each call, so that equal payloads make different transactions. */
  nonce?: bigint | number;
  /** The default is 10 s, or half of the longest that the network allows if that is less. */
  lifetimeMs?: number;
}

/** A node as the client sees it. None of this is signed. */
export interface NodeStatus {
  /** Without any user name or password. */
  url: string;
  /** The URL of the door that is in use, or was last. */
  door: string;
  connected: boolean;
  ready: boolean;
  /** The positions that it says are final. */
  size: number;
  /** It is finite while the node sheds load. Clients of release 0.6.0 keep each account to so many transactions a second. */
  advice: number;
  /** The calls a second that it lets this client send in an overload, or Infinity. */
  allowance: number;
  /** It failed lately, and is asked for proofs last. */
  avoided: boolean;
  /** Why its last connection ended. */
  problem: string | undefined;
}

/** A connection to a network. It trusts no node: all that it returns is checked against the genesis. */
export class Client {
  readonly #nodes: Nodes;
  readonly #sender: Sender;
  readonly #lines: Lines | undefined;
  readonly #submits = new Turns();
  readonly #keys = new Turns();
  readonly #accounts = new Turns();

  private constructor(readonly genesis: Genesis, options: ClientOptions) {
    this.#nodes = new Nodes(genesis, options.relays);
    this.#sender = new Sender(this.#nodes, {
      maxPending: json.whole(options.maxPending ?? 100_000, "maxPending", 1),
      patienceMs: json.whole(options.patienceMs ?? 10_000, "patienceMs"),
      ignoreAdvice: options.ignoreAdvice ?? false,
      endOnRefusal: options.endOnRefusal ?? false,
      unordered: options.unordered ?? false,
    });
    this.#lines = options.unordered ? undefined : new Lines(this.#nodes, this.#sender);
    this.#nodes.start(this.#sender);
  }

  /** Connects to every operator, and resolves once more than f have answered. The client reconnects until `close`. */
  static async connect(genesis: Genesis, options: ClientOptions = {}): Promise<Client> {
    const timeoutMs = json.whole(options.connectTimeoutMs ?? 10_000, "connectTimeoutMs");
    await genesis.settle();
    const client = new Client(genesis, options), { links, faulty } = client.#nodes;
    const began = performance.now();
    for (;;) {
      const waited = performance.now() - began, connected = links.filter(({ connection }) => connection).length;
      const settled = links.every(({ connection, problem }) => connection ?? problem) || waited > Math.min(STRAGGLERS_MS, timeoutMs);
      if (connected > faulty && settled && !options.signal?.aborted) return client;
      if (waited > timeoutMs || options.signal?.aborted) {
        const silent = links.find(({ connection }) => !connection);
        client.close();
        options.signal?.throwIfAborted();
        throw new TidewaterError("unreachable", `${connected} of ${links.length} nodes answered${silent ? `; ${silent.doors.home.url}: ${await causeOf(silent)}` : ""}`);
      }
      for (const link of links) if (!link.connection) link.refresh();
      await sleep(5);
    }
  }

  /**
   * Takes up to 4,096 passes, as `tidewater pass issue` prints them, for a network that has issuers. To renew one, carry
   * its successor at any time before it expires. The one that expires last counts for its account and issuer.
   * If any is invalid, none is carried.
   */
  carry(...passes: string[]): Promise<void> {
    return this.#nodes.passes.carry(passes);
  }

  /** Returns a new stream. Give each trader one: calls of different streams keep no order among themselves. */
  stream(options: StreamOptions = {}): Stream {
    const { maxExpiryMs } = this.genesis;
    const lifetimeMs = json.whole(options.lifetimeMs ?? Math.min(STREAM_LIFETIME_MS, maxExpiryMs >> 1), "lifetimeMs", 1, maxExpiryMs);
    return new Stream(this.genesis, new Chain(this.#nodes, this.#sender, lifetimeMs), json.whole(options.gatherMs ?? 1, "gatherMs", 0, maxExpiryMs));
  }

  /**
   * Waits for the final outcome of any ID, of either format and whoever sent it. It resolves with the verified receipt, or rejects
   * with a `NeverError` soon after the expiry. It sends no transaction. Use it after an error that leaves the outcome open.
   * It rejects with an `UnknownOutcomeError` if it is aborted, if the client is closed or full, or if the nodes have given
   * neither answer `patienceMs` after the network passed the expiry, as when they have pruned that part of the feed.
   * A failed operator can hold up the proof, so that gets until 2 minutes after the expiry.
   */
  async outcome(id: string, options: CallOptions = {}): Promise<Receipt> {
    id = json.hex(id, "the ID", 32);
    return this.#sender.outcome(id, options.signal).catch((error: unknown) => {
      throw error instanceof NeverError || error instanceof UnknownOutcomeError ? error : new UnknownOutcomeError([id], error);
    });
  }

  /**
   * Signs a payload, which may be text, as a format 1 transaction. Calls for one account resolve in the order in which they were made, and so do calls with `Key`s.
   * The expiry goes by the operators' clocks once 2f+1 have been ready. Until then, and with relays, it goes by this machine's.
   * After this machine has slept or its clock was set, it first waits for the operators' time: a round trip, and at most a second.
   */
  async sign(signer: Signer, payload: Uint8Array | string, options: SignOptions = {}): Promise<Transaction> {
    const { maxExpiryMs } = this.genesis;
    const lifetimeMs = json.whole(options.lifetimeMs ?? Math.min(LIFETIME_MS, maxExpiryMs >> 1), "lifetimeMs", 1, maxExpiryMs);
    const account = toHex(signer.publicKey), nonce = options.nonce ?? nextNonce(), bytes = typeof payload === "string" ? utf8(payload) : payload;
    const sign = (own: Uint8Array) => Transaction.sign(this.genesis, signer, { payload: own, nonce, expiry: this.#nodes.now() + lifetimeMs });
    // The caller may reuse its bytes meanwhile.
    const signing = this.#nodes.clock.settling()?.then(sign.bind(undefined, structuredClone(bytes))) ?? sign(bytes);
    // A wallet may never answer. It holds up only its own account, and only until what it was asked to sign has expired.
    await this.#accounts.take(signer instanceof Key ? this.#keys.take(signing) : this.#nodes.atMost(lifetimeMs, signing), account);
    return signing;
  }

  /**
   * Sends a transaction to every operator, and resolves with its verified receipt.
   * An account's transactions take positions in the order of the calls: each is sent once the last has an outcome, unless the
   * client is `unordered`. Up to 1,024 calls and 1 MiB wait for an account. One that would wait for more than half its life
   * rejects with `busy` and `notSent`. To send faster, use a stream.
   * If operators refuse it, the call stays open until it has a receipt or a `NeverError`.
   * Submitting the same transaction again is always safe. After an error that is not `final` it may still be ordered.
   * In an overload, a call beyond the client's allowance rejects at once with `busy` and `notSent`.
   */
  async submit(transaction: Transaction | Uint8Array, options: CallOptions = {}): Promise<Receipt> {
    if (transaction instanceof Uint8Array) transaction = Transaction.parse(this.genesis, transaction);
    if (!(transaction instanceof Transaction)) json.refuse("what is submitted", "a Transaction or its bytes");
    if (transaction.genesis.network !== this.genesis.network) throw new TidewaterError("wrong_network", "the transaction was signed for another network");
    // Operators close a connection that carries a bad signature, which would delay everything else on it.
    await this.#submits.take(transaction.verify());
    if (!this.#lines) return this.#sender.submit(transaction, { signal: options.signal });
    this.#nodes.checkOpen();
    options.signal?.throwIfAborted();
    return unlessAborted(this.#lines.submit(transaction), options.signal);
  }

  /** Looks up a receipt. Undefined means that there is none yet, not that there never will be. */
  async receipt(id: string, options: CallOptions = {}): Promise<Receipt | undefined> {
    const path = `/v1/receipts/${json.hex(id, "the ID", 32)}`;
    return lookUp(this.#nodes, path, async (answer, link) => {
      const receipt = await verifyReceipt(this.genesis, answer, id);
      await this.#nodes.seats.anchor(link, receipt.certificate, options.signal);
      return receipt;
    }, options.signal);
  }

  /** Looks up a final transaction, or a call of a bundle, with its receipt. */
  async transaction(id: string, options: CallOptions = {}): Promise<Found | undefined> {
    return lookUp(this.#nodes, `/v1/transactions/${json.hex(id, "the ID", 32)}`, async (answer, link) => {
      const found = await verifyFound(this.genesis, answer, id);
      await this.#nodes.seats.anchor(link, found.receipt.certificate, options.signal);
      return found;
    }, options.signal);
  }

  /**
   * Yields the verified feed from a position on, with no gap or repeat, through failures and outages.
   * It throws only `pruned`, `closed`, the signal's reason, or `bad_signature` if no node has a validly signed copy of a bundle.
   */
  follow(from = 0, options: FollowOptions = {}): AsyncGenerator<Page, never, undefined> {
    return follow(this.#nodes, json.whole(from, "the position"), options);
  }

  /**
   * Yields the calls of one account or topic from a position on, in order and once each. It proves that none is missing,
   * on the word of f+1 operators. The client's `relays` must be followers, which need not be trusted. A selection may have
   * no calls, and only move `next`. Where too few operators can sign, it reads the whole feed. It waits out outages, and
   * throws once every node in turn has pruned the position, is no follower or gave a false proof.
   */
  select(selector: Selector, from = 0, options: CallOptions = {}): AsyncGenerator<Selection, never, undefined> {
    return select(this.#followers(), new Choice(selector), json.whole(from, "the position"), options.signal);
  }

  /**
   * Yields one account's calls with their receipts from a position on, in order and once each. `relays` must be followers.
   * It proves that none is missing as `select` does, at the same cost, and fails as `select` does. A page may have no
   * calls, and only move `next`.
   */
  followAccount(account: Uint8Array | string, from = 0, options: CallOptions = {}): AsyncGenerator<AccountPage, never, undefined> {
    const followers = this.#followers(), name = json.hex(account instanceof Uint8Array ? toHex(account) : account, "the account", 32);
    return followAccount(followers, name, json.whole(from, "the position"), options.signal);
  }

  #followers(): Nodes {
    if (!this.#nodes.relayed) throw new TidewaterError("malformed", "only followers filter the feed, so name some in relays");
    return this.#nodes;
  }

  /**
   * Returns each node's state. Nodes send an idle client no heartbeats, so this also asks for new ones. Call it again
   * to see the answers.
   */
  status(): NodeStatus[] {
    this.#nodes.refresh();
    return this.#nodes.links.map(({ doors, head, advised, allowance, avoidedUntil, problem }) => ({
      url: doors.home.url, door: doors.current.url, connected: head !== undefined, ready: head?.ready ?? false, size: head?.size ?? 0,
      advice: advised, allowance: allowance || Infinity, avoided: avoidedUntil > performance.now(), problem,
    }));
  }

  /** Ends every connection. Calls in progress reject with `closed`, or with an `UnknownOutcomeError` of that cause. */
  close(): void {
    this.#nodes.close();
    this.#lines?.close();
    this.#sender.close();
  }
}

/** A browser hides why a WebSocket did not open, but lets a page read the node's answer to a call. */
async function causeOf({ problem = "no answer", doors }: Link): Promise<string> {
  if (!problem.includes(UNEXPLAINED)) return problem;
  return get(doors.home, "/v1/doors", AbortSignal.timeout(STRAGGLERS_MS))
    .then(() => problem, (error: unknown) => (error instanceof TidewaterError ? messageOf(error) : problem));
}
