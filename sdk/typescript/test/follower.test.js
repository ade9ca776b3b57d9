// What only a follower serves.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import { Client, Genesis, Key } from "../dist/index.js";
import { bundle, committed } from "../support/build.js";
import { launch } from "./support/browser.js";
import { eventually, HANG_MS, Localnet, Proxy, run } from "./support/network.js";

const key = Key.generate(), other = Key.generate(), MARKUP = '<img src=x onerror="document.title=1">\u202e';
let network, genesis, trader, stream, receipts, unsent;
before(async () => {
  network = await Localnet.start();
  genesis = Genesis.parse(network.file);
  trader = await Client.connect(genesis);
  stream = trader.stream({ lifetimeMs: 25_000 });
  unsent = await trader.sign(key, "unsent", { lifetimeMs: 1 });
  receipts = await stream.send([{ signer: other, payload: "a" }, { signer: key, payload: MARKUP }]).wait();
  receipts.push(await trader.submit(await trader.sign(key, "format 1", { lifetimeMs: 25_000 })));
});
after(async () => {
  trader.close();
  await network.remove();
});

test("the feed filtered by account", { timeout: HANG_MS }, async (t) => {
  const follower = await network.follower(t, "--from", "1"), liar = await Proxy.start(follower), operator = network.file.operators[0].client_url;
  t.after(() => liar.stop());
  const read = async (relays, from, count) => {
    const client = await Client.connect(genesis, { relays }), entries = [];
    t.after(() => client.close());
    for await (const { calls } of client.followAccount(key.publicKey, from)) {
      if (entries.push(...calls.map(({ receipt }) => receipt.entry)) >= count) return entries;
    }
  };

  liar.answer = (status, page) => [status, { ...page, next: 0 }];
  const reading = read([operator, liar.url, follower], 1, 3), live = await stream.submit({ signer: key, payload: "live" });
  assert.deepEqual(await reading, [receipts[1].entry, receipts[2].entry, live.entry]);
  await assert.rejects(read([follower], 0, 1), { code: "pruned" });
  await assert.rejects(read([operator], 0, 1), /only followers/);
  assert.throws(() => trader.followAccount(key.publicKey), /only followers/);

  const { entry } = await stream.submit({ signer: other, payload: "b" });
  await stream.submit({ signer: key, payload: "last" });
  await read([follower], entry.position, 1);
  const [one, two, stranger] = await Promise.all([1, 2, entry.position].map(async (at) => (await fetch(`${follower}/v1/positions/${at}`)).json()));
  for (const calls of [[two, one], [one, one], [stranger], [two], [], [{ ...two, receipt: one.receipt }]]) {
    liar.answer = () => [200, { calls, next: 99 }];
    await assert.rejects(read([liar.url], 1, 1), { code: "bad_proof" });
  }
  liar.answer = (status, page) => [status, { ...page, calls: page.calls?.filter(({ receipt }) => receipt.entry.position !== 2) }];
  assert.deepEqual((await read([liar.url, follower], 1, 2)).slice(0, 2), [receipts[1].entry, receipts[2].entry]);

  const idle = await Client.connect(genesis, { relays: [follower] }), waiting = idle.followAccount(key.publicKey, 99).next();
  idle.close();
  await assert.rejects(waiting, { code: "closed" });
});

test("a topic is selected with proof, or from the whole feed where none can be had", { timeout: HANG_MS }, async (t) => {
  const follower = await network.follower(t), proxy = await Proxy.start(follower), topic = 0x7a21;
  t.after(() => proxy.stop());
  const sent = await stream.send(["z!1", "z", "z?", "z!"].map((payload) => ({ signer: other, payload }))).wait(), from = sent[0].entry.position;
  const read = async (...relays) => {
    const client = await Client.connect(genesis, { relays }), got = [];
    t.after(() => client.close());
    for (const selector of [{}, { topic: 65_536 }, { topic: 1, account: key.publicKey }, { account: "00" }]) assert.throws(() => client.select(selector), { code: "malformed" });
    for await (const { calls, next } of client.select({ topic }, from)) {
      got.push(...calls.map(({ id, transaction }) => [id, new TextDecoder().decode(transaction.payload)]));
      if (next >= from + sent.length) return got;
    }
  };
  const want = [[sent[0].entry.id, "z!1"], [sent[3].entry.id, "z!"]];
  assert.deepEqual(await read(proxy.url), want);
  assert.equal(proxy.received.length, 0);
  proxy.selection = () => Buffer.alloc(4);
  assert.deepEqual(await read(proxy.url, follower), want);
  proxy.selection = (answer) => answer.fill(0, 12, 20);
  assert.deepEqual(await read(proxy.url, follower), want);
  await assert.rejects(read(proxy.url), { code: "bad_proof" });
  for (const [status, code] of [[400, "malformed"], [503, "not_enabled"]]) {
    proxy.selection = () => ({ status, error: { code, message: "no" } });
    assert.deepEqual(await read(proxy.url), want);
  }
});

