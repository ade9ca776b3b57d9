import { existsSync } from "node:fs";
import { once } from "node:events";
import { createServer } from "node:http";
import { delimiter, join } from "node:path";
import { build } from "esbuild";
import { chromium } from "playwright-core";

function findChromium() {
  const paths = ["chromium", "chromium-browser", "google-chrome"].flatMap((name) => process.env.PATH.split(delimiter).map((dir) => join(dir, name)));
  const path = process.env.CHROMIUM ?? paths.find(existsSync);
  if (!path) throw new Error("install Chromium, or name it in $CHROMIUM");
  return path;
}

export function launch() {
  return chromium.launch({
    executablePath: findChromium(),
    args: ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
  });
}

/** Bundles a module as a web project would, and opens a page that has its exports in `globalThis.app`. */
export async function openPage(entryPoint) {
  const bundle = await build({ entryPoints: [entryPoint], bundle: true, minify: true, globalName: "app", platform: "browser", write: false });
  const script = bundle.outputFiles[0].text;
  const server = createServer((request, response) => {
    if (request.url === "/app.js") response.writeHead(200, { "Content-Type": "text/javascript; charset=utf-8" }).end(script);
    else response.writeHead(200, { "Content-Type": "text/html" }).end('<!doctype html><script src="/app.js"></script>');
  }).unref();
  await once(server.listen(0, "127.0.0.1"), "listening");
  const browser = await launch();
  const page = await browser.newPage(), errors = [];
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(`http://127.0.0.1:${server.address().port}/`);
  const close = async () => {
    await browser.close();
    server.close();
  };
  return { page, errors, script, close };
}
