import { readFileSync } from "node:fs";

export const vectors = JSON.parse(readFileSync(new URL("../../../../protocol/testdata/vectors.json", import.meta.url), "utf8"));
