import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

export default defineConfig(
  { ignores: ["dist"] },
  js.configs.recommended,
  {
    files: ["src/**/*.ts", "support/*.ts"],
    extends: [typescript.configs.strictTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
    rules: { "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }] },
  },
  {
    // What runs in browsers too must not lean on Node.
    files: ["src/**/*.ts"],
    ignores: ["src/platform/node*.ts"],
    rules: {
      "no-restricted-globals": ["error", "Buffer", "process", "setImmediate"],
      "no-restricted-imports": ["error", { patterns: ["node:*", "ws"] }],
    },
  },
  { files: ["**/*.js"], languageOptions: { globals: globals.node } },
);
