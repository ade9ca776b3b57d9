import { readFileSync } from "node:fs";

const read = (name) => JSON.parse(readFileSync(new URL(`../../../../protocol/testdata/${name}.json`, import.meta.url), "utf8"));

export const vectors = read("vectors"), receiptTexts = read("receipt-texts"), bundleVectors = read("bundles");
export const neverVectors = read("never"), settledVectors = read("settled"), selectionVectors = read("selections"), prefixVectors = read("prefixes");
