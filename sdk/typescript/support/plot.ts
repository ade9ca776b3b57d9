// Plots when each operator saw one call or two.
import type { Explained } from "./follower.js";

const WIDTH = 900, LEFT = 170, RIGHT = 760, ROW = 22, TICKS = 4, STAMPS_PER_MS = 10_000;

function shape(tag: string, attributes: Record<string, string | number>, ...children: (Node | string)[]): Element {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  made.append(...children);
  return made;
}

const mark = (call: number, cx: number, cy: number) => shape("circle", { cx, cy, r: call ? 7 : 4, class: call ? "second" : "first" });
const label = (text: string, x: number, y: number, anchor = "start") => shape("text", { x, y: y + 4, "text-anchor": anchor }, text);

export function plot({ explanation, story }: Explained): Element {
  const names = explanation ? ["A", "B"] : ["the call"];
  const rows = explanation?.views.map(({ name, first, second }) => ({ name, stamps: [first, second] }))
    ?? story?.reports.map(({ name, stamp }) => ({ name, stamps: [stamp] })) ?? [];
  // A stamp has more digits than a number holds.
  const all = rows.flatMap(({ stamps }) => stamps.flatMap((stamp) => (stamp ? [BigInt(stamp)] : []))).sort((a, b) => Number(a - b));
  const start = all[0] ?? 0n, span = Number((all.at(-1) ?? 0n) - start) || STAMPS_PER_MS, bottom = ROW * (rows.length + 2);
  const across = (share: number) => LEFT + share * (RIGHT - LEFT);

  const chart = shape("svg", { viewBox: `0 0 ${WIDTH} ${bottom + ROW}`, role: "img", "aria-label": "When each operator saw each call" });
  names.forEach((name, call) => { chart.append(mark(call, LEFT + 100 * call, ROW / 2), label(`saw ${name}`, LEFT + 100 * call + 12, ROW / 2)); });
  rows.forEach(({ name, stamps }, row) => {
    const y = ROW * (row + 2), unseen = names.filter((_, call) => !stamps[call]);
    const marks = stamps.flatMap((stamp, call) => (stamp ? [mark(call, across(Number(BigInt(stamp) - start) / span), y)] : []));
    chart.append(shape("g", {}, label(name, LEFT - 16, y, "end"), shape("line", { x1: LEFT, x2: RIGHT, y1: y, y2: y }), ...marks));
    if (unseen.length > 0) chart.append(label(`no stamp for ${unseen.join(" or ")}`, RIGHT + 12, y));
  });
  for (let tick = 0; tick <= TICKS && all.length > 0; tick++) {
    chart.append(label(`+${(span * tick / TICKS / STAMPS_PER_MS).toFixed(3)} ms`, across(tick / TICKS), bottom, "middle"));
  }
  return chart;
}
