// Checks of JSON that came from outside. Each names the field that is wrong.
import { messageOf, TidewaterError } from "./errors.js";

export function refuse(name: string, wanted: string): never {
  throw new TidewaterError("malformed", `${name} must be ${wanted}`);
}

/** A bracket, a number, or a string with the colon that makes it a key. */
const TOKEN = /[{}[\]]|(-?\d[\d.eE+-]*)|("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?/g;
const MAX_DEPTH = 10_000;

/**
 * Refuses keys and numbers on which JSON libraries differ, so that no other program can read an unchecked value from
 * the same text.
 */
function parse(source: string, name: string): unknown {
  let value: unknown;
  try {
    value = JSON.parse(source);
  } catch (error) {
    refuse(name, `JSON (${messageOf(error)})`);
  }
  const open: Set<string>[] = [];
  const plain = source.replace(TOKEN, (token, number?: string, quoted?: string, colon?: string) => {
    if ((token === "{" || token === "[") && open.push(new Set()) > MAX_DEPTH) refuse(name, `nested at most ${MAX_DEPTH} deep`);
    if (token === "}" || token === "]") open.pop();
    // Such a number could round to a whole one. Replace it with 0.5, which every field that we read refuses.
    if (number && /\D/.test(number)) return "0.5";
    const seen = open.at(-1);
    if (!quoted || !colon || !seen) return token;
    const key = JSON.parse(quoted) as string;
    const fault = /[A-Z\u0080-\uffff]/.test(key) ? "is not lower-case ASCII" : seen.has(key) && "is repeated";
    if (fault) throw new TidewaterError("malformed", `in ${name}, the key ${JSON.stringify(key.slice(0, 40))} ${fault}`);
    seen.add(key);
    return token;
  });
  return plain === source ? value : JSON.parse(plain);
}

/** Takes a value, or its JSON as text or UTF-8. */
export function value(given: unknown, name: string): unknown {
  if (given instanceof Uint8Array) given = new TextDecoder().decode(given);
  // Windows editors begin a file with a byte order mark.
  return typeof given === "string" ? parse(given.replace(/^\uFEFF/, ""), name) : given;
}

/** The same, for an object with a version. If `known` is given, other fields are refused. */
export function document(given: unknown, name: string, known?: readonly string[]): Record<string, unknown> {
  const fields = object(value(given, name), name);
  if (fields.version !== 1) {
    throw new TidewaterError("unsupported_version", `${name} has version ${JSON.stringify(fields.version)}, and this package reads version 1`);
  }
  return object(fields, name, known);
}

export function object(value: unknown, name: string, known?: readonly string[]): Record<string, unknown> {
  if (typeof value !== "object" || value === null || Array.isArray(value)) refuse(name, "an object");
  const stranger = known && Object.keys(value).find((key) => !known.includes(key));
  if (stranger !== undefined) throw new TidewaterError("malformed", `${name} has the unknown field "${stranger}"`);
  return value as Record<string, unknown>;
}

export function array(value: unknown, name: string, most: number): unknown[] {
  return Array.isArray(value) && value.length <= most ? value : refuse(name, `a list of at most ${most}`);
}

export function text(value: unknown, name: string): string {
  return typeof value === "string" ? value : refuse(name, "a string");
}

export function whole(value: unknown, name: string, low = 0, high = Number.MAX_SAFE_INTEGER): number {
  if (typeof value === "number" && Number.isInteger(value) && value >= low && value <= high) return value;
  return refuse(name, `a whole number from ${low} to ${high}`);
}

export function hex(value: unknown, name: string, size?: number): string {
  const digits = text(value, name);
  const fits = size === undefined ? digits.length % 2 === 0 : digits.length === 2 * size;
  return fits && /^[0-9a-f]*$/i.test(digits) ? digits.toLowerCase() : refuse(name, `${size ?? "whole"} bytes in hex`);
}

export function stamp(value: unknown, name: string): string {
  const digits = text(value, name);
  return /^(0|[1-9]\d{0,18})$/.test(digits) ? digits : refuse(name, "a string of up to 19 digits, with no leading zero");
}
