const LOW_BITS = 22n;

let last = 0n;

/**
 * Returns a nonce above all that came before, since a rollup may count an account's lower ones as spent.
 * It is the time in milliseconds and then random bits, which keep apart two processes that share an account.
 */
export function nextNonce(): bigint {
  const least = BigInt(Date.now()) << LOW_BITS;
  last = last < least ? least + BigInt(Math.floor(Math.random() * 2 ** Number(LOW_BITS))) : last + 1n;
  return last;
}
