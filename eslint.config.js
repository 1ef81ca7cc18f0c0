import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: [".tools/"] },
  js.configs.recommended,
  { rules: { eqeqeq: "error", "prefer-const": "error" } },
  { files: ["internal/controlplane/dashboard/static/*.js"], languageOptions: { globals: globals.browser } },
  { files: ["test/browser/*.js"], languageOptions: { globals: { ...globals.node, ...globals.browser } } },
  { files: ["test/s3clients/*.js"], languageOptions: { globals: globals.node } },
];
