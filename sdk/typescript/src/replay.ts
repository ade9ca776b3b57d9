// The pace at which a connection is sent its backlog.
import type { Flight } from "./flight.js";

/** How often the outbox is flushed while anything is pending. */
export const SWEEP_MS = 50;
/** A backlog is replayed at twice the speed at which it was made, and at least `LEAST_REPLAY_BYTES` in each sweep. */
export const REPLAY_MS = 2 * SWEEP_MS, LEAST_REPLAY_BYTES = 8 << 10;
/**
 * A replay slows, as far as `LEAST_REPLAY_SPEED`, to keep each account to `REPLAY_RATE` transactions a millisecond.
 * That is three quarters of an account's limit.
 */
const REPLAY_RATE = 15, LEAST_REPLAY_SPEED = 1.5;
/**
 * A replay slows further to keep to this rate, nine tenths of the limit, unless an account made its calls faster. Such
 * an account may have a larger reserved rate, and would never catch up.
 */
const MOST_REPLAY_RATE = 18;
/** A replay does not pause if that would leave a transaction less than this before its expiry. */
const REPLAY_MARGIN_MS = 1000;

/** Returns how long a replay waits after sending `flights`, which were made over `made` milliseconds. */
export function pauseAfter(flights: Flight[], made: number, modest: boolean): number {
  const weight = heaviestWeight(flights);
  const pause = Math.max(Math.min(weight / REPLAY_RATE, made / LEAST_REPLAY_SPEED), modest ? weight / MOST_REPLAY_RATE : 0);
  return Math.max(SWEEP_MS, Math.min(pause, REPLAY_MARGIN_MS / 2));
}

/** Reports whether each account's calls were made at under `MOST_REPLAY_RATE`. */
export function isModest(flights: Flight[]): boolean {
  return heaviestWeight(flights) / MOST_REPLAY_RATE < (flights.at(-1)?.madeAt ?? 0) - (flights[0]?.madeAt ?? 0);
}

function heaviestWeight(flights: Flight[]): number {
  const weights = new Map<string, number>();
  let heaviest = 0;
  for (const share of flights.flatMap((flight) => flight.shares())) {
    const weight = (weights.get(share.account) ?? 0) + share.weight;
    weights.set(share.account, weight);
    heaviest = Math.max(heaviest, weight);
  }
  return heaviest;
}

/**
 * Returns the `madeAt` of the last flight that pacing would bring too close to its expiry. `next` is the first flight
 * still to be sent.
 */
export function lastPressed(backlog: Iterable<Flight>, next: Flight, clock: number): number {
  let last = -Infinity;
  for (const { firstExpiry, madeAt } of backlog) {
    if (firstExpiry >= clock && firstExpiry < clock + (madeAt - next.madeAt) * SWEEP_MS / REPLAY_MS + REPLAY_MARGIN_MS) last = madeAt;
  }
  return last;
}
