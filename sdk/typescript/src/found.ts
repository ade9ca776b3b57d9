// Calls that come with their receipts, as nodes give them over HTTP.
import { verifyCall } from "./bundle/call.js";
import { fromHex } from "./bytes.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import { checkBody, type Receipt, verifyReceipt } from "./proof.js";
import { type BundledCall, Transaction } from "./transaction.js";

/** @internal */
export const MAX_ACCOUNT_CALLS = 64;

/** A final transaction, or a call of a bundle, with its receipt. */
export interface Found {
  transaction: Transaction | BundledCall;
  receipt: Receipt;
}

/** One account's calls in a part of the feed, with their receipts. */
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
