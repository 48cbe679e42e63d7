// Real nodes on loopback. SHARDROOT names the binary.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createConnection, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "shardroot";

const top = mkdtempSync(join(tmpdir(), "shardroot-"));
process.on("exit", () => rmSync(top, { recursive: true, force: true }));

export function folder() {
  return mkdtempSync(join(top, "test-"));
}

export function run(...args) {
  return execFileSync(process.env.SHARDROOT, args);
}

/** Starts a command that ends with `test`, and gives it with its first line. */
export async function start(test, ...args) {
  const env = { ...process.env, SHARDROOT_LOG: "error" };
  const child = spawn(process.env.SHARDROOT, args, { env, stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  test.after(() => {
    child.kill("SIGCONT");
    child.kill();
    return exit;
  });
  const [line] = await once(createInterface(child.stdout), "line");
  return { child, ...JSON.parse(line) };
}

export function serve(test, ...flags) {
  return start(test, "serve", "--create", "--dir", folder(), "--listen", "127.0.0.1:0", ...flags);
}

/** A proxy that passes on no more answers once a request has had `word` in it. */
export async function swallow(test, addr, word) {
  const [host, port] = addr.split(":");
  const server = createServer((caller) => {
    const node = createConnection(port, host).on("error", () => {});
    caller
      .on("error", () => {})
      .pipe(node)
      .pipe(caller);
    caller.on("data", (bytes) => bytes.includes(word) && server.emit("word", node.unpipe(caller)));
  });
  await once(server.listen(0, host), "listening");
  test.after(() => server.close());
  return { addr: `${host}:${server.address().port}`, swallowed: once(server, "word") };
}

export function connect(test, addrs, settings) {
  const client = new Client(addrs, settings);
  test.after(() => client.close());
  return client;
}

/** Its threads run on until one has taken the signal, so this waits for that. */
export async function pause(child) {
  child.kill("SIGSTOP");
  while (!readFileSync(`/proc/${child.pid}/status`, "utf8").includes("State:\tT")) await sleep(1);
}
