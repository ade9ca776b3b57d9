import type { NeverProof } from "./never.js";

/** The codes that nodes send, in order of number from 1. */
const NODE_CODES = [
  "malformed", "unsupported_version", "too_large", "wrong_network", "bad_signature", "expired", "expiry_too_far", "busy",
  "rate_limited", "behind", "not_found", "pruned", "not_held", "limit", "timeout", "internal", "not_enabled",
  "no_pass", "over_pass", "over_issuer",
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
  /** Operators have proven that it has no position, and can get none. */
  | "never"
  /** A stream sent nothing, for a reason that has no code of its own. */
  | "not_sent"
  /** Too few nodes answered. */
  | "unreachable"
  /** Too many transactions are pending. This one was not sent. */
  | "full"
  | "closed";

/** The limits of a network with issuers. */
const OF_PASSES: Partial<Record<ErrorCode, string>> = {
  no_pass: "the account has shown no valid pass, and the free part is used up; GET /v1/issuers says where to get one",
  over_pass: "the account is over the calls or bytes of its pass; its issuer can give a larger one: see GET /v1/issuers",
  over_issuer: "the passes of this issuer are over their total; the operators can raise it: see GET /v1/issuers",
};

/** @internal Reports whether a code says that too much was sent, by this sender or by all. */
export function sheds(code: ErrorCode | undefined): boolean {
  return code === "busy" || code === "rate_limited" || (code !== undefined && code in OF_PASSES);
}

/** @internal The error of calls that are held back. It names the limit on passes, if the nodes' refusal is one. */
export function heldBack(refusal: ErrorCode | undefined, otherwise = "the network is overloaded or stalled; try again later"): TidewaterError {
  const limit = refusal && OF_PASSES[refusal];
  return refusal && limit ? notSent(refusal, limit) : notSent("busy", otherwise);
}

const FINAL: readonly ErrorCode[] = ["malformed", "unsupported_version", "too_large", "wrong_network", "bad_signature", "never"];
const NO_RETRY: readonly ErrorCode[] = [...FINAL, "expired", "pruned", "unknown", "bad_proof", "closed"];

/**
 * The error of every failure in this package. An aborted call rejects with its signal's reason instead, except on a
 * stream or in `Client.outcome`.
 */
export class TidewaterError extends Error {
  override readonly name: string = "TidewaterError";
  /** The same call may succeed later. */
  readonly retry: boolean;
  /** These bytes will never be accepted. Only the client's own checks set it, never a node's word. */
  readonly final: boolean;
  /** The client held the call back, and sent nothing. In format 1, an earlier `submit` may have sent the same bytes. */
  readonly notSent: boolean;

  constructor(readonly code: ErrorCode, message: string, options: { hearsay?: boolean; notSent?: boolean; cause?: unknown } = {}) {
    super(`${code}: ${message}`, options.cause === undefined ? undefined : { cause: options.cause });
    this.retry = !NO_RETRY.includes(code);
    this.final = isFinal(code) && !options.hearsay;
    this.notSent = options.notSent ?? false;
  }
}

/** The call has no position, and can get none. */
export class NeverError extends TidewaterError {
  override readonly name = "NeverError";

  /**
   * `proof` is verified. For a call on a stream, its ID is the bundle's. `refusal` is the operators' reason, if more
   * than f gave the same one.
   */
  constructor(readonly proof: NeverProof, readonly refusal?: ErrorCode) {
    super("never", `it was not ordered, and never will be: ${refusal ? [`operators refused it as ${refusal}`, OF_PASSES[refusal]].filter(Boolean).join(": ") : "it expired first"}`);
  }
}

/**
 * The client stopped waiting before it knew the calls' outcome. They may have been ordered, or may still be: pass each
 * of `ids` to `Client.outcome`.
 */
export class UnknownOutcomeError extends TidewaterError {
  override readonly name = "UnknownOutcomeError";
  /** Sending again on a stream would make a second call, and both could be ordered. */
  override readonly retry = false;

  constructor(readonly ids: readonly string[], cause: unknown) {
    super("no_receipt", `the outcome is not known yet, so ask for ${ids[0] ?? "it"} later: ${messageOf(cause)}`, { cause });
  }
}

/** @internal */
export function notSent(code: ErrorCode, reason: string, cause?: unknown): TidewaterError {
  return new TidewaterError(code, code === "not_sent" ? reason : `not sent: ${reason}`, { notSent: true, cause });
}

/** @internal */
export function isFinal(code: ErrorCode): boolean {
  return FINAL.includes(code);
}

/** @internal Reads a node's code, by number or by name. */
export function nodeCode(code: unknown): ErrorCode {
  return NODE_CODES.find((name, index) => code === name || code === index + 1) ?? "unknown";
}

/** @internal */
export function messageOf(error: unknown): string {
  // When every address of a name fails, Node throws an AggregateError with no message.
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
