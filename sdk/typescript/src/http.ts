import { request } from "#platform";
import type { Address } from "./address.js";
import { explain, TidewaterError } from "./errors.js";
import * as json from "./json.js";

const MAX_ANSWER_BYTES = 1 << 20;

/** Returns the JSON answer to a GET. It follows no redirect: a node must not have its clients call whom it likes. */
export async function get({ url, headers }: Address, path: string, signal: AbortSignal, ip?: string): Promise<unknown> {
  // A signal for each call, as Node warns of a leak when many calls listen to one.
  const { status, location, body } = await request(url + path, headers, AbortSignal.any([signal]), ip);
  const decoder = new TextDecoder();
  let text = "";
  for await (const chunk of body) {
    text += decoder.decode(chunk, { stream: true });
    if (text.length > MAX_ANSWER_BYTES) throw new TidewaterError("too_large", "the node's answer is over the limit", { hearsay: true });
  }
  if (status !== 200) throw explain(status, location, text);
  try {
    return JSON.parse(text);
  } catch {
    return json.refuse(`the answer of ${url}, which begins ${JSON.stringify(text.slice(0, 40))},`, "JSON");
  }
}
