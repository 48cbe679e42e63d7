// Times one process that sends chat messages, and then reads: `node bench.js ADDRS [TASKS]`.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { Client, Commit } from "shardroot";

const SECONDS = 10;
const [client, tasks, run] = [new Client(process.argv[2]), +(process.argv[3] ?? 400), randomUUID()];
const { shards, cursor } = await client.info();

/** Has `count` tasks repeat `request`, and prints the rate and the waits. */
async function time(name, count, seconds, request) {
  const [waits, cpu, end] = [[], process.cpuUsage(), performance.now() + seconds * 1e3];
  const repeat = async (_, task) => {
    for (let start = performance.now(); start < end; start = performance.now()) {
      await request(task, waits.length);
      waits.push(performance.now() - start);
    }
  };
  await Promise.all(Array.from({ length: count }, repeat));
  const [{ user, system }, sorted] = [process.cpuUsage(cpu), Float64Array.from(waits).sort()];
  const ms = (share) => +sorted[Math.floor(sorted.length * share)].toFixed(2);
  const [per_s, cpu_us] = [waits.length / seconds, (user + system) / waits.length].map(Math.round);
  console.log(JSON.stringify({ name, per_s, cpu_us, p50_ms: ms(0.5), p99_ms: ms(0.99) }));
}

const [sent, text] = [Array(tasks).fill(0), "x".repeat(250)];
const unread = (chat) => [(chat + 1) % shards, `${run}/unread/${chat}`];
await time("send", tasks, SECONDS, (chat) => {
  const [shard, marker] = [chat % shards, `${run}/id/${chat}/${sent[chat]++}`];
  const commit = new Commit().ifAbsent(shard, marker).put(shard, marker, "");
  return client.commit(commit.append(shard, `${run}/c/${chat}/m/`, text).add(...unread(chat), 1));
});
await time("get", tasks, 2, async (chat) => {
  assert.equal(+(await client.get(...unread(chat))).value, sent[chat]);
});
await time("scan of 20", tasks / 10, 2, async (chat) => {
  const latest = { shard: chat % shards, prefix: `${run}/c/${chat}/m/`, reverse: true, limit: 20 };
  assert.equal((await client.scan(latest)).entries.length, 20);
});

let [fed, began] = [0, performance.now()];
for await (const { changes } of client.watch(cursor)) {
  fed += changes.length;
  if (fed >= sent.reduce((sum, it) => sum + it)) break;
}
console.log(
  JSON.stringify({ name: "feed", per_s: Math.round((fed * 1e3) / (performance.now() - began)) }),
);

await client.commit(new Commit().put(0, `${run}/large`, Buffer.alloc(8 << 20)));
await time("get of 8 MiB", 1, 2, async () => {
  assert.equal((await client.get(0, `${run}/large`)).value.length, 8 << 20);
});
client.close();
