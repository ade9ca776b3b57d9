// Deploys the verifier on the localnet's rollup, and makes the calls that `tidewater-evm encode` printed.
import { readFileSync } from "node:fs";
import { json } from "node:stream/consumers";
import { ContractFactory, JsonRpcProvider, NonceManager, Wallet } from "ethers";

const { abi, bytecode } = JSON.parse(readFileSync(new URL("build/TidewaterVerifier.json", import.meta.url)));
const fundedKey = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"; // everybody knows it
const provider = new JsonRpcProvider(process.env.RPC_URL ?? "http://127.0.0.1:8545");
const factory = new ContractFactory(abi, bytecode, new NonceManager(new Wallet(fundedKey, provider)));

try {
  const [genesis, ...invocations] = await json(process.stdin).catch(() => {
    throw new Error("the input is not the output of a successful `tidewater-evm encode`");
  });
  if (genesis.method !== "constructor") throw new Error("the first file must be the genesis");
  const verifier = await (await factory.deploy(...genesis.inputs)).waitForDeployment();
  console.log(`${verifier.target} verifies network ${await verifier.network()}`);
  for (const { method, inputs } of invocations) {
    const result = await verifier[method](...inputs);
    console.log(method, ["handOver", "recordVotes"].includes(method) ? `used ${(await result.wait()).gasUsed} gas` : result.toObject(true));
  }
} catch (error) {
  console.error("Error:", error.reason ?? error.message);
  process.exit(1);
}
