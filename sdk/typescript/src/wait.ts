/** Each signal gets one listener, since adding one takes time in proportion to those that it has, and Node warns at eleven. */
const actions = new WeakMap<AbortSignal, Set<{ action: () => void }>>();

function actionsOf(signal: AbortSignal): Set<{ action: () => void }> {
  const known = actions.get(signal), waiting = known ?? new Set();
  if (known) return known;
  actions.set(signal, waiting);
  signal.addEventListener("abort", () => { for (const { action } of waiting) action(); }, { once: true });
  return waiting;
}

/** Calls `action` when the signal aborts, or now if it has. Returns the function that stops listening. */
export function onAbort(signal: AbortSignal | undefined, action: () => void): () => void {
  const entry = { action }, waiting = signal && !signal.aborted ? actionsOf(signal).add(entry) : undefined;
  if (signal?.aborted) action();
  return () => waiting?.delete(entry);
}

/** Settles as `work` does, or rejects with the signal's reason if that comes first. */
export function unlessAborted<T>(work: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  if (!signal) return work;
  return new Promise((resolve, reject) => {
    work.finally(onAbort(signal, () => { reject(signal.reason as Error); })).then(resolve, reject);
  });
}

/** Returns after a time, or as soon as the signal aborts. */
export async function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  let wake!: () => void;
  const woken = new Promise<void>((resolve) => (wake = resolve));
  const timer = setTimeout(wake, ms), release = onAbort(signal, wake);
  await woken;
  clearTimeout(timer);
  release();
}
