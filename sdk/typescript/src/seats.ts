import { Address } from "./address.js";
import type { Certificate } from "./certificate.js";
import type { Committee } from "./committee.js";
import type { Route } from "./doors.js";
import { type ErrorCode, messageOf, TidewaterError } from "./errors.js";
import { get } from "./http.js";
import type { Link, Nodes } from "./nodes.js";
import { doubted, Seams } from "./seam.js";

const HANDOVER_MS = 5000;
/** How often a client with too few operators asks for handovers. */
export const SEEK_EVERY_MS = 5000;

/** Gets handovers from nodes, and keeps each link pointed at its seat's address in the latest committee. */
export class Seats {
  /** The committee that the links connect to. */
  #committee: Committee;
  #soughtAt = -Infinity;
  readonly #seams: Seams;

  constructor(private readonly nodes: Nodes) {
    [this.#committee, this.#seams] = [nodes.genesis.latest, new Seams(nodes.genesis)];
  }

  /**
   * Verifies what a node sent, after fetching from that node any handovers that it needs. `signal` aborts only the
   * fetching.
   */
  async verified<T>(link: Link, verify: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    try {
      for (const { route } = link.doors; ;) {
        const epoch = this.nodes.genesis.latest.epoch + 1;
        try {
          return await verify();
        } catch (error) {
          if (!(error instanceof TidewaterError) || error.code !== "unknown_committee") throw error;
          await this.#learn(route, epoch, signal);
        }
      }
    } finally {
      this.#follow();
    }
  }

  /** Has a node show that a verified certificate is in the true history, if retired keys could have forged it. Reports whether they could. */
  async anchor(link: Link, certificate: Certificate, outer?: AbortSignal, patience?: { extraMs: number; late: () => void }): Promise<boolean> {
    if (!doubted(this.nodes.genesis, certificate)) return false;
    const { signal, release } = this.nodes.scope(outer);
    const timer = setTimeout(() => {
      patience?.late();
      release();
    }, HANDOVER_MS + (patience?.extraMs ?? 0));
    try {
      await this.#seams.anchor(certificate, (path) => link.doors.get(path, signal));
      return true;
    } finally {
      clearTimeout(timer);
      release();
    }
  }

  /**
   * Fetches handovers from a node that says that operators have moved. A failure is harmless, because the other nodes
   * send the same notice.
   */
  async moved(link: Link, epoch: number): Promise<void> {
    if (!this.nodes.relayed) await this.#learnUpTo(link.doors.route, epoch).catch(() => { link.avoid(); });
  }

  /**
   * Asks for handovers, if more than f operators are down or behind. They may have moved, and no certificate need arrive
   * to say so. It asks the seats' former addresses too, since operators may have moved back. Handovers prove themselves,
   * so any source is safe.
   */
  seekHandovers(): void {
    const { links, faulty, relayed } = this.nodes, now = performance.now();
    if (relayed || now - this.#soughtAt < SEEK_EVERY_MS || links.filter(({ head, problem }) => (head ? !head.ready : problem)).length <= faulty) return;
    const routes = links.flatMap(({ doors, connection }) => [...doors.former.map((door) => ({ door })), ...connection ? [doors.route] : []]);
    if (routes.length > 0) this.#soughtAt = now;
    for (const route of routes) this.#learnUpTo(route, Infinity).catch(() => undefined);
  }

  /** The links move only afterwards, since the addresses of the committees in between may be gone. */
  async #learnUpTo(route: Route, epoch: number): Promise<void> {
    const { genesis } = this.nodes;
    try {
      while (genesis.latest.epoch < epoch) await this.#learn(route, genesis.latest.epoch + 1);
    } finally {
      this.#follow();
    }
  }

  async #learn({ door, ip }: Route, epoch: number, outer?: AbortSignal): Promise<void> {
    const { genesis } = this.nodes, { signal, release } = this.nodes.scope(outer), timer = setTimeout(release, HANDOVER_MS);
    let cause = "it is of another epoch", code: ErrorCode = "unreachable";
    try {
      const handover = await get(door, `/v1/committees/${epoch}`, signal, ip);
      code = "bad_proof";
      await genesis.learn(handover);
    } catch (error) {
      if (error instanceof TidewaterError && error.code === "not_found") code = "bad_proof";
      cause = signal.aborted ? "no answer in time" : messageOf(error);
    }
    clearTimeout(timer);
    release();
    if (genesis.latest.epoch < epoch) throw new TidewaterError(code, `the node does not prove the handover to epoch ${epoch}: ${cause}`);
  }

  #follow(): void {
    const last = this.#committee, { genesis: { latest }, links, relayed } = this.nodes;
    if (last === latest || relayed) return;
    this.#committee = latest;
    for (const [seat, { clientUrl }] of latest.operators.entries()) {
      const link = links[seat];
      if (!link || clientUrl === last.operators[seat]?.clientUrl) continue;
      try {
        link.doors.move(new Address(clientUrl, `the client URL of seat ${seat}`));
        link.connection?.close();
        link.hurry(0);
      } catch (error) {
        link.problem = messageOf(error);
      }
    }
  }
}
