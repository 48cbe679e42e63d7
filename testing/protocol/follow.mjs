// Follows groups or shards with the TypeScript client, resuming often, and prints what it gets.
const { Client } = await import(process.env.SHARDROOT_JS);
const [addrs, plans] = [process.argv[2], JSON.parse(process.argv[3])];
const hex = (it) => (Buffer.isBuffer(it) ? it.toString("hex") : it == null ? null : Number(it));
const fields = (op) =>
  ({
    put: ["put", op.key, op.value],
    delete: ["delete", op.key],
    deleteRange: ["delete_range", op.start, op.end, op.beforeSeq],
    expire: ["expire", op.pattern, op.beforeSeq],
  })[op.kind];
const say = (...it) => console.log(JSON.stringify(it));
const spell = ([lane, op]) => [fields(op)[0], hex(lane), ...fields(op).slice(1).map(hex)];

plans.forEach(async ({ group, lanes, snapshot, lag }, feed) => {
  const pause = (ms) => new Promise((done) => setTimeout(done, Math.random() * ms));
  await pause(snapshot ? 20_000 : 0);
  for (let after; ; await pause(lag)) {
    const client = new Client(addrs, { timeoutMs: 3000, followerReads: Math.random() < 0.5 });
    const signal = AbortSignal.timeout(Math.ceil(Math.random() * 6000));
    const source = group ? client.group(Buffer.from(group, "hex")) : client;
    const names = lanes.length ? lanes.map((it) => Buffer.from(it, "hex")) : undefined;
    try {
      for await (const batch of source.follow({ after, lanes: names, snapshot, signal })) {
        if (after === undefined) say(feed, "began", Number(process.hrtime.bigint()) / 1e9);
        for (const it of batch.events) {
          if (it.kind === "commit") say(feed, it.kind, hex(it.group), hex(it.seq), it.ops.map(spell));
          else if (it.kind === "expiry")
            say(feed, it.kind, it.positions, hex(it.seq), it.ops.map((op) => spell([null, op])));
          else if (it.kind === "reset") say(feed, it.kind, it.positions);
          else
            for (const { key, value, version } of it.entries)
              say(feed, "key", ...[it.group, it.lane, key, value, version].map(hex));
        }
        after = batch.cursor;
      }
    } catch (error) {
      if (!signal.aborted) say(feed, "error", `${error.name}: ${error.message}`);
    }
    client.close();
  }
});
