// Unchanged viem and ethers against the gateway at $RPC_URL. TestWallets starts one and runs this.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Contract, ContractFactory, JsonRpcProvider, Wallet, WebSocketProvider } from "ethers";
import { createWalletClient, http, parseAbi, publicActions, toEventSelector } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { localhost } from "viem/chains";

const url = process.env.RPC_URL;
const [viemKey, ethersKey] = process.env.KEYS.split(",");

const abi = parseAbi(["function get() view returns (uint256)", "function set(uint256 value)", "event Set(uint256 value)"]);
const code = [
  "60043611600f57", // with an argument, jump to set
  "5f545f5260205ff3", // get: return slot 0
  `5b600435805f555f527f${toEventSelector("Set(uint256)").slice(2)}60205fa100`, // set: store it, and log it
].join("").padEnd(2 * 20_000, "fe");
const bytecode = `0x614e2080600a5f395ff3${code}`; // returns the 20,000 bytes that follow
const reverts = "0x5f5ffd";

describe("wallets", { concurrency: true }, () => {
  test("viem", async () => {
    const connect = (key) => createWalletClient({ account: privateKeyToAccount(key), chain: localhost, transport: http(url) }).extend(publicActions);
    const wallet = connect(viemKey);
    const poor = connect(generatePrivateKey());
    const to = poor.account.address;
    await assert.rejects(poor.sendTransaction({ to, value: 1n, gas: 21_000n }), /insufficient funds/);

    const hashes = [];
    for (let i = 0; i < 5; i++) hashes.push(await wallet.sendTransaction({ to, value: 7n }));
    for (const hash of hashes) assert.equal((await wallet.waitForTransactionReceipt({ hash })).status, "success");
    assert.equal(await wallet.getBalance({ address: to }), 35n);

    const deployed = await wallet.waitForTransactionReceipt({ hash: await wallet.deployContract({ abi, bytecode }) });
    const address = deployed.contractAddress;
    assert.equal(await wallet.getCode({ address }), `0x${code}`);
    const hash = await wallet.writeContract({ address, abi, functionName: "set", args: [42n] });
    const receipt = await wallet.waitForTransactionReceipt({ hash });
    assert.equal(await wallet.readContract({ address, abi, functionName: "get" }), 42n);
    assert.equal(await wallet.readContract({ address, abi, functionName: "get", blockNumber: deployed.blockNumber }), 0n);
    assert.equal(BigInt(await wallet.getStorageAt({ address, slot: "0x0" })), 42n);
    const events = await wallet.getContractEvents({ address, abi, fromBlock: 0n });
    assert.deepEqual(events.map((event) => [event.args.value, event.blockHash]), [[42n, receipt.blockHash]]);
    assert.deepEqual(await wallet.getLogs({ address: to, fromBlock: 0n }), []);
    const block = await wallet.getBlock({ blockHash: receipt.blockHash, includeTransactions: true });
    assert.equal(block.transactions[receipt.transactionIndex].hash, hash);
    assert.deepEqual((await wallet.getFeeHistory({ blockCount: 2, rewardPercentiles: [50] })).reward, [[0n], [0n]]);

    const filter = await wallet.createBlockFilter();
    const mined = await wallet.sendTransactionSync({ to, value: 1n });
    assert.ok((await wallet.getFilterChanges({ filter })).includes(mined.blockHash));
    assert.deepEqual(await wallet.getFilterChanges({ filter }).then((again) => again.filter((hash) => hash === mined.blockHash)), []);
  });

  test("ethers", async (t) => {
    const provider = new JsonRpcProvider(url);
    t.after(() => provider.destroy());
    const wallet = new Wallet(ethersKey, provider);
    const to = Wallet.createRandom().address;

    const sent = [];
    for (let i = 0; i < 5; i++) sent.push(await wallet.sendTransaction({ to, value: 7n }));
    for (const tx of sent) assert.equal((await tx.wait()).status, 1);
    assert.equal(await provider.getBalance(to), 35n);
    assert.equal((await provider.getTransaction(sent[4].hash)).nonce, 4);

    const deployed = await (await new ContractFactory(abi, bytecode, wallet).deploy()).waitForDeployment();
    const contract = new Contract(deployed.target, abi, wallet);
    assert.equal(await provider.getCode(contract.target), `0x${code}`);
    assert.equal((await (await contract.set(42n)).wait()).logs[0].args.value, 42n);
    assert.equal(await contract.get(), 42n);
    assert.equal((await contract.queryFilter("Set")).length, 1);

    // Each event comes once, also when one poll finds several blocks.
    const heard = [];
    provider.pollingInterval = 1000;
    await contract.on("Set", (value) => heard.push(value));
    const hear = async (value) => {
      while (!heard.includes(value)) await contract.set(value).then(() => sleep(300));
    };
    await hear(0n);
    for (const value of [1n, 2n, 3n, 4n]) await contract.set(value);
    await hear(5n);
    assert.deepEqual(heard.filter((value) => value > 0n && value < 5n), [1n, 2n, 3n, 4n]);
    await contract.off("Set");

    // On a WebSocket, a wait that does not end at once needs a subscription.
    const socket = new WebSocketProvider(url.replace("http", "ws"));
    const asked = [];
    const send = socket.send.bind(socket);
    socket.send = (...call) => {
      asked.push(send(...call));
      return asked.at(-1);
    };
    const own = await contract.set(6n);
    const head = () => new Promise((done) => socket.once("block", done));
    const confirmed = socket.waitForTransaction(own.hash, 2);
    await head();
    await contract.set(7n);
    assert.equal((await confirmed).hash, own.hash);

    const told = [];
    const watcher = contract.connect(socket);
    await watcher.on("Set", (value) => told.push(value));
    for (let i = 0; i < 20; i++) await socket.on({ address: Wallet.createRandom().address }, assert.fail); // each takes a subscription
    await Promise.all(asked);
    for (const value of [8n, 9n]) await contract.set(value);
    while (!told.includes(9n)) await sleep(50);
    assert.deepEqual(told, [8n, 9n]);
    await socket.removeAllListeners();
    await socket.getBalance(to); // by which time it has asked to end its subscriptions
    await Promise.all(asked); // Answers come in any order, and destroy would reject one that is still due.
    await socket.destroy();

    await assert.rejects(wallet.sendTransaction({ to, nonce: 0, value: 1n }), { code: "NONCE_EXPIRED" });
    await assert.rejects(wallet.sendTransaction({ data: reverts }), { code: "CALL_EXCEPTION" });
  });
});
