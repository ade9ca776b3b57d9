import { resolve } from "#platform";
import type { Address } from "./address.js";
import { messageOf, TidewaterError } from "./errors.js";
import { MAX_DOORS } from "./frames.js";
import type { Genesis } from "./genesis.js";
import { get } from "./http.js";
import * as json from "./json.js";
import { UNEXPLAINED } from "./platform/socket.js";
import { Connection } from "./connection.js";
import { onAbort, sleep } from "./wait.js";

/** A route that has not answered in this long, and the time that connecting last took, is raced by the next. */
const HEDGE_MS = 300;
const CONNECT_MS = 5000;
const MAX_ROUTES = 1024, MAX_FORMER = 8;
/** How a refusal for want of room begins. */
const FULL = "limit: ";

/** One way to a node: a door, and perhaps the IP address to take its host name for. */
export interface Route {
  door: Address;
  ip?: string;
  /** Asks to hear of blocks that add nothing to the feed. */
  settled?: boolean;
}

const nameOf = ({ door, ip }: Route) => (ip ? `${door.url} ${ip}` : door.url);

/** The ways to one node. Each client ranks them by lot, so clients spread evenly. */
export class Doors {
  /** The door that is in use, or was last. */
  current: Address;
  /** How long connecting took, which stands in for distance. */
  connectMs = 0;
  /** The doors that the seat has left, which are asked only for handovers. */
  former: Address[] = [];
  #listed: Address[] = [];
  /** Home has been listed, so it is a door like the others. */
  #common = false;
  #homeAddresses = 1;
  /** Lower is better: a lot below 0, or the time of the last failure. */
  readonly #ranks = new Map<string, number>();

  /** A relay is `fixed`, since the user named it. */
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
    [this.home, this.current, this.#listed, this.#common, this.#homeAddresses] = [home, home, [], false, 1];
  }

  learn(urls: string[]): void {
    if (urls.length === 0 || this.fixed) return;
    this.#listed = urls.flatMap((url) => this.home.sibling(url) ?? []);
    this.#common ||= this.#listed.some(({ url }) => url === this.home.url);
  }

  fail(route: Route): void {
    for (const name of [nameOf(route), route.door.url]) this.#ranks.set(name, performance.now());
  }

  /** Opens a stream at the best door that answers. `signal` ends only the opening. */
  async connect(signal: AbortSignal, settled = false): Promise<Connection> {
    const doors = this.#ranked(), { home } = this;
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
    [this.current, this.connectMs] = [connection.route.door, connection.connectMs];
    return connection;
  }

  /** A move closes only a stream that is open already. */
  #dropIfMoved(connection: Connection, home: Address): void {
    if (this.home === home) return;
    connection.close();
    throw new Error("its seat has moved");
  }

  /** Reports whether a door that has no room for a stream lists any that are new. */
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

  #rank(route: Route): number {
    const rank = this.#ranks.get(nameOf(route)) ?? -Math.random();
    this.#ranks.set(nameOf(route), rank);
    return rank;
  }

  #sorted(routes: Route[]): Route[] {
    return routes.sort((a, b) => this.#rank(a) - this.#rank(b));
  }

  /** A home that has never been listed, such as a balancer or a reserved door, was chosen on purpose, and always comes first. */
  #ranked(): Route[] {
    if (this.#ranks.size > MAX_ROUTES) this.#ranks.clear();
    const home = { door: this.home }, others = this.#listed.filter(({ url }) => url !== this.home.url).map((door) => ({ door }));
    return this.#common ? this.#sorted([home, ...others]) : [home, ...this.#sorted(others)];
  }

  /** The runtime would try every address itself, but it stops at the first that accepts, as a paused door does. */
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
        await sleep(HEDGE_MS + this.connectMs, next.signal);
      }
    }
    await Promise.all(attempts);
    release();
    if (winner) return winner;
    throw new TidewaterError("unreachable", [...causes].slice(0, 3).join("; "));
  }
}
