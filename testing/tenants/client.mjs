// `apply` and `watch` for groups, as the command line has them, on the TypeScript client.
// Requests run concurrently, and their results are printed in line order.

import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { Client, Commit, ShardrootError } from "shardroot";

function commitOf(request) {
  const commit = new Commit();
  for (const { op, ...fields } of request.ops) {
    commit[op === "delete_range" ? "deleteRange" : op](...Object.values(fields));
  }
  for (const { lane, key, absent, value } of request.if ?? []) {
    if (absent) commit.ifAbsent(lane, key);
    else commit.ifValue(lane, key, value);
  }
  for (const letter of request.send ?? []) commit.send(letter.group, commitOf(letter));
  return commit;
}

const answerLine = (answer) => answer ?? { value: null };

async function ask(client, request) {
  const group = client.group(request.group);
  try {
    if (request.ops) {
      const { client: name, n, born } = request.id ?? {};
      const identity = name && { client: name, number: n, born: born && BigInt(born) };
      const { rootSeq, ...receipt } = await group.commit(commitOf(request), { identity });
      return { ...receipt, root_seq: rootSeq };
    }
    if (request.reads) {
      const { results } = await group.read(request.reads.map((it) => it.get ?? it.scan));
      return { results: results.map(answerLine) };
    }
    if (request.get) return answerLine(await group.get(request.get.lane, request.get.key));
    return await group.scan(request.scan);
  } catch (error) {
    if (!(error instanceof ShardrootError)) throw error;
    return { error: error.name.toLowerCase(), message: error.message };
  }
}

function plain(name, value) {
  if (Buffer.isBuffer(this[name])) return this[name].toString();
  return typeof value === "bigint" ? Number(value) : value;
}

const emit = (lines) => console.log(lines.map((it) => JSON.stringify(it, plain)).join("\n"));

async function apply(client) {
  const asked = [];
  for await (const line of createInterface({ input: process.stdin })) {
    if (line) asked.push(ask(client, JSON.parse(line)));
    else for (const result of asked.splice(0)) emit([await result]);
  }
}

function opLine([lane, { kind, key, value, start, end = null, pattern, beforeSeq }]) {
  if (kind === "deleteRange") return { op: "delete_range", lane, start, end };
  return { op: kind, lane, key, value, keys: pattern, before_seq: beforeSeq };
}

function eventLines(event) {
  const { kind, group, lane, seq } = event;
  if (kind === "entries") return event.entries.map((it) => ({ group, lane, ...it }));
  const positions = event.positions?.map((it) => it.map((n) => n.toString(16).padStart(12, "0")));
  if (kind === "reset") return [{ reset: positions }];
  const ops = event.ops.map((it) => opLine(kind === "expiry" ? [null, it] : it));
  return [{ group, positions, seq, time: new Date(event.timeMs), ops }];
}

async function watch(client, flags) {
  const source = flags.group ? client.group(flags.group) : client;
  const options = { after: flags.from, lanes: flags.lane, snapshot: flags.snapshot };
  for await (const { events, cursor, caughtUp } of source.follow(options)) {
    emit([...events.flatMap(eventLines), { cursor }]);
    if (flags["no-follow"] && caughtUp) return;
  }
}

const options = { lane: { type: "string", multiple: true } };
for (const flag of ["addr", "timeout", "tls-ca", "tls-cert", "tls-key", "group", "from"]) {
  options[flag] = { type: "string" };
}
for (const flag of ["groups", "snapshot", "no-follow", "follower-reads"]) {
  options[flag] = { type: "boolean" };
}
const { values: flags, positionals } = parseArgs({ options, allowPositionals: true });
const client = new Client(flags.addr, {
  timeoutMs: Number.parseInt(flags.timeout, 10),
  followerReads: flags["follower-reads"],
  tls: { ca: flags["tls-ca"], cert: flags["tls-cert"], key: flags["tls-key"] },
});
await { apply, watch }[positionals[0]](client, flags);
client.close();
