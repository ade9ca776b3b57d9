// Finds what became of a call, and says what is known of one with no position.
import { expiryOf } from "../src/bundle/header.js";
import { TidewaterError } from "../src/errors.js";
import type { NeverProof } from "../src/never.js";
import { type Follower, type Placed, unless } from "./follower.js";
import { element, link, utc, warning } from "./view.js";

/** No network is older. */
const EARLIEST_EXPIRY = Date.UTC(2020, 0);

export interface Ordered {
  call: Placed;
  /** The positions that the search names, if it was for the ref of several calls. */
  whole?: Placed["bundle"];
}

/** An ID with no position at this follower, and the proof if it can get none. */
interface Unplaced {
  id: string;
  proof: NeverProof | undefined;
  /** The follower could not rule out that it is the ref of an ordered call. */
  mayBeRef: boolean;
  /** The follower may lack the latest calls. */
  behind: boolean;
}

/** An ID or a ref begins with its expiry, and an account with random digits. */
export function datesLikeAnId(follower: Follower, hex: string): boolean {
  return expiryOf(hex) >= EARLIEST_EXPIRY && expiryOf(hex) <= follower.now + 2 * follower.genesis.maxExpiryMs;
}

async function outcomeOf(follower: Follower, id: string): Promise<Placed | Unplaced> {
  const miss = await follower.find(id).catch((error: unknown) => {
    unless("not_found", "behind", "pruned")(error);
    return error as TidewaterError;
  });
  if (!(miss instanceof TidewaterError)) return miss;
  let mayBeRef = false;
  const byRef = await follower.findRef(id).catch(unless("not_found")).catch((error: unknown): undefined => {
    unless("pruned", "not_held", "timeout", "behind")(error);
    mayBeRef = true;
  });
  if (byRef) return byRef;
  if (miss.code === "pruned") throw miss;
  const unplaced = async () => ({ id, mayBeRef, behind: miss.code === "behind", proof: await follower.never(id).catch(unless("timeout", "pruned", "behind")) });
  // Here not_found means that the call has just been ordered.
  return await unplaced().catch(unless("not_found")) ?? follower.find(id);
}

async function at(follower: Follower, position: number): Promise<Placed> {
  const call = await follower.at(position).catch(unless("not_found", "behind"));
  if (!call) throw new Error(`The follower has no position ${position} yet.`);
  return call;
}

/** Looks up a position, an ID or a ref. */
export async function lookUp(follower: Follower, name: number | string): Promise<Ordered | Unplaced> {
  const call = await (typeof name === "number" ? at(follower, name) : outcomeOf(follower, name));
  if ("proof" in call) return call;
  return name === call.receipt.entry.ref ? { call, whole: call.bundle } : { call };
}

/** Reports whether the reports can tell more of an ID with no position. */
export function hasStory(follower: Follower, { id, proof, behind }: Unplaced): boolean {
  return datesLikeAnId(follower, id) && (proof !== undefined || (behind && expiryOf(id) < follower.now));
}

export function showUnplaced(follower: Follower, out: Element, { id, proof, mayBeRef, behind }: Unplaced): void {
  const expiry = expiryOf(id), expired = expiry < follower.now, dated = `${id} ${proof || expired ? "expired" : "expires"} at ${utc(expiry)}.`;
  const say = (title: string, text: string) => { out.append(element("h2", title), element("p", `${dated} ${text}`)); };
  if (!proof && !datesLikeAnId(follower, id)) {
    out.append(element("h2", "Not a call's ID"), element("p", dated));
  } else if (proof) {
    say(mayBeRef ? "No call has this ID" : "Never ordered", `This browser verified ${proof.statements.length} operators' statements that it has no position, and can get none.`);
    out.append(warning("A mistyped ID gets this answer too."));
    if (mayBeRef) out.append(warning("This follower cannot tell whether it is a receipt's ref. Search for a receipt by its id or position."));
  } else if (behind && expired) {
    say("No proof", "This follower has no such call. It is behind or the network has stopped, so it cannot get the operators' proof. Unless the reports below rule it out, the call may have been ordered.");
  } else if (behind) {
    say("Not known yet", "This follower has no such call, but it is behind or the network has stopped. The call may have been ordered, or may still be. Ask again once the follower is in step.");
  } else if (expired) {
    say("No proof", "This follower has no such call, but the operators give no proof of that.");
    out.append(element("p", "A proof takes a few seconds from the expiry. If the operators are stalled, the call may yet be ordered. If they have pruned that time, no proof will come."));
  } else {
    say("Not known yet", "It may still be ordered, so ask again after that.");
  }
  if (!datesLikeAnId(follower, id)) {
    out.append(warning(`That expiry is too far ${expired ? "back" : "ahead"} for a real ID. Is this an account? `, link("List its calls.", "account", id)));
  }
}
