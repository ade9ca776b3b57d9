import { resolve } from "#platform";
import type { Address } from "./address.js";
import { messageOf, TidewaterError } from "./errors.js";
import { MAX_DOORS } from "./frames.js";
import type { Genesis } from "./genesis.js";
import { get, getBytes } from "./http.js";
import * as json from "./json.js";
import { UNEXPLAINED } from "./platform/socket.js";
import { Connection } from "./connection.js";
import { onAbort, sleep } from "./wait.js";

/** If a route has not answered within this plus the last `connectMs`, the client dials the next route too. */
const HEDGE_MS = 300;
const CONNECT_MS = 5000;
const MAX_ROUTES = 1024, MAX_FORMER = 8;
/** Each try to return to the client's own door doubles the wait for the next, up to this many times. */
const MAX_DOUBLINGS = 5;
/** The start of a door's error message when it has no room for a stream. */
const FULL = "limit: ";

/** One way to a node: a door, and optionally the IP address to dial. */
export interface Route {
  door: Address;
  ip?: string;
  /** Asks to hear of blocks that add nothing to the feed. */
  settled?: boolean;
}

const nameOf = ({ door, ip }: Route) => (ip ? `${door.url} ${ip}` : door.url);

/** The ways to one node. Each client ranks them at random, so clients spread evenly. */
export class Doors {
  /**
   * A client that has left its own door tries to return at a random time within this, which spreads out many clients'
   * handshakes.
   */
  static returnMs = 20_000;
  /** The door that is in use, or was last. */
  current: Address;
  /** How long connecting took, which stands in for distance. */
  connectMs = 0;
  /** The doors that the seat has left, which are asked only for handovers. */
  former: Address[] = [];
  /** The IP address that the last stream chose. `#way` aborts when that or `current` changes. */
  #ip: string | undefined;
  #way = new AbortController();
  #listed: Address[] = [];
  /** The node has listed `home`, so `home` ranks like any other door. */
  #common = false;
  #homeAddresses = 1;
  /** Lower ranks are better. A route's rank is its lot, a random number below 0, or the time of its last failure. */
  readonly #lots = new Map<string, number>();
  readonly #failures = new Map<string, number>();
  /** Counts recent tries to return to the client's own door. */
  #returns = 0;
  #staying: AbortController | undefined;

  /** With `fixed`, only `home` is used. Relays are fixed, because the user chose their URLs. */
  constructor(private readonly genesis: Genesis, public home: Address, private readonly fixed: boolean) {
    this.current = home;
  }

  /** The node has another route than the one in use. */
  get several(): boolean {
    return this.#listed.length > 1 || this.#homeAddresses > 1;
  }

