// Default nonces take the same steps as Go's. client/nonce_test.go describes the file.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { nextNonce } from "../dist/nonce.js";

const { steps } = JSON.parse(readFileSync(new URL("../../../protocol/testdata/nonces.json", import.meta.url), "utf8"));

test("default nonces follow the shared vector", (t) => {
  let step;
  t.mock.method(Date, "now", () => step.time_ms);
  t.mock.method(Math, "random", () => step.random / 2 ** 22);
  for (step of steps) assert.equal(nextNonce(), BigInt(step.nonce), step.name);
});
