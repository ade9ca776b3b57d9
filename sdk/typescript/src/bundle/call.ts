import { holds, Reader, toHex } from "../bytes.js";
import { TidewaterError } from "../errors.js";
import type { Genesis } from "../genesis.js";
import type { Entry } from "../proof.js";
import { checkSignature, KEY_SIZE, SIGNATURE_SIZE } from "../signing.js";
import type { BundledCall } from "../transaction.js";
import { foldPath } from "../tree.js";
import { callLeaf, readCall } from "./bundle.js";
import { callId, Header } from "./header.js";

/**
 * Checks the proof of one call, which needs none of its bundle's other calls. It returns the call if that
 * is the one that `entry` names, and its account signed it. The entry must be of a verified receipt.
 */
export async function verifyCall(genesis: Genesis, proof: Uint8Array, entry: Entry): Promise<BundledCall> {
  const reader = new Reader(new Uint8Array(proof)), header = Header.read(genesis, reader), index = reader.number(2);
  const call = readCall(genesis, reader.bytes(KEY_SIZE), reader), signature = reader.bytes(SIGNATURE_SIZE);
  const path = reader.list(() => reader.bytes(32));
  reader.finish();
  const root = foldPath({ position: index, hash: callLeaf(call) }, header.callCount, path);
  if (!holds(header.root, 0, root) || entry.ref !== toHex(header.id) || entry.id !== toHex(callId(header.id, index))) {
    throw new TidewaterError("bad_proof", `the call is not the one at position ${entry.position}`);
  }
  await checkSignature(call.account, signature, header.statement());
  return { ...call, id: entry.id, expiry: header.expiry };
}