  /** Leads to the seat's new holder or address from now on. */
  move(home: Address): void {
    this.former = [...this.former, this.current].slice(-MAX_FORMER).filter(({ url }) => url !== home.url);
    [this.home, this.#listed, this.#common, this.#homeAddresses] = [home, [], false, 1];
    this.#take({ door: home });
  }

  /**
   * Makes a GET where the stream is. If the stream moves meanwhile, so does the request. The runtime alone would stay
   * with a name's first address, even if that hangs.
   */
  get(path: string, signal: AbortSignal): Promise<unknown> {
    return this.#ask(get, path, signal);
  }

  /** Is `get` for an answer that is not JSON. */
  getBytes(path: string, signal: AbortSignal): Promise<Uint8Array> {
    return this.#ask(getBytes, path, signal);
  }

  async #ask<T>(read: (...asked: Parameters<typeof get>) => Promise<T>, path: string, signal: AbortSignal): Promise<T> {
    for (;;) {
      const way = this.#way.signal, attempt = new AbortController(), releases = [signal, way].map((outer) => onAbort(outer, () => { attempt.abort(); }));
      try {
        return await read(this.current, path, attempt.signal, this.#ip);
      } catch (error) {
        if (signal.aborted || !way.aborted) throw error;
      } finally {
        for (const release of releases) release();
      }
    }
  }

  /** The route that is in use, or was last. */
  get route(): Route {
    return { door: this.current, ip: this.#ip };
  }

  #take(route: Route): void {
    const left = nameOf(route) === nameOf(this.route) ? undefined : this.#way;
    [this.current, this.#ip] = [route.door, route.ip];
    if (left) this.#way = new AbortController();
    left?.abort();
  }

  learn(urls: string[]): void {
    if (urls.length === 0 || this.fixed) return;
    this.#listed = urls.flatMap((url) => this.home.sibling(url) ?? []);
    this.#common ||= this.#listed.some(({ url }) => url === this.home.url);
  }

  /** Takes a list that has changed while a stream was open. */
  relist(urls: string[]): void {
    this.learn(urls);
    this.#returns = 0;
    this.#staying?.abort();
  }

  /**
   * Returns a new connection to the client's own door, to replace `from`. It waits while `from` is at that door or the
   * door is down, until `signal` aborts.
   */
  async comeBack(from: Connection, allowed: () => boolean, signal: AbortSignal): Promise<Connection | undefined> {
    const began = performance.now(), { home } = this, release = onAbort(signal, () => this.#staying?.abort());
    let next: Connection | undefined;
    while (!next && !signal.aborted) {
      const staying = (this.#staying = new AbortController()).signal, withinMs = Doors.returnMs * 2 ** Math.min(this.#returns, MAX_DOUBLINGS);
      if (this.#own().url === from.route.door.url) {
        await new Promise<void>((resolve) => onAbort(staying, resolve));
        if (performance.now() - began > withinMs) this.#returns = 0; // its door was steady
        continue;
      }
      await sleep(Math.random() * withinMs, staying);
      if (staying.aborted || !allowed()) continue;
      this.#returns++;
      next = await this.#race([{ door: this.#own() }], CONNECT_MS, signal, false).then((opened) => {
        this.#dropIfMoved(opened, home);
        this.learn(opened.doors);
        return this.#use(opened);
      }).catch(() => undefined);
    }
    release();
    return next;
  }

  /** The door that the client would use if none had ever failed. */
  #own(): Address {
    return (this.#common ? this.#listed.toSorted((a, b) => this.#lot(a.url) - this.#lot(b.url))[0] : undefined) ?? this.home;
  }

  fail(route: Route): void {
    for (const name of [nameOf(route), route.door.url]) this.#failures.set(name, performance.now());
  }

  /** Opens a stream at the best door that answers. `signal` ends only the opening. */
  async connect(signal: AbortSignal, settled = false): Promise<Connection> {
    const doors = this.#ranked(), { home } = this;
    if (!home.url) throw new TidewaterError("unreachable", "its client_url is not an http or https URL with no query or fragment");
    let connection = await this.#race(doors, CONNECT_MS, signal, settled).catch(async (error: unknown) => {
      // A browser hides why a stream did not open.
      const maybeFull = [FULL, UNEXPLAINED].some((cause) => messageOf(error).includes(cause));
      if (!maybeFull || this.fixed || !(await this.#askForDoors(signal))) throw error;
      return this.#race(this.#ranked(), CONNECT_MS, signal, settled);
    });
    this.#dropIfMoved(connection, home);
    this.learn(connection.doors);
    // The list may name a better door. Nothing has been written yet, so moving is safe.
    const [best] = this.#ranked(), first = connection;
    if (best && best.door.url !== doors[0]?.door.url && best.door.url !== first.route.door.url) {
      connection = await this.#race([best], HEDGE_MS + 2 * first.connectMs, signal, settled).catch(() => first);
      if (connection !== first) first.close();
      this.#dropIfMoved(connection, home);
    }
    if (signal.aborted) connection.close();
    return this.#use(connection);
  }

  #use(connection: Connection): Connection {
    this.#take(connection.route);
    this.connectMs = connection.connectMs;
    return connection;
  }

  /** Closes a connection and throws if the seat moved while it was opening. */
  #dropIfMoved(connection: Connection, home: Address): void {
    if (this.home === home) return;
    connection.close();
    throw new Error("its seat has moved");
  }

