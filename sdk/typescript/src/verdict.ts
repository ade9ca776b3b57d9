// Decides when refusals end the sending of a transaction. A caller who hears "expired" will sign a replacement,
// so that answer must come from nodes that have looked for the receipt.
import type { ErrorCode } from "./errors.js";
import type { Pending } from "./flight.js";
import type { Link, Nodes } from "./nodes.js";

/** The node says only that it cannot tell whether the transaction is ordered. */
export const cannotKnow = (code: ErrorCode): boolean => code === "pruned" || code === "not_held" || code === "timeout";

/** All but f nodes, or all that are connected, have refused its last copy. */
export function widelyRefused({ links, faulty }: Nodes, { refusers }: Pending): boolean {
  if (!refusers?.size) return false;
  return refusers.size >= links.length - faulty || links.every((link) => !link.connection || refusers.has(link));
}

/**
 * Returns the refusal that ends a transaction, if all the nodes reached have refused it, or all but f once it is `late`.
 * Those that are `behind` are sent nothing, and count as having refused.
 */
export function verdict(nodes: Nodes, pending: Pending, behind: Link[], late: boolean): { code: ErrorCode; message: string } | undefined {
  const { faulty, links } = nodes, { refusals, takers, flight } = pending;
  if ((refusals?.size ?? 0) + behind.length <= faulty) return undefined;
  const answer = (link: Link) => refusals?.get(link) ?? (behind.includes(link) && !flight.carriers.has(link) ? "behind" : undefined);
  const codes = links.map(answer).filter((code) => code !== undefined);
  const all = codes.length > faulty && links.filter(({ connection }) => connection).every(answer);
  if (!all && !(late && codes.length >= links.length - faulty)) return undefined;

  const count = (code: ErrorCode) => codes.filter((other) => other === code).length;
  // One relay's word is not enough if there are others to ask.
  const absent = count("expired") >= Math.min(nodes.genesis.faulty + 1, links.length);
  // Other refusals say nothing of an earlier copy.
  if (!absent && count("expiry_too_far") < codes.length && (takers?.size ?? 0) > faulty) return undefined;
  const code = absent ? "expired" : codes.reduce((best, other) => (other !== best && count(other) > count(best) ? other : best));
  if (!absent && (code === "expired" || cannotKnow(code) || pending.question)) return undefined;
  const skew = code.startsWith("expir") ? Math.round(nodes.skewMs() / 1000) : 0;
  const hint = Math.abs(skew) > 1 ? `; this machine's clock is off by ${skew} s from theirs` : "";
  return { code, message: `${codes.length} of ${links.length} nodes refused the transaction${hint}` };
}
