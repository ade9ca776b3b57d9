// The twin of protocol/advice/urgent.go.

/** The shortest lifetime of a cancel. It outlasts any stall that operators do not heed. */
export const LEAST_CANCEL_LIFE_MS = 500;
/** How long a client with a cancel waits for a dial or an answer, before it dials again beside that. */
export const REDIAL_MS = 1000;
/** How long cancels rest, once a side connection has fallen silent with them. They may be too large for the line. */
export const SIDE_REST_MS = 3000;
/** A bundle is urgent if the last four bits of its expiry are set. */
const URGENT_BITS = 15;

/** The last expiry, up to `latestMs`, that has the mark or lacks it. */
function markedExpiry(latestMs: number, urgent: boolean): number {
  let expiry = Math.floor(latestMs);
  while ((expiry % 16 === URGENT_BITS) !== urgent && expiry > 0) expiry--;
  return expiry;
}

/** An urgent expiry is rounded up to the mark. Others stay under the last mark before `furthestMs`, so that their cancels fit. */
export function expiryAfter(afterMs: number, wantedMs: number, furthestMs: number, urgent: boolean): number {
  const ownMs = Math.min(wantedMs, markedExpiry(furthestMs, true));
  return urgent ? markedExpiry(Math.max(ownMs, afterMs) + URGENT_BITS, true) : Math.max(markedExpiry(ownMs, false), afterMs);
}
