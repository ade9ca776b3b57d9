// Calls that come with their receipts, as nodes give them over HTTP.
import { verifyCall } from "./bundle/call.js";
import { fromHex, toHex } from "./bytes.js";
import { TidewaterError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import { checkBody, type Receipt, verifyReceipt } from "./proof.js";
import { type BundledCall, Transaction } from "./transaction.js";

const MAX_ACCOUNT_CALLS = 64;

/** A final transaction, or a call of a bundle, with its receipt. */
export interface Found {
  transaction: Transaction | BundledCall;
  receipt: Receipt;
}

/** One account's calls in a part of the feed. Each is proven. */
export interface AccountPage {
  calls: Found[];
  /** The position at which to go on. */
  next: number;
}

/** @internal */
export async function verifyFound(genesis: Genesis, answer: unknown, id?: string): Promise<Found> {
  const fields = json.object(answer, "the answer");
  const receipt = await verifyReceipt(genesis, fields.receipt, id);
  if (fields.call !== undefined) return { transaction: await verifyCall(genesis, fromHex(json.hex(fields.call, "call")), receipt.entry), receipt };
  const transaction = Transaction.parse(genesis, fromHex(json.hex(fields.transaction, "transaction")));
  return { transaction: checkBody(receipt.entry, transaction), receipt };
}

/** @internal Verifies an account's calls from a position on, or those before it with the latest first. */
export async function verifyAccountPage(genesis: Genesis, answer: unknown, account: string, way: "from" | "before", position: number): Promise<AccountPage> {
  const fields = json.object(answer, "the answer"), next = json.whole(fields.next, "next");
  const calls = await Promise.all(json.array(fields.calls, "calls", MAX_ACCOUNT_CALLS).map((call) => verifyFound(genesis, call)));
  const positions = calls.map(({ receipt }) => receipt.entry.position);
  const rising = way === "from" ? [position - 1, ...positions, next] : [next - 1, ...positions.reverse(), position];
  if (rising.some((at, index) => at >= (rising[index + 1] ?? Infinity)) || calls.some(({ transaction }) => toHex(transaction.account) !== account)) {
    throw new TidewaterError("bad_proof", "a call is another account's, or the page is out of order");
  }
  return { calls, next };
}
