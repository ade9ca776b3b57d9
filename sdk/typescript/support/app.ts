// The page for support staff. The search is in the URL's fragment, so that staff can share a link to it.
import { expiryOf } from "../src/bundle/header.js";
import { messageOf } from "../src/errors.js";
import type { Found } from "../src/found.js";
import type { NeverProof } from "../src/never.js";
import { sleep } from "../src/wait.js";
import { Follower, unless } from "./follower.js";
import { plot } from "./plot.js";
import { callRow, callTable, details, element, utc, warning } from "./view.js";

/** One step of an account's list ends once it has found this many calls, or has searched for this long. */
const STEP_CALLS = 50, STEP_MS = 5000;
/** A follower fetches reports every 5 s, and works on one explanation at a time. */
const RETRY_MS = 500, RETRIES = 60;

function hexOf(text: string, wanted: string): string {
  const digits = /^(?:0x)?([0-9a-f]{64})$/.exec(text.toLowerCase())?.[1];
  if (!digits) throw new Error(`${JSON.stringify(text.slice(0, 80))} is not ${wanted} of 64 hex digits.`);
  return digits;
}

/** Marks the output as busy during some work, and shows why that failed. */
async function attempt(out: Element, work: () => Promise<void>): Promise<void> {
  out.ariaBusy = "true";
  await work().catch((error: unknown) => { out.append(warning(messageOf(error))); });
  out.ariaBusy = "false";
}

async function listCalls(follower: Follower, out: Element, account: string): Promise<void> {
  const table = callTable(), reach = element("p"), more = element("button", "Search further back"), { first, size, kept } = follower.status;
  const caveat = "This browser verified each call below. Nothing proves that the list is complete, and calls that were never ordered are not in it.";
  out.append(element("h2", "The account's latest calls"), element("p", caveat), table, reach, more);
  let before = size, skipped = 0;
  const step = async () => {
    more.hidden = true;
    try {
      for (const enough = table.rows.length + STEP_CALLS, end = Date.now() + STEP_MS; before > first && table.rows.length < enough && Date.now() < end;) {
        // Pass over a gap in what the follower keeps.
        const [, top = first] = kept.filter(([from]) => from < before).at(-1) ?? [];
        skipped += Math.max(before - top, 0);
        const { calls, next } = await follower.calls(account, before = Math.min(before, top));
        table.append(...calls.map(callRow));
        before = next;
      }
    } finally {
      more.hidden = before <= first;
      reach.textContent = `Found ${table.rows.length - 1} in the last ${size - before} of ${size} positions.`;
      if (skipped > 0) reach.append(` This follower lacks ${skipped} of those.`);
      if (first > 0) reach.append(` This follower's disk keeps none before position ${first}.`);
    }
  };
  more.onclick = () => attempt(out, step);
  await step();
}

/** An ID with no position, and the proof if it can get none. */
interface Unplaced {
  id: string;
  proof: NeverProof | undefined;
  /** The follower could not rule out that it is the ref of an ordered call. */
  mayBeRef: boolean;
}

async function outcomeOf(follower: Follower, id: string): Promise<Found | Unplaced> {
  let mayBeRef = false;
  const byRef = () => follower.findRef(id).catch(unless("not_found")).catch((error: unknown): undefined => {
    unless("pruned", "not_held", "timeout")(error);
    mayBeRef = true;
  });
  const unplaced = async () => ({ id, mayBeRef, proof: await follower.never(id).catch(unless("timeout", "pruned")) });
  // The last not_found means that the call has just been ordered.
  return await follower.find(id).catch(unless("not_found")) ?? await byRef() ?? await unplaced().catch(unless("not_found")) ?? follower.find(id);
}

async function lookUp(follower: Follower, text: string): Promise<Found | Unplaced> {
  if (!/^\d{1,15}$/.test(text)) return outcomeOf(follower, hexOf(text, "a position, or an ID"));
  const found = await follower.at(Number(text)).catch(unless("not_found"));
  if (!found) throw new Error(`The follower has no position ${text} yet.`);
  return found;
}

