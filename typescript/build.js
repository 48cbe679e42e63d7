// Builds the Rust client, and puts it where `src/native.ts` loads it from.

import { execFileSync } from "node:child_process";
import { cpSync } from "node:fs";

const cwd = new URL("native", import.meta.url);
const flags = ["build", "--locked", "--release", "--message-format=json-render-diagnostics"];
const output = execFileSync("cargo", flags, { cwd, stdio: ["ignore", "pipe", "inherit"] });
const messages = output.toString().trim().split("\n").map(JSON.parse);
const library = messages.findLast((it) => it.target?.crate_types.includes("cdylib"));
cpSync(library.filenames[0], new URL("dist/native.node", import.meta.url));
