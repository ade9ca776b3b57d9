// npm run bench [-- OPERATORS]: times the client against a local network, in Node and in Chromium.
import { join } from "node:path";
import { openPage } from "../test/support/browser.js";
import { Localnet, packageDir } from "../test/support/network.js";
import { measure } from "./cases.js";

const network = await Localnet.start(Number(process.argv[2] ?? 5));
try {
  const node = await measure(network.file);
  const { page, close } = await openPage(join(packageDir, "bench/cases.js"));
  const chromium = await page.evaluate((file) => globalThis.app.measure(file), network.file).finally(close);
  console.table(Object.fromEntries(Object.keys(node).map((name) => [name, { "Node (µs)": node[name], "Chromium (µs)": chromium[name] }])));
} finally {
  await network.remove();
}
