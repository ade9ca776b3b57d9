// Reads what staff paste, which has often been through a chat, a ticket or a spreadsheet.

const HEX_DIGITS = 64, POSITION_DIGITS = 15;

/** Drops invisible characters, and the quotes, brackets and punctuation around a value. */
export const tidy = (text: string): string => text.replace(/\p{DI}/gu, "").replace(/^[\s"'`<([\p{Pi}\p{Pf}„]+|[\s"'`>)\],;.\p{Pi}\p{Pf}]+$/gu, "");

/** Returns the digits of an ID or an account, which may have been wrapped over lines. */
export function hexOf(text: string, wanted: string): string {
  const digits = text.replace(/\s/g, "").replace(/^0x/i, ""), stray = /[^0-9a-f]/iu.exec(digits)?.[0];
  const refuse = (cause: string) => new Error(`${JSON.stringify(text.slice(0, 80))} is not ${wanted}: ${cause}.`);
  if (stray) throw refuse(`${JSON.stringify(stray)} (U+${(stray.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, "0")}) is no hex digit`);
  if (digits.length !== HEX_DIGITS) throw refuse(`it has ${digits.length} hex digits instead of ${HEX_DIGITS}`);
  return digits.toLowerCase();
}

/** Returns a position, or the digits of an ID or a ref. */
export function callOf(text: string): number | string {
  if (/^\d+$/.test(text) && text.length <= POSITION_DIGITS) return Number(text);
  if (/^\d[\d\s,.]*$/.test(text) && text.length <= 2 * POSITION_DIGITS) {
    throw new Error(`${JSON.stringify(text)} is not a position, which has up to ${POSITION_DIGITS} digits and nothing between them.`);
  }
  return hexOf(text, "a position, an ID or a ref");
}
