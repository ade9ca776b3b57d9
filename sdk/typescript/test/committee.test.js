import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { parseCertificate, verifyCertificate } from "../dist/certificate.js";
import { Client, Genesis, Key, verifyNever, verifyReceipt } from "../dist/index.js";
import { Quest } from "../dist/quest.js";
import { Seams } from "../dist/seam.js";
import { eventually, HANG_MS, Localnet } from "./support/network.js";
import { prefixVectors, vectors } from "./support/vectors.js";

const { genesis: file, handovers, receipts, forged, past_the_seam, contradictions, nevers } = vectors.epochs;

test("receipts of every epoch verify once the handovers are known", async () => {
  const genesis = Genesis.parse(file);
  await assert.rejects(verifyReceipt(genesis, receipts[1]), { code: "unknown_committee" });
  await assert.rejects(genesis.learn(handovers[1]), { code: "unknown_committee" });
  await Promise.all([genesis.learn(handovers[0]), genesis.learn(handovers[0])]);
  await genesis.learn(handovers[1]);
  for (const reader of [genesis, Genesis.parse(JSON.stringify(genesis))]) {
    for (const receipt of receipts) await verifyReceipt(reader, receipt);
    assert.equal(reader.latest.epoch, 9);
    assert.deepEqual(reader.latest.operators.map(({ clientUrl }) => clientUrl).slice(2, 4), ["http://old", "http://new"]);
  }
});

test("retired keys cannot mislead a reader that has pinned", async () => {
  const pinned = Genesis.parse({ ...file, handovers });
  await assert.rejects(pinned.learn(forged), /another committee/);
  await assert.rejects(verifyReceipt(pinned, past_the_seam), /ended at/);
  await verifyCertificate(pinned, parseCertificate(handovers[0].certificate)); // The seam's own height is still theirs.
  for (const receipt of contradictions) await assert.rejects(verifyReceipt(pinned, receipt), /cannot lead to/);
});

test("only a true tree leads to the seam", async () => {
  const pinned = Genesis.parse(prefixVectors.genesis), { receipts: real, forged: fakes } = prefixVectors;
  const believes = async (receipt, given) => {
    const { certificate } = await verifyReceipt(pinned, receipt);
    await new Seams(pinned).anchor(certificate, async (path) => ({ receipt: given[path.split("/").at(-1)] }));
  };
  for (const [position, receipt] of real.entries()) {
    await believes(receipt, real);
    for (const given of [real, fakes]) await assert.rejects(believes(fakes[position], given), { code: "bad_proof" });
  }
});

test("a saved proof of never outlives its keys", async () => {
  const pinned = Genesis.parse({ ...file, handovers });
  for (const { proof } of nevers) assert.equal((await verifyNever(pinned, proof)).id, proof.id);
});

test("statements that nodes give now count only if their keys are in use", async () => {
  const pinned = Genesis.parse({ ...file, handovers });
  await pinned.settle();
  const proved = nevers.map(({ proof }) => {
    const quest = new Quest();
    return proof.statements.some((statement) => quest.add(pinned, proof.id, statement));
  });
  assert.deepEqual(proved, [false, false, true, true]);
});

test("a changed handover is refused, in a file too", async () => {
  for (const spoil of [
    (h) => (h.committee.operators[0].client_url = "http://thief"), (h) => h.committee.leaders.reverse(), (h) => h.committee.params.hold_ms++,
    (h) => (h.committee.operators[0].key = file.operators[0].key), (h) => h.certificate.view++, (h) => h.certificate.votes.pop(),
  ]) {
    const handover = structuredClone(handovers[0]);
    spoil(handover);
    await assert.rejects(Genesis.parse(file).learn(handover), { code: "bad_proof" });
    await assert.rejects(verifyReceipt(Genesis.parse({ ...file, handovers: [handover] }), receipts[1]), { code: "bad_proof" });
  }
});

/** Has every operator approve a new key and the client URL that `urlOf` gives, and returns the command that submits the change. */
async function approve(network, urlOf) {
  const save = async (name, ...args) => writeFile(join(network.dir, name), await network.command(...args)).then(() => name);
  const keyOf = ({ name }) => join(network.dir, "net", name, "operator.key"), { operators } = network.file;
  const cards = await Promise.all(operators.map(async (operator, seat) => {
    await network.command("keygen", `${keyOf(operator)}.next`);
    return save(`${seat}.card`, "card", "--key", `${keyOf(operator)}.next`, "--network", network.file.name, "--name", operator.name,
      "--peer-address", operator.peer_address, "--client-url", urlOf(operator, seat));
  }));
  await network.command("committee", "propose", ...cards);
  const approvals = await Promise.all(operators.map((operator) => save(operator.name, "committee", "approve", "--key", keyOf(operator), "proposal.json")));
  return ["committee", "submit", "--force", "proposal.json", ...approvals];
}