  /**
   * Fetches the list of doors over HTTP, from a door that has no room for a stream. Reports whether any door is new.
   */
  async #askForDoors(signal: AbortSignal): Promise<boolean> {
    const known = this.#ranked().map(nameOf), over = new AbortController();
    const end = () => { over.abort(); }, timer = setTimeout(end, CONNECT_MS), release = onAbort(signal, end);
    try {
      const { doors } = json.object(await get(this.current, "/v1/doors", over.signal), "the answer");
      this.learn(json.array(doors, "doors", MAX_DOORS).map((url) => json.text(url, "a door")));
    } catch {
      return false;
    } finally {
      clearTimeout(timer);
      release();
    }
    return this.#ranked().some((route) => !known.includes(nameOf(route)));
  }

  #lot(name: string): number {
    const lot = this.#lots.get(name) ?? -Math.random();
    this.#lots.set(name, lot);
    return lot;
  }

  #rank(route: Route): number {
    return this.#failures.get(nameOf(route)) ?? this.#lot(nameOf(route));
  }

  #sorted(routes: Route[]): Route[] {
    return routes.sort((a, b) => this.#rank(a) - this.#rank(b));
  }

  /** A home that has never been listed, such as a balancer or a reserved door, was chosen on purpose, and always comes first. */
  #ranked(): Route[] {
    for (const table of [this.#lots, this.#failures]) if (table.size > MAX_ROUTES) table.clear();
    const home = { door: this.home }, others = this.#listed.filter(({ url }) => url !== this.home.url).map((door) => ({ door }));
    return this.#common ? this.#sorted([home, ...others]) : [home, ...this.#sorted(others)];
  }

  /**
   * Returns a route for each IP address. The runtime alone would stop at the first that accepts a connection, and even
   * a paused door accepts.
   */
  async #resolve(route: Route): Promise<Route[]> {
    const ips = await resolve(route.door.url);
    if (route.door === this.home) this.#homeAddresses = ips.length;
    return ips.length < 2 ? [route] : this.#sorted(ips.map((ip) => ({ ...route, ip })));
  }

  /** Tries the doors in turn, without waiting long for any, and keeps the first stream that opens. */
  async #race(doors: Route[], limitMs: number, outer: AbortSignal, settled: boolean): Promise<Connection> {
    const over = new AbortController(), attempts: Promise<void>[] = [], opening = new Set<Connection>(), causes = new Set<string>();
    let winner: Connection | undefined;
    const end = () => {
      over.abort();
      for (const connection of opening) connection.close("no answer in time");
    };
    const attempt = async (route: Route) => {
      let connection: Connection | undefined;
      try {
        opening.add((connection = new Connection(this.genesis, { ...route, settled })));
        await connection.greet(limitMs);
        if (winner) return;
        opening.delete((winner = connection));
        end();
      } catch (error) {
        connection?.close();
        this.fail(route);
        const cause = messageOf(error).replace(/^unreachable: /, "");
        causes.add(route.door === this.home ? cause : `door ${route.door.url}: ${cause}`);
      }
    };
    const release = onAbort(outer, end);
    for (const door of doors) {
      for (const route of over.signal.aborted ? [] : await this.#resolve(door)) {
        if (over.signal.aborted) break;
        const next = new AbortController();
        attempts.push(attempt(route).finally(() => { next.abort(); }));
        await sleep((HEDGE_MS + this.connectMs) * attempts.length, next.signal); // All doors may be slow, and each try costs a handshake.
      }
    }
    await Promise.all(attempts);
    release();
    if (winner) return winner;
    if (doors.length > 1) this.#failures.clear(); // every door failed, so no door is worse than another
    throw new TidewaterError("unreachable", [...causes].slice(0, 3).join("; "));
  }
}
