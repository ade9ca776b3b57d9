// Lists of calls, which grow by a step at each press of a button.
import type { Follower } from "./follower.js";
import { datesLikeAnId } from "./outcome.js";
import { attempt, CallList, element, link, warning } from "./view.js";

/** A step ends once it has found this many calls, or has searched for this long. */
const STEP_CALLS = 50, STEP_MS = 5000;

export async function listAccount(follower: Follower, out: Element, account: string): Promise<void> {
  const list = new CallList(["Position", "Time", "Nonce", "Payload"]), reach = element("p"), more = element("button", "Search further back");
  const caveat = "This browser verified each call below. Nothing proves that the list is complete, and calls that were never ordered are not in it.";
  const hint = warning("This begins with a date, as an ID or a ref does and an account seldom. ", link("Look it up as a call.", "call", account));
  const { first, size, kept } = follower.status;
  out.append(element("h2", "The account's latest calls"), element("p", caveat), list.table, reach, more);
  if (datesLikeAnId(follower, account)) list.table.before(hint);
  let before = size, skipped = 0;
  const step = async () => {
    more.hidden = true;
    try {
      for (const enough = list.length + STEP_CALLS, end = performance.now() + STEP_MS; before > first && list.length < enough && performance.now() < end;) {
        // Pass over a gap in what the follower keeps.
        const [, top = first] = kept.filter(([from]) => from < before).at(-1) ?? [];
        skipped += Math.max(before - top, 0);
        const { calls, next } = await follower.calls(account, before = Math.min(before, top));
        list.add(calls);
        before = next;
      }
    } finally {
      more.hidden = before <= first;
      if (list.length > 0) hint.remove();
      reach.textContent = `Found ${list.length} in the last ${size - before} of ${size} positions.`;
      if (skipped > 0) reach.append(` This follower lacks ${skipped} of those.`);
      if (first > 0) reach.append(` This follower's disk keeps none before position ${first}.`);
    }
  };
  more.onclick = () => attempt(out, step);
  await step();
}

export async function listBundle(follower: Follower, out: Element, { first, last }: { first: number; last: number }): Promise<void> {
  const list = new CallList(["Position", "Account", "Nonce", "Payload"]), more = element("button", "Show more of its calls");
  // Its own section, so that a failure shows beside the button and not below the explanation.
  const section = out.appendChild(element("section", element("p", "This browser verified each call below."), list.table, more));
  const start = Math.max(first, follower.status.first);
  if (start > first) list.table.before(element("p", `This follower's disk keeps none before position ${start}.`));
  const step = async () => {
    more.hidden = true;
    try {
      for (const enough = list.length + STEP_CALLS; list.length < enough && start + list.length <= last;) list.add([await follower.at(start + list.length)]);
    } finally {
      more.hidden = start + list.length > last;
    }
  };
  await (more.onclick = () => attempt(section, step))();
}