function showUnplaced(follower: Follower, out: Element, { id, proof, mayBeRef }: Unplaced): void {
  const expiry = expiryOf(id);
  if (proof) {
    const verdict = `This browser verified ${proof.statements.length} operators' statements that it has no position, and can get none.`;
    out.append(element("h2", mayBeRef ? "No call has this ID" : "Never ordered"), element("p", `${id} expired at ${utc(expiry)}. ${verdict}`));
    out.append(warning("A mistyped ID gets this answer too."));
    if (mayBeRef) out.append(warning("This follower cannot tell whether it is a receipt's ref. Search for a receipt by its id or position."));
  } else if (expiry < Date.now()) {
    out.append(element("h2", "No proof"), element("p", `${id} expired at ${utc(expiry)}. This follower has no such call, but the operators give no proof of that.`));
    out.append(element("p", "If they are stalled, it may yet be ordered. If they have pruned that time, no proof will come."));
  } else {
    out.append(element("h2", "Not known yet"), element("p", `${id} expires at ${utc(expiry)}. It may still be ordered, so ask again after that.`));
    if (expiry > Date.now() + 2 * follower.genesis.maxExpiryMs) out.append(warning("That expiry is too far ahead for a real ID. Is this an account?"));
  }
}

async function showReports(follower: Follower, out: Element, ids: string[]): Promise<void> {
  out.append(element("h2", ids.length === 2 ? "Why A came first" : "When each operator saw it"));
  let explained;
  for (let retries = RETRIES; !explained; retries--) {
    explained = await follower.explain(ids).catch(retries > 0 ? unless("not_held", "limit") : unless());
    if (!explained) await sleep(RETRY_MS, follower.signal);
  }
  const caveat = "The follower checked this part against the operators' signed reports, and this browser did not. Each time is that operator's own word.";
  out.append(element("p", caveat), plot(explained), element("pre", explained.text));
}

async function explain(follower: Follower, out: Element, texts: string[]): Promise<void> {
  const answers = await Promise.all(texts.map((text) => lookUp(follower, text)));
  const ids = answers.map((answer) => ("proof" in answer ? answer.id : answer.receipt.entry.id));
  if (ids[0] === ids[1]) throw new Error("Those are the same call.");
  const placed = answers.filter((answer) => "receipt" in answer).sort((a, b) => a.receipt.entry.position - b.receipt.entry.position);
  placed.forEach((found, index) => {
    out.append(element("h2", `${placed.length === 2 ? `${"AB".charAt(index)}: ordered` : "Ordered"} at position ${found.receipt.entry.position}`), details(found));
  });
  const unplaced = answers.filter((answer) => "proof" in answer);
  for (const answer of unplaced) showUnplaced(follower, out, answer);
  if (ids.length === 2 && placed.length < 2) out.append(warning("Only two ordered calls can be compared."));
  else if (unplaced.every(({ proof }) => proof)) await showReports(follower, out, ids);
}

let searching = new AbortController();

function search(): void {
  searching.abort();
  const { signal } = (searching = new AbortController()), query = new URLSearchParams(location.hash.slice(1)), out = element("main");
  const field = (name: string) => query.get(name)?.trim() ?? "", calls = [field("call"), field("other")].filter(Boolean);
  for (const input of document.querySelectorAll("input")) input.value = field(input.name);
  document.querySelector("main")?.replaceWith(out);
  void attempt(out, async () => {
    if (!isSecureContext) throw new Error("Open this page by HTTPS or on localhost. Elsewhere, browsers cannot verify signatures.");
    const follower = await Follower.open(signal);
    document.querySelector("footer")?.replaceChildren(`Network ${follower.genesis.network}`);
    if (!follower.status.serving) out.append(warning("At this search, the follower was behind or the network had stopped. The latest calls may be missing."));
    if (field("account")) await listCalls(follower, out, hexOf(field("account"), "an account"));
    else if (calls.length > 0) await explain(follower, out, calls);
    else if (query.size > 0) throw new Error("Enter an account, an ID or a position.");
  });
}

for (const form of document.forms) {
  form.onsubmit = (event) => {
    event.preventDefault();
    const fields = Array.from(form.querySelectorAll("input"), ({ name, value }) => [name, value]);
    const fragment = `#${new URLSearchParams(fields).toString()}`;
    if (fragment !== location.hash) history.pushState(null, "", fragment);
    search();
  };
}
addEventListener("hashchange", search);
search();
