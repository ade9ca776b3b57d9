// The page for support staff. The search is in the URL's fragment, so that staff can share a link to it.
import { sleep } from "../src/wait.js";
import { Follower, unless } from "./follower.js";
import { callOf, hexOf, tidy } from "./input.js";
import { listAccount, listBundle } from "./lists.js";
import { hasStory, lookUp, type Ordered, showUnplaced } from "./outcome.js";
import { plot } from "./plot.js";
import { attempt, bundleDetails, details, element, warning } from "./view.js";

/** A follower fetches reports every 5 s, and works on one explanation at a time. */
const RETRY_MS = 500, RETRIES = 60;

async function showOrdered(follower: Follower, out: Element, { call, whole }: Ordered, title: string): Promise<void> {
  if (!whole) {
    out.append(element("h2", `${title} at position ${call.receipt.entry.position}`), details(call));
    return;
  }
  const { first, last } = whole;
  out.append(element("h2", `${title} at positions ${first} to ${last}`));
  out.append(warning(`This is the ref of all ${last - first + 1} calls of a bundle, and also the ID of the first. They were reported and placed as one, in the order of their sending. Choose a position to see one call.`));
  out.append(bundleDetails(call));
  await listBundle(follower, out, whole);
}

async function showReports(follower: Follower, out: Element, ids: string[]): Promise<void> {
  out.append(element("h2", ids.length === 2 ? "Why A came first" : "When each operator saw it"));
  let explained;
  const passing = follower.status.serving ? unless("not_held", "limit") : unless("limit"); // in an outage no more reports come
  for (let retries = RETRIES; !explained; retries--) {
    explained = await follower.explain(ids).catch(retries > 0 ? passing : unless());
    if (!explained) await sleep(RETRY_MS, follower.signal);
  }
  const caveat = "The follower checked this part against the operators' signed reports, and this browser did not. Each time is that operator's own word.";
  out.append(element("p", caveat), element("figure", plot(explained)), element("pre", explained.text));
}

async function explain(follower: Follower, out: Element, calls: (number | string)[]): Promise<void> {
  const answers = await Promise.all(calls.map((call) => lookUp(follower, call)));
  let ids = answers.map((answer) => ("call" in answer ? answer.call.receipt.entry.id : answer.id));
  let ordered = answers.filter((answer) => "call" in answer).sort((a, b) => a.call.receipt.entry.position - b.call.receipt.entry.position);
  if (ids[0] === ids[1]) {
    // The refs of two receipts are the same if their calls are of one bundle.
    const bundle = ordered.find(({ whole }) => whole);
    if (!bundle) throw new Error("Those are the same call.");
    out.append(warning("Both are of one bundle."));
    [ids, ordered] = [ids.slice(1), [bundle]];
  }
  for (const [index, answer] of ordered.entries()) await showOrdered(follower, out, answer, ordered.length === 2 ? `${"AB".charAt(index)}: ordered` : "Ordered");
  const unplaced = answers.filter((answer) => "proof" in answer);
  for (const answer of unplaced) showUnplaced(follower, out, answer);
  if (ids.length === 2 && ordered.length < 2) out.append(warning("Only two ordered calls can be compared."));
  else if (unplaced.every((answer) => hasStory(follower, answer))) await showReports(follower, out, ids);
}

let searching = new AbortController();

function search(): void {
  searching.abort();
  const { signal } = (searching = new AbortController()), query = new URLSearchParams(location.hash.slice(1)), out = element("main");
  const field = (name: string) => tidy(query.get(name) ?? ""), calls = [field("call"), field("other")].filter(Boolean);
  for (const input of document.querySelectorAll("input")) input.value = field(input.name);
  document.querySelector("main")?.replaceWith(out);
  void attempt(out, async () => {
    if (!isSecureContext) throw new Error("Open this page by HTTPS or on localhost. Elsewhere, browsers cannot verify signatures.");
    const follower = await Follower.open(signal);
    document.querySelector("footer")?.replaceChildren(`Network ${follower.genesis.network}`);
    if (!follower.status.serving) out.append(warning("At this search, the follower was behind or the network had stopped. The latest calls may be missing."));
    if (field("account")) await listAccount(follower, out, hexOf(field("account"), "an account"));
    else if (calls.length > 0) await explain(follower, out, calls.map(callOf));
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
