// A chat in a few commits: `node chat.mjs HOST:PORT`.

import { randomUUID } from "node:crypto";
import { Client, Commit, Conflict } from "shardroot";

const client = new Client(process.argv[2]);
const [chat, reader] = [17, 3];
const room = `c/${randomUUID()}/`;

/** The author's own `id` makes a second send of one message a conflict. */
async function send(id, text) {
  const commit = new Commit().ifAbsent(chat, `${room}id/${id}`).put(chat, `${room}id/${id}`, "");
  try {
    await client.commit(commit.append(chat, `${room}m/`, text).add(reader, `${room}unread`, 1));
  } catch (error) {
    if (!(error instanceof Conflict)) throw error;
  }
}

const { cursor } = await client.info();
await send(1, "hi");
await send(1, "hi");
await send(2, "bye");

// A gateway has one such feed for each room that it shows.
for await (const { changes } of client.watch(cursor, { prefixes: [`${room}m/`] })) {
  for (const { ops } of changes) console.log(`pushed: ${ops[0].value}`);
  if (changes.some(({ ops }) => `${ops[0].value}` === "bye")) break;
}

const { results } = await client.read([
  { shard: chat, prefix: `${room}m/`, reverse: true, limit: 20 },
  { shard: reader, key: `${room}unread` },
]);
console.log(`latest: ${results[0].entries.map((it) => it.value).join(", ")}`);
console.log(`unread: ${results[1].value}`);
client.close();
