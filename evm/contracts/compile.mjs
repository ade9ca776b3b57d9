// Writes the verifier's ABI and bytecode to build/TidewaterVerifier.json, with the sources that they came from.
import { mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

const names = readdirSync(".").filter((name) => name.endsWith(".sol"));
const sources = Object.fromEntries(names.map((name) => [name, { content: readFileSync(name, "utf8") }]));
const settings = {
  viaIR: true,
  evmVersion: "cancun",
  optimizer: { enabled: true, runs: 1_000_000 },
  outputSelection: { "TidewaterVerifier.sol": { TidewaterVerifier: ["abi", "evm.bytecode.object"] } },
};
const { errors = [], contracts } = JSON.parse(solc.compile(JSON.stringify({ language: "Solidity", sources, settings })));
if (errors.length > 0) throw new Error(errors.map((error) => error.formattedMessage).join(""));
const { abi, evm } = contracts["TidewaterVerifier.sol"].TidewaterVerifier;
mkdirSync("build", { recursive: true });
writeFileSync("build/TidewaterVerifier.json", JSON.stringify({ abi, bytecode: `0x${evm.bytecode.object}`, sources }));
