// A node says nothing while it reads a frame, so a silent connection may be hung or only slow. To replace a slow one would begin
// its frame again. So it stays, and a side connection carries only the cancels, and brings their outcomes. The twin of client/sender/side.go.
import type { Connection } from "./connection.js";
import type { Flight } from "./flight.js";
import { MAX_FRAME_ITEMS, submitBundleFrame, watchFrame } from "./frames.js";
import type { Link, Listener, Nodes } from "./nodes.js";
import { SWEEP_MS } from "./replay.js";
import { sleep } from "./wait.js";

/** The node may have refused some, so all are offered again this often. */
const ROUND_MS = 400;
/** It ends after so long with no cancel to carry, which is the time to place another. */
const IDLE_MS = 2000;

/** Runs a link's side connection until it fails or is no longer needed. */
export async function serveSide(nodes: Nodes, link: Link, side: Connection, flights: ReadonlySet<Flight>, listener: Pick<Listener, "frame">): Promise<void> {
  const { signal, release } = nodes.scope(), offered = new Set<Flight>();
  hear(link, side, listener).catch(release);
  for (let roundAt = performance.now(), writtenAt = roundAt; !signal.aborted && link.needs(side);) {
    const now = performance.now();
    if (now - writtenAt > IDLE_MS) break;
    if (side.overdueMs === 0 && now - roundAt >= ROUND_MS) {
      offered.clear();
      roundAt = now;
    }
    const due = [...flights].filter((flight) => flight.urgent && !offered.has(flight));
    if (due.length > 0 && side.writable) {
      for (const flight of due) offered.add(flight);
      offer(nodes, link, side, due);
      writtenAt = now;
    }
    await sleep(SWEEP_MS, signal);
  }
  release();
  link.endSide(side);
}

function offer(nodes: Nodes, link: Link, side: Connection, cancels: Flight[]): void {
  const clock = nodes.now(), watched: string[] = [];
  for (const show of side.shown.due(nodes.passes)) side.send(show);
  for (const { bundle, lapsesAt, madeAt, wrote } of cancels) {
    if (!bundle) continue;
    if (lapsesAt < clock || (madeAt <= link.resting.madeBy && performance.now() < link.resting.until)) watched.push(bundle.parcel.id);
    else {
      wrote.add(link);
      side.send(submitBundleFrame(bundle.bytes, { receipts: true, forward: nodes.relayed }));
    }
  }
  while (watched.length > 0) side.send(watchFrame(watched.splice(0, MAX_FRAME_ITEMS)));
  side.probe(Infinity); // Another takes its place if it hangs.
}

/** Only what proves itself counts, since the rest is of one connection. */
async function hear(link: Link, side: Connection, listener: Pick<Listener, "frame">): Promise<never> {
  for (;;) {
    const frame = await side.next();
    if (frame.kind === "receipts" || frame.kind === "bundleReceipts" || frame.kind === "never") await listener.frame(link, frame);
  }
}
