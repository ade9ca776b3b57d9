// Makes the page's elements. Strings become text nodes, and are never read as markup.
import { toHex } from "../src/bytes.js";
import type { Found } from "../src/found.js";

type Child = Node | string;

export function element<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, ...children: Child[]): HTMLElementTagNameMap[Tag] {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

export const warning = (text: string): Node => Object.assign(element("p", text), { role: "alert" });

export const utc = (ms: number): string => new Date(ms).toISOString().replace("T", " ").replace("Z", " UTC");

const timeOf = ({ receipt }: Found) => utc(Number(BigInt(receipt.entry.time) / 10_000n));

/** Spells out characters that are invisible, reorder others or pile up, so that a payload cannot use them to pass for another. */
function payloadOf({ transaction: { payload } }: Found): string {
  try {
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(payload);
    return text.replace(/[\\\p{C}\p{Zl}\p{Zp}\p{DI}]|(?<=\p{M}{2})\p{M}/gu, (odd) => `\\u{${(odd.codePointAt(0) ?? 0).toString(16)}}`);
  } catch {
    return `\\hex{${toHex(payload)}}`;
  }
}

export function details(found: Found): Node {
  const { transaction, receipt: { entry, certificate } } = found;
  const fields = {
    ID: entry.id, Time: timeOf(found), Batch: entry.batch, Account: toHex(transaction.account), Nonce: transaction.nonce, Payload: payloadOf(found),
    Proof: `This browser verified the signatures of ${certificate.votes.length} operators.`,
  };
  return element("table", ...Object.entries(fields).map(([name, value]) => element("tr", element("th", name), element("td", String(value)))));
}

export const callTable = (): HTMLTableElement => element("table", element("tr", ...["Position", "Time", "Nonce", "Payload"].map((name) => element("th", name))));

export function callRow(found: Found): Node {
  const { position } = found.receipt.entry, link = Object.assign(element("a", String(position)), { href: `#call=${position}` });
  return element("tr", ...[link, timeOf(found), String(found.transaction.nonce), payloadOf(found)].map((cell) => element("td", cell)));
}