test("the support page's committed script is current", async () => {
  assert.ok(await readFile(committed, "utf8") === await bundle(), "run `npm run support`, and commit the result");
});

test("the support page's SHA-256 agrees with Node's", async () => {
  const { sha256, bytesToHex, hexToBytes } = await import(`data:text/javascript,${encodeURIComponent(await bundle("hashes.ts"))}`);
  for (const length of [...Array(300).keys(), 70_000]) {
    const input = createHash("shake128", { outputLength: length }).update(String(length)).digest();
    assert.equal(bytesToHex(sha256(hexToBytes(input.toString("hex")))), createHash("sha256").update(input).digest("hex"));
  }
});

test("the support page, in Chromium", { timeout: HANG_MS }, async (t) => {
  const busy = Key.generate(), many = await stream.send(Array.from({ length: 70 }, () => ({ signer: busy, payload: Uint8Array.of(255) }))).wait();
  const [first, last] = [many[0].entry.position, many[69].entry.position];
  const [browser, follower, late] = await Promise.all([
    launch(), network.follower(t, "--support", "--keep-reports"), network.follower(t, "--support", "--keep-reports", "--from", String(last)),
  ]);
  t.after(() => browser.close());
  const page = await browser.newPage(), errors = [];
  page.on("pageerror", (error) => errors.push(error));
  page.setDefaultTimeout(HANG_MS);
  const shown = () => page.locator('main[aria-busy="false"]').innerText();
  const ask = async (fields) => {
    for (const [name, value] of Object.entries({ other: "", ...fields })) await page.fill(`[name=${name}]`, String(value));
    let text;
    await eventually("the follower is in step", async () => {
      await page.press(`[name=${Object.keys(fields)[0]}]`, "Enter");
      return !(text = await shown()).includes("behind");
    });
    return text;
  };
  const visit = async (url) => {
    await eventually("the follower has the feed", async () => (await fetch(`${url}/v1/positions/${last}`)).ok);
    await page.goto(`${url}/support`);
  };
  const refuse = (status, code) => (route) => route.fulfill({ status, json: { error: { code, message: code } } });
  await visit(follower);

  await t.test("a pair has its reason, and a mark for each operator and call", async () => {
    assert.match(await ask({ call: receipts[2].entry.id, other: 1 }), /A: ordered at position 1.*B: ordered at position 2.*B had to wait for A/s);
    const { explanation } = await (await fetch(`${follower}/v1/explanations/${receipts[1].entry.id}/${receipts[2].entry.id}`)).json();
    const rows = await page.locator("svg g").evaluateAll((rows) => rows.map((row) => [...row.querySelectorAll("circle")].map((mark) => mark.cx.baseVal.value)));
    assert.deepEqual(rows.map(([a, b]) => a < b), explanation.views.map(({ first, second }) => first < second));
    assert.ok(rows.some(([a, b]) => a < b));
    assert.equal(await page.innerText("footer"), `Network ${genesis.network}`);
  });

  await t.test("a payload is text", async () => {
    assert.ok((await ask({ call: 1 })).includes(MARKUP.replace("\u202e", "\\u{202e}")));
    assert.match(await shown(), /gave it position 1/);
    assert.equal(await page.locator("img").count(), 0);
  });

  await t.test("a receipt's ref finds its call", async () => {
    assert.match(await ask({ call: receipts[2].entry.ref }), /Ordered at position 2\b/);
  });

  await t.test("a bundle's ref shows all its calls", async () => {
    const { ref } = receipts[1].entry, column = (name) => page.locator(`td[data-name=${name}]`).allInnerTexts();
    assert.match(await ask({ call: ref }), /Ordered at positions 0 to 1.*all 2 calls/s);
    assert.deepEqual(await column("Account"), [other.account, key.account]);
    assert.match(await ask({ call: 2, other: ref }), /A: ordered at positions 0 to 1.*B: ordered at position 2.*Why A came first/s);
    assert.match(await ask({ call: ref, other: ref }), /Both are of one bundle.*positions 0 to 1/s);
    assert.match(await ask({ call: 0 }), /Ordered at position 0.*Call 1 of 2/s);
    await ask({ call: many[69].entry.ref });
    await page.getByText("Show more of its calls").click();
    await page.waitForSelector('section[aria-busy="false"]');
    assert.deepEqual(await column("Position"), many.map(({ entry }) => String(entry.position)));
    assert.ok(await page.getByText("Show more of its calls").isHidden());
  });

  await t.test("the command line says that a bundle's ref covers all its calls", async () => {
    const { id, ref } = receipts[1].entry, warnings = async (...args) => (await run(network.binary, [...args, "--genesis", network.genesisPath])).stderr;
    for (const args of [["receipt", ref], ["audit", "--explain", ref, receipts[2].entry.id]]) {
      assert.match(await warnings(...args), /ref of all 2 calls of its bundle, at positions 0 to 1/);
    }
    assert.equal(await warnings("receipt", id), "");
    await assert.rejects(warnings("receipt", receipts[2].entry.ref), /give its id instead/);
  });

  await t.test("the browser's clock decides nothing", async () => {
    const live = await trader.sign(key, "live", { lifetimeMs: 25_000 }), status = await (await fetch(`${follower}/v1/status`)).json();
    for (const errorMs of [120_000, -120_000]) {
      const desk = await browser.newPage();
      await desk.clock.setFixedTime(Date.now() + errorMs);
      // The call stays alive however slowly this test runs.
      await desk.route("**/v1/status", (route) => route.fulfill({ json: status }));
      await desk.route("**/v1/never/*", refuse(504, "timeout"));
      await desk.goto(`${follower}/support/#call=${live.id}`);
      assert.match(await desk.locator('main[aria-busy="false"]').innerText(), /Not known yet.*ask again after that\.$/s);
      await desk.close();
    }
  });

  await t.test("an untidy paste works, or gets its own cause", async () => {
    const { id } = receipts[2].entry, [head, tail] = [id.slice(0, 30), id.slice(30)];
    for (const call of [`${head}\n${tail}`, `"${id}",`, `\u201c0X${id.toUpperCase()}\u201d`, `${head}\u200b${tail}\ufeff`, "'2'"]) {
      assert.match(await ask({ call }), /Ordered at position 2\b/);
    }
    assert.match(await ask({ call: id.slice(1) }), /has 63 hex digits/);
    assert.match(await ask({ call: `${head}\u0430${tail.slice(1)}` }), /U\+0430/);
    assert.match(await ask({ call: "1 2" }), /nothing between them/);
    assert.match(await ask({ account: id }), /Look it up as a call.*Found 0/s);
    await page.getByText("Look it up as a call").click();
    await page.getByText("Ordered at position 2").waitFor();
  });

  await t.test("a call with no position, and bad input", async () => {
    await trader.outcome(unsent.id).catch(() => undefined);
    await eventually("the follower can tell", async () => (await fetch(`${follower}/v1/never/${unsent.id}`)).ok);
    assert.match(await ask({ call: unsent.id }), /Never ordered.*0 of 5 operators had a report/s);
    assert.match(await ask({ call: "7f".repeat(32) }), /^Not a call's ID(?!.*may still be).*Is this an account/s);
    assert.match(await ask({ call: "0".repeat(64) }), /too far back for a real ID\. Is this an account\? List its calls\.$/);
    assert.match(await ask({ call: 1, other: unsent.id }), /Only two ordered calls/);
    assert.match(await ask({ call: 1, other: receipts[1].entry.id }), /same call/);
    assert.match(await ask({ call: 9999 }), /no position 9999/);
    assert.match(await ask({ call: "../status" }), /is not a position/);
  });

  await t.test("an account's calls come with the latest first", async () => {
    assert.match(await ask({ account: busy.account }), /\\hex\{ff\}/);
    while (await page.getByText("Search further back").isVisible()) await page.click("main button").then(shown);
    assert.deepEqual(await page.locator("td a").allInnerTexts(), many.map((_, index) => String(last - index)));
    await page.click(`a[href="#call=${first}"]`);
    await page.getByText(`Ordered at position ${first}`).waitFor();
  });

  await t.test("an outage's error goes once the list grows again", async () => {
    await ask({ account: busy.account });
    await page.route(/calls/, (route) => route.abort(), { times: 1 });
    assert.match(await page.click("main button").then(shown), /cannot be reached/);
    assert.doesNotMatch(await page.click("main button").then(shown), /cannot be reached/);
  });

  await t.test("a narrow window leaves room for the payload", async () => {
    for (const width of [360, 640, 900, 1280]) {
      await page.setViewportSize({ width, height: 720 });
      for (const fields of [{ account: key.account }, { call: receipts[1].entry.ref }]) {
        await ask(fields);
        const cell = await page.locator("td[data-name=Payload]").last().boundingBox();
        assert.ok(cell.width > 200 && cell.x + cell.width <= width, `at ${width} px: ${JSON.stringify(cell)}`);
      }
    }
  });

  await t.test("a false answer is not shown", async () => {
    const flip = (hex, at) => hex.slice(0, at) + (hex[at] === "0" ? "1" : "0") + hex.slice(at + 1);
    const spoil = (vote) => (vote.signature = flip(vote.signature, 70)), zero = await (await fetch(`${follower}/v1/positions/0`)).json();
    for (const [path, fields, lie] of [
      [/positions/, { call: 2 }, (found) => (found.transaction = flip(found.transaction, 121))],
      [/positions/, { call: 2 }, (found) => spoil(found.receipt.certificate.votes[0])],
      [/positions/, { call: 1 }, (found) => Object.assign(found, zero)],
      [/never/, { call: unsent.id }, (proof) => spoil(proof.statements[0])],
      [/calls/, { account: key.account }, (answer) => (answer.calls = [zero])],
    ]) {
      await page.route(path, async (route) => {
        const response = await route.fetch(), json = await response.json();
        if (response.ok()) lie(json);
        await route.fulfill({ status: response.status(), json });
      });
      assert.match(await ask(fields), /The follower's answer is false: /);
      assert.equal(await page.locator("td, svg").count(), 0);
      await page.unrouteAll();
    }
  });

  await t.test("going back shows each result under its own search", async () => {
    await ask({ call: unsent.id });
    await ask({ call: receipts[1].entry.id });
    await page.goto(`${follower}/v1/status`);
    await Promise.all([page.waitForURL(/support/), page.evaluate("history.go(-2)")]);
    assert.match(await shown(), /Never ordered/);
    assert.equal(await page.inputValue("[name=call]"), unsent.id);
  });

  await t.test("a narrow window keeps the plot's size, and a long payload fills no list", async () => {
    await page.setViewportSize({ width: 390, height: 720 });
    await ask({ call: 1 });
    assert.ok((await page.locator("svg text").first().boundingBox()).height >= 10);
    const wordy = Key.generate(), { entry } = await stream.submit({ signer: wordy, payload: new Uint8Array(4000).fill(255) });
    await eventually("the follower has it", async () => (await fetch(`${follower}/v1/positions/${entry.position}`)).ok);
    await ask({ account: wordy.account });
    assert.ok((await page.locator("td[data-name=Payload]").boundingBox()).height < 720 / 2);
    assert.match(await ask({ call: entry.position }), /\\hex\{f{8000}\}/);
    await page.setViewportSize({ width: 1280, height: 720 });
  });

  await t.test("an expired ID with no proof is not called open, and a list goes past a gap", async () => {
    await page.route("**/v1/never/*", refuse(410, "pruned"));
    assert.match(await ask({ call: unsent.id }), /No proof/);
    await page.route("**/v1/status", async (route) => {
      const status = await (await route.fetch()).json();
      await route.fulfill({ json: { ...status, kept: [[0, first + 2], [last, status.size]] } });
    });
    await page.route(`**/v1/calls?*before=${last}`, (route) => route.abort());
    await page.route((url) => Number(url.searchParams.get("before")) > last, (route) => route.fulfill({ json: { calls: [], next: last } }));
    assert.match(await ask({ account: busy.account }), /Found 2 in.*lacks 67 of those/s);
    await page.unrouteAll();
  });

  await t.test("a call that is ordered during the search is shown", async () => {
    const denial = await (await fetch(`${follower}/v1/transactions/${unsent.id}`)).json();
    await page.route(/transactions/, (route) => route.fulfill({ status: 404, json: denial }), { times: 1 });
    assert.match(await ask({ call: receipts[1].entry.id }), /Ordered at position 1/);
  });

  await t.test("a payload is drawn in the order of its bytes, and within its cell", async () => {
    const { entry } = await stream.submit({ signer: other, payload: `\u05d0 10 99 e${"\u0301".repeat(40)}` });
    await eventually("the follower has it", async () => (await fetch(`${follower}/v1/positions/${entry.position}`)).ok);
    assert.match(await ask({ account: other.account }), /e\u0301{2}(\\u\{301\}){38}/);
    const lefts = await page.getByText("10 99").evaluate((cell) => [0, 2, 5].map((at) => {
      const range = cell.ownerDocument.createRange();
      range.setStart(cell.firstChild, at);
      range.setEnd(cell.firstChild, at + 1);
      return range.getBoundingClientRect().left;
    }));
    assert.deepEqual(lefts, lefts.toSorted((a, b) => a - b));
  });

  await t.test("a follower that is stopped or silent is named as the cause", async () => {
    const cutOff = await browser.newPage(), alert = cutOff.getByRole("alert");
    await cutOff.clock.install();
    await cutOff.route(/v1/, (route) => route.abort());
    await cutOff.goto(`${follower}/support/#call=1`);
    assert.match(await alert.innerText(), /cannot be reached/);
    await cutOff.route(/v1/, () => undefined);
    await cutOff.reload();
    await cutOff.clock.runFor(20_000);
    assert.match(await alert.innerText(), /no answer/);
  });

  await t.test("it says where the follower began", async () => {
    await visit(late);
    assert.match(await ask({ call: last }), new RegExp(`Ordered at position.*began at position ${last}`, "s"));
    assert.match(await ask({ call: many[0].entry.ref }), new RegExp(`all 70 calls.*none before position ${last}`, "s"));
    assert.match(await ask({ call: 1 }), /pruned/);
    assert.match(await ask({ account: busy.account }), new RegExp(`Found 1 in.*none before position ${last}`));
  });

  await t.test("in an outage it shows what it has, and says why it cannot tell the rest", async () => {
    const lost = await trader.sign(key, "lost"), open = (call) => page.fill("[name=call]", String(call)).then(() => page.press("[name=call]", "Enter")).then(shown);
    await visit(follower);
    await page.route("**/v1/never/*", refuse(504, "timeout")); // Spares the wait for operators that are gone.
    await network.stop();
    await eventually("the follower notices", async () => !(await fetch(`${follower}/health/serving`)).ok);
    assert.match(await open(lost.id), /Not known yet.*once the follower is in step\.$/s);
    assert.match(await open(unsent.id), /No proof(?!.*may still be).*may have been ordered.*0 of 5 operators had a report/s);
    assert.match(await open(9999), /no position 9999 yet\.$/);
    let asked = 0;
    await page.route("**/v1/explanations/**", (route) => { asked++; return route.fulfill({ status: 503, json: { error: { code: "not_held", message: "no reports yet" } } }); });
    assert.match(await open(1), /\nNo reports yet$/);
    assert.equal(asked, 1);
    assert.match(await open(receipts[2].entry.ref), /Ordered at position 2\b/);
  });
  assert.deepEqual(errors, []);
});
