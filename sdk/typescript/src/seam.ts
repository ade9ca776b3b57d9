// Retired keys can sign any tree that is smaller than their epoch's last. So a node must show that the tree begins the
// seam's, by the receipts of a few later positions. The twin of protocol/prefix.go.
import { fromHex, toHex } from "./bytes.js";
import { type Certificate, termOf } from "./certificate.js";
import { messageOf, TidewaterError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import * as json from "./json.js";
import { retired } from "./never.js";
import { encodeEntry, parseReceipt } from "./proof.js";
import { joinPeaks, leafHash, type Peak, peaksBefore } from "./tree.js";

const MAX_WAYMARKS = 256;

/** The edge of the tree before a position, and the root once that is added. */
interface Waymark {
  readonly peaks: Peak[];
  readonly root: string;
}

/** Returns the result that a verified certificate must lead to, if its retired keys and f faulty operators could have forged it. */
export function doubted(genesis: Genesis, certificate: Certificate): Certificate["result"] | undefined {
  const { votes, result: { size } } = certificate, term = termOf(certificate), seam = genesis.committees[term + 1]?.seam?.result;
  if (!seam || size === 0 || size >= seam.size) return undefined;
  const faulty = genesis.faulty + votes.filter(({ operator }) => retired(genesis, { epoch: genesis.epoch + term, operator })).length;
  return faulty >= 2 * genesis.quorum - genesis.operators.length ? seam : undefined;
}

/** Returns where the peak that holds the last of `prefix` positions ends, in a tree of at least that size. */
function peakEnd(size: number, prefix: number): number {
  let width = 1;
  while (Math.floor(size / (2 * width)) !== Math.floor((prefix - 1) / (2 * width))) width *= 2;
  return size - (size % width);
}

function openWaymark(answer: unknown, position: number): Waymark {
  const { entry, path, certificate } = parseReceipt(json.object(answer, "the answer").receipt);
  const peaks = peaksBefore(position, certificate.result.size, path.map((hash) => fromHex(hash)));
  return { peaks, root: toHex(joinPeaks(peaks, leafHash(encodeEntry(entry)))) };
}

/** Checks certificates of retired keys against their seams. */
export class Seams {
  /** Those that have led to a seam. Near certificates share most. */
  readonly #waymarks = new Map<number, Waymark>();

  constructor(private readonly genesis: Genesis) {}

  /** Rejects unless a verified certificate is beyond doubt, or the node that `get` asks shows it to be in the true history. */
  async anchor(certificate: Certificate, get: (path: string) => Promise<unknown>): Promise<void> {
    const seam = doubted(this.genesis, certificate), { size, root } = certificate.result, positions: number[] = [];
    if (!seam) return;
    for (let end = seam.size; end > size; end = peakEnd(end - 1, size)) positions.push(end - 1);
    const fetch = (position: number) => get(`/v1/positions/${position}`).then((answer) => openWaymark(answer, position));
    const waymarks = await Promise.all(positions.map(async (position) => [position, this.#waymarks.get(position) ?? await fetch(position)] as const)).catch((error: unknown) => {
      const code = error instanceof TidewaterError && error.code === "pruned" ? "pruned" : "unreachable";
      throw new TidewaterError(code, `retired keys signed its certificate, and it shows no path to their epoch's end: ${messageOf(error)}`);
    });
    let proven = seam.root;
    for (const [position, waymark] of waymarks) {
      if (waymark.root !== proven) throw new TidewaterError("bad_proof", `the receipt of position ${position} does not lead to the root with which its epoch ended`);
      const end = peakEnd(position, size), peaks = waymark.peaks.filter((peak) => peak.end <= end);
      proven = toHex(joinPeaks(peaks.slice(0, -1), peaks.at(-1)?.hash ?? new Uint8Array()));
    }
    if (proven !== root) throw new TidewaterError("bad_proof", "retired keys signed it, and its tree does not begin the one with which their epoch ended");
    if (this.#waymarks.size + waymarks.length > MAX_WAYMARKS) this.#waymarks.clear();
    for (const [position, waymark] of waymarks) this.#waymarks.set(position, waymark);
  }
}
