/** The codes that nodes send, in order of number from 1. */
const NODE_CODES = [
  "malformed", "unsupported_version", "too_large", "wrong_network", "bad_signature", "expired", "expiry_too_far", "busy",
  "rate_limited", "behind", "not_found", "pruned", "not_held", "limit", "timeout", "internal", "not_enabled",
] as const;

export type ErrorCode =
  | (typeof NODE_CODES)[number]
  /** A node sent a code that this version does not know. */
  | "unknown"
  /** A receipt, page or certificate does not verify. */
  | "bad_proof"
  /** A certificate is of a later committee than the genesis has learned. */
  | "unknown_committee"
  /** No receipt came in time. The transaction may still be ordered. */
  | "no_receipt"
  /** Too few nodes answered. */
  | "unreachable"
  /** Too many transactions are pending. This one was not sent. */
  | "full"
  | "closed";

const FINAL: readonly ErrorCode[] = ["malformed", "unsupported_version", "too_large", "wrong_network", "bad_signature"];
const NO_RETRY: readonly ErrorCode[] = [...FINAL, "expired", "pruned", "unknown", "bad_proof", "closed"];

/** Every failure of this package, except that an aborted call rejects with its signal's reason. */
export class TidewaterError extends Error {
  override readonly name = "TidewaterError";
  /** The same call may succeed later. */
  readonly retry: boolean;
  /** These bytes will never be accepted. Only the client's own checks set it, never a node's word. */
  readonly final: boolean;
  /** With `no_receipt`: a later call of its account has a position, so the transaction was not sent again. */
  readonly overtaken: boolean;
  /** With `busy`: the client held the call back in an overload. This call sent nothing, though an earlier one may have sent the same bytes. */
  readonly notSent: boolean;

  constructor(readonly code: ErrorCode, message: string, options: { hearsay?: boolean; overtaken?: boolean; notSent?: boolean } = {}) {
    super(`${code}: ${message}`);
    this.retry = !NO_RETRY.includes(code);
    this.final = FINAL.includes(code) && !options.hearsay;
    this.overtaken = options.overtaken ?? false;
    this.notSent = options.notSent ?? false;
  }
}

/** @internal Reads a node's code, by number or by name. */
export function nodeCode(code: unknown): ErrorCode {
  return NODE_CODES.find((name, index) => code === name || code === index + 1) ?? "unknown";
}

/** @internal */
export function messageOf(error: unknown): string {
  // Node's has no message of its own when every address of a name has failed.
  if (error instanceof AggregateError) return error.errors.map(messageOf).join(", ");
  return error instanceof Error ? error.message : String(error);
}

/** @internal Turns an HTTP answer that is not the one hoped for into its cause. */
export function explain(status: number, location: string | undefined, body: string): TidewaterError {
  const quote = (text: string) => JSON.stringify(text.trim().slice(0, 200));
  if (location) return new TidewaterError("unreachable", `the answer is a redirect to ${quote(location)}; redirects are not followed, so use the new URL`);
  try {
    const { code, message } = (JSON.parse(body) as { error: Record<string, unknown> }).error;
    if (typeof message === "string") return new TidewaterError(nodeCode(code), message, { hearsay: true });
  } catch {
    // It is not a node that answered.
  }
  return new TidewaterError("unreachable", `the answer is HTTP ${status}: ${quote(body)}`);
}
