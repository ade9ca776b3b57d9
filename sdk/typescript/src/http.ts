import { request } from "#platform";
import type { Address } from "./address.js";
import { fill } from "./bytes.js";
import { explain, TidewaterError } from "./errors.js";
import * as json from "./json.js";

const MAX_ANSWER_BYTES = 1 << 20;

/** Returns the JSON answer to a GET. */
export async function get(address: Address, path: string, signal: AbortSignal, ip?: string): Promise<unknown> {
  const text = new TextDecoder().decode(await getBytes(address, path, signal, ip));
  try {
    return JSON.parse(text);
  } catch {
    return json.refuse(`the answer of ${address.url}, which begins ${JSON.stringify(text.slice(0, 40))},`, "JSON");
  }
}

/** Returns the answer to a GET. It follows no redirect: a node must not have its clients call whom it likes. */
export async function getBytes({ url, headers }: Address, path: string, signal: AbortSignal, ip?: string): Promise<Uint8Array> {
  // A signal for each call, as Node warns of a leak when many calls listen to one.
  const { status, location, body } = await request(url + path, headers, AbortSignal.any([signal]), ip);
  const chunks: Uint8Array[] = [];
  let size = 0;
  for await (const chunk of body) {
    chunks.push(chunk);
    if ((size += chunk.length) > MAX_ANSWER_BYTES) throw new TidewaterError("too_large", "the node's answer is over the limit", { hearsay: true });
  }
  const whole = fill(new Uint8Array(size), chunks);
  if (status !== 200) throw explain(status, location, new TextDecoder().decode(whole));
  return whole;
}
