import { concat, fromHex, hash, tag, toHex, unsigned, utf8 } from "./bytes.js";
import { type Committee, MAX_HANDOVERS, openHandover } from "./committee.js";
import { TidewaterError } from "./errors.js";
import * as json from "./json.js";
import { soundKey } from "./keys.js";

export interface Operator {
  readonly name: string;
  readonly key: string;
  readonly clientUrl: string;
}

/** @internal */
export const MAX_OPERATORS = 125;

/** @internal */
export const PARAMS = ["tick_ms", "hold_ms", "deadline_ms", "max_expiry_ms", "max_payload"];

/**
 * A network's definition: the only thing that a client trusts. Its fields describe the first committee. The client adds
 * later committees to it, and `JSON.stringify` gives a genesis file that includes them.
 */
export class Genesis {
  readonly name: string;
  readonly epoch: number;
  readonly operators: readonly Operator[];
  /** The network ID in hex. Compare it with one from a source that you trust. */
  readonly network: string;
  /** How many operators may be faulty. */
  readonly faulty: number;
  /** How many votes make a certificate. */
  readonly quorum: number;
  readonly maxExpiryMs: number;
  readonly maxPayload: number;
  /** @internal */
  readonly tickMs: number;
  /** The longest that a cycle can make a call wait. */
  readonly deadlineMs: number;
  /** @internal */
  readonly networkBytes: Uint8Array;
  /** @internal By term. */
  readonly committees: Committee[] = [];
  readonly #file: Record<string, unknown>;
  readonly #handovers: unknown[];
  #settled: Promise<void> | undefined;

  /** Validates a genesis file, given as text, bytes or parsed JSON. */
  static parse(file: unknown): Genesis {
    return new Genesis(json.document(file, "the genesis", ["version", "name", "epoch", "operators", "leaders", "params", "handovers"]));
  }

  private constructor(file: Record<string, unknown>) {
    this.name = json.text(file.name ?? "", "name");
    this.epoch = json.whole(file.epoch ?? 0, "epoch");
    this.operators = readOperators(file.operators);
    const count = this.operators.length;
    this.faulty = (count - 1) / 4;
    this.quorum = Math.floor((2 * count) / 3) + 1;
    const params = readParams(file.params ?? {});
    this.maxExpiryMs = params.maxExpiry;
    this.maxPayload = params.maxPayload;
    this.tickMs = params.tick;
    this.deadlineMs = params.deadline;
    this.networkBytes = hash(
      tag("net"), counted(this.name), unsigned(this.epoch, 8), unsigned(count, 1),
      ...this.operators.flatMap(({ name, key }) => [counted(name), fromHex(key)]),
      Uint8Array.from(readLeaders(file.leaders ?? [], count)),
      ...[params.tick, params.hold, params.deadline, params.maxExpiry, params.maxPayload].map((value) => unsigned(value, 4)),
    );
    this.network = toHex(this.networkBytes);
    this.committees.push({ epoch: this.epoch, operators: this.operators, tickMs: this.tickMs, deadlineMs: this.deadlineMs });
    this.#file = structuredClone(file);
    this.#handovers = json.array(this.#file.handovers ?? [], "handovers", MAX_HANDOVERS);
  }

  /** The last committee that has been verified. */
  get latest(): Committee {
    return this.committees.at(-1) ?? this;
  }

  /** Verifies a handover, as a node serves it at `/v1/committees/EPOCH`, and adds its committee for good. */
  async learn(handover: unknown): Promise<void> {
    await this.settle();
    await this.#learn(structuredClone(handover));
  }

  /** @internal Verifies the handovers that came in the file, which `parse` cannot wait for. */
  settle(): Promise<void> {
    return (this.#settled ??= this.#handovers.reduce<Promise<void>>((earlier, handover) => earlier.then(() => this.#learn(handover)), Promise.resolve()));
  }

  async #learn(handover: unknown): Promise<void> {
    const next = await openHandover(this, handover), term = next.epoch - this.epoch, known = this.committees[term];
    if (known && known.seam?.block !== next.seam?.block) throw new TidewaterError("bad_proof", `another committee is known to have taken over in epoch ${next.epoch}`);
    if (!known) [this.committees[term], this.#handovers[term - 1]] = [next, handover];
  }

  toJSON(): unknown {
    return this.#handovers.length > 0 ? { ...this.#file, handovers: this.#handovers } : this.#file;
  }
}

/** @internal */
export function counted(text: string): Uint8Array {
  const bytes = utf8(text);
  return concat(unsigned(bytes.length, 4), bytes);
}

function readOperators(value: unknown): Operator[] {
  const operators = json.array(value, "operators", MAX_OPERATORS).map((item, index) => {
    const where = `operators[${index}]`;
    const fields = json.object(item, where, ["name", "key", "peer_address", "client_url"]);
    const key = json.hex(fields.key, `${where}.key`, 32);
    if (!soundKey(fromHex(key))) json.refuse(`${where}.key`, "a usable Ed25519 key");
    return { name: json.text(fields.name ?? "", `${where}.name`), key, clientUrl: json.text(fields.client_url ?? "", `${where}.client_url`) };
  });
  if (operators.length < 5 || operators.length % 4 !== 1) json.refuse("operators", "4f+1 in number (5, 9, 13 and so on)");
  if (new Set(operators.map(({ key }) => key)).size < operators.length) json.refuse("the operators' keys", "distinct");
  return operators;
}

function readLeaders(value: unknown, count: number): number[] {
  const leaders = json.array(value, "leaders", count).map((leader) => json.whole(leader, "a leader", 0, count - 1));
  if (leaders.length === 0) return Array.from({ length: count }, (_, operator) => operator);
  return new Set(leaders).size === count ? leaders : json.refuse("leaders", "a list of each operator once");
}

function readParams(value: unknown) {
  const fields = json.object(value, "params", PARAMS);
  const read = (name: string, standard: number, low: number, high: number) =>
    json.whole(json.whole(fields[name] ?? 0, name) || standard, name, low, high);
  const hold = read("hold_ms", 200, 1, 60_000);
  return {
    tick: read("tick_ms", 20, 1, 1000),
    hold,
    deadline: read("deadline_ms", 300, hold, 60_000),
    maxExpiry: read("max_expiry_ms", 30_000, 1000, 600_000),
    maxPayload: read("max_payload", 4096, 1, 65_536),
  };
}
