// The proxy variables. The Go client's tests read the same cases.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { afterEach, test } from "node:test";
import { request } from "../dist/platform/node.js";
import { proxyFor } from "../dist/platform/node-proxy.js";

const ownEnv = process.env;
afterEach(() => (process.env = ownEnv));

test("the proxy variables mean what they mean to Go", () => {
  for (const { env, url, proxy } of JSON.parse(readFileSync(new URL("../../../client/testdata/proxy-variables.json", import.meta.url), "utf8"))) {
    process.env = env;
    assert.equal(proxyFor(new URL(url)) ?? "", proxy, `${url} under ${JSON.stringify(env)}`);
  }
});

test("a proxy that cannot be used is refused, and its password is not shown", async (t) => {
  for (const HTTP_PROXY of ["socks5://user:secret@proxy.test", "http://user:secret@"]) {
    process.env = { HTTP_PROXY };
    await assert.rejects(request("http://venue.test", {}, t.signal), { message: "HTTPS_PROXY or HTTP_PROXY is not an http or https URL" });
  }
});