test("a client trades and follows while every key rotates and a seat moves", { timeout: HANG_MS }, async (t) => {
  const network = await Localnet.start(), key = Key.fromSeed(new Uint8Array(32).fill(7));
  t.after(() => network.remove());
  const connect = async () => {
    const client = await Client.connect(Genesis.parse(network.file));
    t.after(() => client.close());
    return client;
  };
  const idle = await connect(), client = await connect(), submit = async () => client.submit(await client.sign(key, "buy"));
  const before = await submit(), { proxies } = await network.proxied(t);
  await Promise.all(Array.from({ length: 100 }, async () => client.submit(await client.sign(Key.generate(), "x".repeat(4000))))); // more than a page
  await submit(); // so that those are not in their epoch's last tree
  const approved = await approve(network, (operator, seat) => (seat === 0 ? proxies[0].url : operator.client_url));
  let submitted = false;
  const change = network.command(...approved).finally(() => (submitted = true));
  while (!submitted) await submit();
  await change;

  const after = await submit();
  await eventually("the client is at the seat's new URL", () => client.status()[0].door === proxies[0].url && client.status()[0].connected);
  // Neither makes a call: an operator that has left would have no certificate for it, and one that has moved no address.
  for (const { genesis } of [idle, await connect()]) await eventually("an idle client is told of the move", () => genesis.latest.epoch === client.genesis.latest.epoch);
  await assert.rejects(verifyReceipt(Genesis.parse(network.file), after), { code: "unknown_committee" });
  await writeFile(network.genesisPath, JSON.stringify(client.genesis));
  for (const receipt of [before, after]) {
    await writeFile(join(network.dir, "receipt.json"), JSON.stringify(receipt));
    await network.command("verify", "receipt.json");
  }
  assert.deepEqual((await (await connect()).receipt(after.entry.id)).entry, after.entry);
  for await (const page of (await connect()).follow(0)) if (page.next > after.entry.position) break;

  // A node must lead what retired keys have signed to their seam.
  const reader = await Client.connect(client.genesis, { relays: [proxies[1].url] });
  t.after(() => reader.close());
  proxies[1].answer = (status, body) => [status, body.receipt?.entry.position > before.entry.position ? {} : body];
  await assert.rejects(reader.receipt(before.entry.id), /no path/);
  await assert.rejects(reader.transaction(before.entry.id), /no path/);
  proxies[1].answer = (status, body) => (body.receipt ? [410, { error: { code: "pruned", message: "a gap" } }] : [status, body]);
  await assert.rejects(reader.follow(0).next(), { code: "pruned", message: /no path/ });
  proxies[1].answer = (...answer) => sleep(5500, answer); // as on a slow line
  assert.equal((await reader.follow(0).next()).value.entries[0].position, 0);
  proxies[1].answer = (...answer) => answer;
  assert.deepEqual((await reader.receipt(before.entry.id)).entry, before.entry);
});

test("a client that was given only the first of two handovers is not stranded where the operators were in between", { timeout: HANG_MS }, async (t) => {
  const network = await Localnet.start();
  t.after(() => network.remove());
  const first = await network.proxied(t), between = await network.proxied(t);
  for (const { operators } of [between.file, network.file]) {
    await network.command(...await approve(network, (_, seat) => operators[seat].client_url));
    await eventually("every operator has moved its key", () => operators.every(({ name }) => !existsSync(join(network.dir, "net", name, "operator.key.next"))));
    await network.command("committee", "fetch");
    await rm(join(network.dir, "proposal.json"));
  }
  for (const proxy of between.proxies) proxy.down = true;
  const genesis = Genesis.parse(first.file);
  let withheld = true;
  for (const proxy of first.proxies) proxy.answer = (status, body) => (withheld && body.committee?.epoch === genesis.epoch + 2 ? [500, {}] : [status, body]);
  const connecting = Client.connect(genesis, { connectTimeoutMs: HANG_MS / 2 });
  await eventually("the client has the first handover", () => genesis.latest.epoch > genesis.epoch);
  await eventually("it has left the first addresses", () => first.proxies.every(({ sockets }) => sockets.clients.size === 0));
  withheld = false;
  const client = await connecting;
  t.after(() => client.close());
  await eventually("it is where the operators are", () => client.status().every(({ connected, url }, seat) => connected && url === network.file.operators[seat].client_url));
});

test("the latest committee has its own tick and deadline", async () => {
  const genesis = Genesis.parse({ ...file, handovers }), { tick_ms, deadline_ms } = handovers.at(-1).committee.params;
  await genesis.settle();
  assert.deepEqual([genesis.latest.tickMs, genesis.latest.deadlineMs], [tick_ms, deadline_ms]);
});
