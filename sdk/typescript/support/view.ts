// Makes the page's elements. Strings become text nodes, and are never read as markup.
import { toHex } from "../src/bytes.js";
import { messageOf, TidewaterError } from "../src/errors.js";
import type { Found } from "../src/found.js";
import { msOf, type Placed } from "./follower.js";

type Child = Node | string;

export function element<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, ...children: Child[]): HTMLElementTagNameMap[Tag] {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

export const warning = (...children: Child[]): Element => Object.assign(element("p", ...children), { role: "alert" });

/** Links to another search. */
export const link = (text: string, field: "account" | "call", value: string | number): Node => Object.assign(element("a", text), { href: `#${field}=${value}` });

export const utc = (ms: number): string => new Date(ms).toISOString().replace("T", " ").replace("Z", " UTC");

const timeOf = ({ receipt }: Found) => utc(msOf(receipt.entry.time));

/** Spells out characters that are invisible, reorder others or pile up, so that a payload cannot use them to pass for another. */
function payloadOf({ transaction: { payload } }: Found): string {
  try {
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(payload);
    return text.replace(/[\\\p{C}\p{Zl}\p{Zp}\p{DI}]|(?<=\p{M}{2})\p{M}/gu, (odd) => `\\u{${(odd.codePointAt(0) ?? 0).toString(16)}}`);
  } catch {
    return `\\hex{${toHex(payload)}}`;
  }
}

const COLUMNS = {
  Position: ({ receipt: { entry } }: Found) => link(String(entry.position), "call", entry.position),
  Time: timeOf,
  Account: ({ transaction }: Found) => toHex(transaction.account),
  Nonce: ({ transaction }: Found) => String(transaction.nonce),
  Payload: (call: Found) => payloadOf(call).replace(/(?<=^.{320}).+/su, "… (its position shows it all)"),
};

function fieldTable(fields: Record<string, Child | undefined>): Node {
  return element("table", ...Object.entries(fields).flatMap(([name, value]) => (value === undefined ? [] : [element("tr", element("th", name), element("td", value))])));
}

export function details(call: Placed): Node {
  const { bundle, receipt: { entry, certificate } } = call;
  return fieldTable({
    ID: entry.id, Time: timeOf(call), Batch: String(entry.batch), Account: COLUMNS.Account(call), Nonce: COLUMNS.Nonce(call), Payload: payloadOf(call),
    Bundle: bundle && link(`Call ${entry.position - bundle.first + 1} of ${bundle.last - bundle.first + 1}`, "call", entry.ref),
    Proof: `This browser verified the signatures of ${certificate.votes.length} operators.`,
  });
}

/** What all the calls of a bundle share. */
export const bundleDetails = (call: Placed): Node => fieldTable({ Ref: call.receipt.entry.ref, Time: timeOf(call), Batch: String(call.receipt.entry.batch) });

/** A table with a row for each call. */
export class CallList {
  readonly table = Object.assign(element("table"), { className: "calls" });

  constructor(private readonly columns: (keyof typeof COLUMNS)[]) {
    this.table.append(element("tr", ...columns.map((name) => element("th", name))));
  }

  get length(): number {
    return this.table.rows.length - 1;
  }

  add(calls: Found[]): void {
    for (const call of calls) {
      const row = this.table.insertRow();
      for (const name of this.columns) row.appendChild(element("td", COLUMNS[name](call))).dataset.name = name;
    }
  }
}

/** Gives an error's words, with no code before them. */
function causeOf(error: unknown): string {
  if (!(error instanceof TidewaterError)) return messageOf(error);
  const text = error.message.slice(`${error.code}: `.length);
  return error.code === "bad_proof" ? `The follower's answer is false: ${text}` : text.charAt(0).toUpperCase() + text.slice(1);
}

const failures = new WeakMap<Element, Element>();

/** Marks the output as busy during some work. Why that failed is shown until the next attempt. */
export async function attempt(out: Element, work: () => Promise<void>): Promise<void> {
  failures.get(out)?.remove();
  out.ariaBusy = "true";
  await work().catch((error: unknown) => { failures.set(out, out.appendChild(warning(causeOf(error)))); });
  out.ariaBusy = "false";
}
