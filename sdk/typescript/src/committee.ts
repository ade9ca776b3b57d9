import { concat, fromHex, hash, tag, toHex, unsigned } from "./bytes.js";
import { type Certificate, parseCertificate, termOf, verifyCertificate } from "./certificate.js";
import { TidewaterError } from "./errors.js";
import { counted, type Genesis, MAX_OPERATORS, type Operator, PARAMS } from "./genesis.js";
import * as json from "./json.js";

/** The operators of one epoch. */
export interface Committee {
  readonly epoch: number;
  readonly operators: readonly Operator[];
  readonly tickMs: number;
  readonly deadlineMs: number;
  /** The certificate with which it took over. The genesis has none. */
  readonly seam?: Certificate;
}

/** @internal */
export const MAX_HANDOVERS = 1000;

/** @internal Returns the committee that a handover proves, which must follow one that the genesis knows. */
export async function openHandover(genesis: Genesis, handover: unknown): Promise<Committee> {
  const fields = json.object(handover, "a handover"), next = json.object(fields.committee, "committee");
  const epoch = json.whole(next.epoch, "epoch"), seam = parseCertificate(fields.certificate), count = genesis.operators.length;
  const members = json.array(next.operators, "operators", MAX_OPERATORS).map((item) => {
    const { name, key, peer_address, client_url } = json.object(item, "an operator");
    return { name: json.text(name, "name"), key: json.hex(key, "key", 32), peer: json.text(peer_address, "peer_address"), url: json.text(client_url, "client_url") };
  });
  const params = json.object(next.params, "params");
  const named = hash(
    tag("next"), fromHex(json.hex(next.network, "network", 32)), unsigned(epoch, 8), unsigned(members.length, 1),
    ...members.map(({ name, key, peer, url }) => concat(counted(name), fromHex(key), counted(peer), counted(url))),
    Uint8Array.from(json.array(next.leaders, "leaders", count).map((leader) => json.whole(leader, "a leader", 0, count - 1))),
    ...PARAMS.map((name) => unsigned(json.whole(params[name], name, 0, 2 ** 32 - 1), 4)),
  );
  const block = hash(tag("seam"), fromHex(json.hex(fields.block, "block", 32)), named), term = termOf(seam);
  if (next.network !== genesis.network || members.length !== count || epoch !== genesis.epoch + term + 1 || toHex(block) !== seam.block) {
    throw new TidewaterError("bad_proof", "a handover's certificate does not name its committee");
  }
  await verifyCertificate(genesis, seam);
  const last = genesis.committees[term]?.operators;
  const tickMs = json.whole(params.tick_ms, "tick_ms"), deadlineMs = json.whole(params.deadline_ms, "deadline_ms");
  return { epoch, seam, tickMs, deadlineMs, operators: members.map(({ name, key, url }, seat) => ({ name, key, clientUrl: url || (last?.[seat]?.clientUrl ?? "") })) };
}
