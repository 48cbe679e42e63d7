import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { Client, Commit, Conflict, covers, Denied, Invalid, Unknown } from "shardroot";
import { connect, folder, pause, run, serve, start, swallow } from "./nodes.js";

const count = () => new Commit().add(0, "n", 1);
const texts = (page) => page.entries.map((it) => `${it.value}`);

async function program(addr, code) {
  const prelude = `import { Client, Commit } from "shardroot"; const ADDR = "${addr}";`;
  const args = ["--expose-gc", "--input-type=module", "--eval", prelude + code];
  return (await promisify(execFile)(process.execPath, args, { timeout: 120_000 })).stdout.trim();
}

test("a commit keeps the bytes that it was given, though their array changes", async (t) => {
  const client = connect(t, (await serve(t)).addr);
  const [commit, bytes] = [new Commit(), Buffer.alloc(1)];
  for (const letter of "abc") commit.put(1, bytes.fill(letter), bytes);
  await client.commit(commit);
  assert.deepEqual(texts(await client.scan({ shard: 1 })), ["a", "b", "c"]);
});

test("each operation, condition and read does its work", async (t) => {
  const client = connect(t, (await serve(t)).addr);
  for (const text of ["a", "b", "c", "żółć 🦀"]) {
    await client.commit(new Commit().append(1, "m/", text).add(2, "unread", 1));
  }
  const latest = { shard: 1, prefix: "m/", reverse: true, limit: 3 };
  const page = await client.scan(latest);
  assert.deepEqual(texts(page), ["żółć 🦀", "c", "b"]);
  assert.deepEqual(texts(await client.scan({ ...latest, cursor: page.cursor })), ["a"]);

  const { key, version } = page.entries[1];
  const edit = () => new Commit().ifVersion(1, key, version).put(1, key, Uint8Array.of(0, 255));
  const receipt = await client.commit(edit().ifValue(2, "unread", "4").ifPresent(1, key));
  await assert.rejects(client.commit(edit()), Conflict);
  await assert.rejects(client.commit(count().ifAbsent(1, key)), Conflict);
  const { head, results } = await client.read([{ shard: 1, key }, { shard: 3, key }, { shard: 3 }]);
  assert.deepEqual(head, { seq: 5n, root: receipt.root });
  assert.deepEqual(results, [{ value: Buffer.of(0, 255), version: 5n }, null, { entries: [] }]);

  await client.commit(new Commit().deleteRange(1, "m/", null, 3).delete(2, "unread"));
  assert.equal((await client.scan({ shard: 1, start: "m", end: "n" })).entries.length, 2);
  assert.equal(await client.get(2, "unread"), null);
  const same = new Commit({ skipUnchanged: true }).delete(2, "unread");
  assert.equal((await client.commit(same)).seq, 6n);
  assert.equal(await client.seqOlderThan(3_600_000), 0n);
  assert.equal(await client.seqAt(new Date(Date.now() - 3_600_000)), 0n);
  assert.deepEqual(await client.partitions(), [0]);
  await assert.rejects(client.get(1 << 20, "k"), Invalid);
});

test("64-bit numbers stay exact", async (t) => {
  const client = connect(t, (await serve(t)).addr);
  await client.commit(new Commit().add(0, "low", -(2n ** 63n)).add(0, "high", 2n ** 63n - 1n));
  assert.deepEqual(texts(await client.scan({ shard: 0 })), [
    `${2n ** 63n - 1n}`,
    `${-(2n ** 63n)}`,
  ]);
  const under = (number) => client.commit(count(), { identity: { client: "me", number } });
  const seqs = [];
  for (const number of [2n ** 53n, 2n ** 53n + 1n, 2n ** 53n + 1n])
    seqs.push((await under(number)).seq);
  assert.deepEqual(seqs, [2n, 3n, 3n]);
});

test("what would be changed in silence is refused", async (t) => {
  const client = connect(t, (await serve(t)).addr);
  const bad = [
    () => count().add(0, "n", 2 ** 53),
    () => count().add(0, "n", 2n ** 63n),
    () => count().put(-1, "k", "v"),
    () => count().put(1.5, "k", "v"),
    () => count().put(2 ** 32, "k", "v"),
    () => count().put(0, "\ud800", "v"),
    () => count().put(0, "k", 7),
    () => count().deleteRange(0, "a"),
    () => count().deleteRange(0, "a", "b", undefined),
    () => count().setRetention("m/", Number.NaN),
    () => count().ifVersion(0, "k", -1),
    () => client.scan({ shard: 0, prefx: "m/" }),
    () => client.scan({ shard: 0, prefix: undefined }),
    () => client.commit(count(), { client: "me", number: 1 }),
    () => client.commit(count(), client.identity("me", 1)),
    () => client.watch(0, { prefix: "m/" }).next(),
    () => new Client("127.0.0.1:1", { timeout: 5 }),
    () => new Client("127.0.0.1:1", { tls: { ca: "a", cert: "b", key: "c", crls: "d" } }),
    () => new Commit({ skipUnchange: true }),
  ];
  for (const make of bad)
    await assert.rejects(async () => make(), /TypeError|RangeError/, `${make}`);
  assert.throws(() => new Client("nowhere"), /HOST:PORT/);
  await assert.rejects(client.watch("soon").next(), Invalid);
  await assert.rejects(client.watch(0, { shards: [] }).next(), Invalid);
  assert.equal((await client.info()).head.seq, 0n);
});

test("a feed gives the changes under its prefixes, and ends on an abort", async (t) => {
  const client = connect(t, (await serve(t)).addr);
  const { cursor } = await client.info();
  await client.commit(new Commit().put(1, "c/8/m", "other"));
  await client.commit(
    new Commit().put(1, "c/9/m", "mine").deleteRange(2, "c", null).put(1, "z", ""),
  );
  const stop = new AbortController();
  const seen = [];
  await assert.rejects(async () => {
    for await (const { changes } of client.watch(cursor, {
      prefixes: ["c/9/"],
      signal: stop.signal,
    })) {
      seen.push(...changes);
      if (seen.length) setImmediate(() => stop.abort());
    }
  }, /AbortError/);
  const put = { kind: "put", shard: 1, key: Buffer.from("c/9/m"), value: Buffer.from("mine") };
  const ops = [put, { kind: "deleteRange", shard: 2, start: Buffer.from("c") }];
  assert.deepEqual(
    seen.map((it) => [it.seq, it.ops]),
    [[2n, ops]],
  );
});

test("an unknown commit is found out by its identity, and applies once", async (t) => {
  const { addr } = await serve(t);
  const proxy = await swallow(t, addr, "lost");
  const [client, lost] = [connect(t, proxy.addr), count().put(0, "lost", "")];
  await client.commit(count());
  const sent = client.commit(lost).catch((error) => error);
  await proxy.swallowed;
  client.close();
  const error = await sent;
  assert(error instanceof Unknown, `${error}`);
  const other = connect(t, addr);
  for (const _ of [0, 1]) {
    assert.equal((await other.commit(lost, { identity: error.identity })).seq, 2n);
  }
  await assert.rejects(client.get(0, "n"), /closed/);
});

test("an aborted commit that was never sent does not apply", async (t) => {
  const { addr, child } = await serve(t);
  await pause(child);
  const [client, stop] = [connect(t, addr), new AbortController()];
  const aborted = client.commit(count(), { signal: stop.signal });
  stop.abort();
  await assert.rejects(aborted, /AbortError/);
  child.kill("SIGCONT");
  assert.equal((await client.commit(count())).seq, 1n);
});

test("commits apply once through the death of their leader", async (t) => {
  const size = ["--partitions", "2", "--replicas", "3", "--shards", "16"];
  const { nodes } = await start(t, "cluster", "up", "--dir", folder(), ...size);
  const client = connect(
    t,
    nodes.map((it) => it.addr),
    { timeoutMs: 120_000 },
  ).partition(1);
  const { leader } = await client.info();
  const send = async () => {
    for (let sent = 0; sent < 20; sent++) {
      if ((await client.commit(count())).seq !== 500n) continue;
      process.kill(nodes.find((it) => it.addr === leader).pid, "SIGKILL");
    }
  };
  await Promise.all(Array.from({ length: 100 }, send));
  assert.equal(`${(await client.get(0, "n")).value}`, "2000");
  assert.notEqual((await client.info()).leader, leader);
});

test("groups are apart, and keep their keys through a move", async (t) => {
  const size = ["--partitions", "2", "--replicas", "1", "--shards", "256", "--groups"];
  const [{ addr }] = (await start(t, "cluster", "up", "--dir", folder(), ...size)).nodes;
  const client = connect(t, addr);
  const [acme, zeta] = [client.group("acme"), client.group("zeta")];
  const send = () => acme.commit(new Commit().append("c/9", "m/", "hi").add("bob", "unread", 1));
  const feeds = [client.follow(), acme.follow({ lanes: ["bob"] })];
  for (const feed of feeds) await feed.next();
  for (const to of ["0", "1"]) {
    await send();
    run("cluster", "move", "--addr", addr, "--group", "acme", "--to", to);
  }
  await send();
  const { results } = await acme.read([{ lane: "c/9" }, { lane: "bob", key: "unread" }]);
  assert.deepEqual([texts(results[0]), `${results[1].value}`], [["hi", "hi", "hi"], "3"]);
  for (const feed of feeds) {
    const puts = [];
    for await (const { events } of feed) {
      if (puts.push(...events.map((it) => it.ops.at(-1))) >= 3) break;
    }
    assert.equal(`${puts.map(([lane, op]) => `${lane}=${op.value}`)}`, "bob=1,bob=2,bob=3");
  }
  assert.ok(covers({ positions: [[0xba7816bf8f01, 0xba7816bf8f01]] }, "abc"));
  assert.equal(await zeta.get("bob", "unread"), null);
  const mail = zeta.follow();
  await mail.next();
  await acme.commit(new Commit().send("zeta", new Commit().add("bob", "unread", 5)));
  for await (const { events } of mail) if (events.length > 0) break;
  assert.equal(`${(await zeta.get("bob", "unread")).value}`, "5");
  await assert.rejects(acme.commit(count()), Invalid);
  await assert.rejects(client.get("bob", "unread"), Invalid);
});

test("a certificate's role holds", async (t) => {
  const dir = folder();
  run("certs", "--dir", dir);
  const files = (role) => ({
    ca: `${dir}/ca.pem`,
    cert: `${dir}/${role}.pem`,
    key: `${dir}/${role}.key`,
  });
  const flags = Object.entries(files("peer")).flatMap(([name, path]) => [`--tls-${name}`, path]);
  const client = connect(t, (await serve(t, ...flags)).addr, { tls: files("read") });
  assert.equal(await client.get(0, "n"), null);
  await assert.rejects(client.commit(count()), Denied);
});

test("a process lives while it waits, and ends without closing its client", async (t) => {
  const code = `new Client(ADDR).commit(new Commit().add(0, "n", 1)).then((it) => console.log(it.seq));
    gc();`;
  assert.equal(await program((await serve(t)).addr, code), "1n");
});

test("dropped clients and ended workers leave no thread", async (t) => {
  const code = `
    import { readdirSync, readFileSync } from "node:fs";
    import { once } from "node:events";
    import { Worker } from "node:worker_threads";
    const name = (id) => { try { return readFileSync("/proc/self/task/" + id + "/comm", "utf8") } catch {} };
    const threads = () => readdirSync("/proc/self/task").filter((id) => name(id) === "shardroot\\n").length;
    const busy = \`import { Client, Commit } from "\${import.meta.resolve("shardroot")}";
      import { parentPort } from "node:worker_threads";
      const client = new Client("\${ADDR}");
      for (let n = 0; n < 50; n++) (async () => { for (;;) parentPort.postMessage(await client.info()) })();\`;
    for (let n = 0; n < 5; n++) {
      await new Client(ADDR).info();
      const worker = new Worker(new URL("data:text/javascript," + encodeURIComponent(busy)));
      await once(worker, "message");
      console.log(threads() > 0);
      await worker.terminate();
    }
    while (threads()) { gc(); await new Promise((resolve) => setTimeout(resolve, 10)) }`;
  assert.equal(await program((await serve(t)).addr, code), Array(5).fill(true).join("\n"));
});

test("the chat example runs on the package, installed outside the checkout", async (t) => {
  const [top, cwd] = [new URL("../..", import.meta.url).pathname, folder()];
  const call = async (...args) =>
    (await promisify(execFile)(args[0], args.slice(1), { cwd })).stdout;
  const tarball = (await call("npm", "pack", "--silent", "--ignore-scripts", top)).trim();
  await call("npm", "install", "--offline", "--no-audit", "--prefix", cwd, tarball);
  await call("cp", `${top}/examples/chat.mjs`, cwd);
  const stdout = await call(process.execPath, "chat.mjs", (await serve(t)).addr);
  assert.match(stdout, /pushed: hi\n(.|\n)*unread: 2\n/);
});

test("timers delete their keys, and a feed names those", async (t) => {
  const size = ["--partitions", "1", "--replicas", "1", "--shards", "16", "--groups"];
  const [{ addr }] = (await start(t, "cluster", "up", "--dir", folder(), ...size)).nodes;
  const [acme, expiry] = [connect(t, addr).group("acme"), { expireAfterMs: 1000 }];
  assert.throws(() => new Commit().put("c", "k", "", { expireAfter: 1000 }), TypeError);
  const feed = acme.follow();
  await feed.next();
  await acme.commit(new Commit().put("c", "read", ""));
  const commit = new Commit().append("c", "m/", "hi", expiry).put("c", "k", "", expiry);
  const { appended } = await acme.commit(commit.delete("c", "read", { afterMs: 1000 }));
  for await (const { events } of feed) {
    const gone = events.flatMap((it) => it.ops).filter(([, op]) => op.expired);
    if (gone.length === 0) continue;
    assert.equal(`${gone.map(([, op]) => op.key)}`, `${appended[0]},k,read`);
    break;
  }
  assert.deepEqual(texts(await acme.scan({ lane: "c" })), []);
  await acme.commit(new Commit().put("c", "k", "", { expireAfterMs: 3_600_000 }));
  await acme.erase();
  assert.equal(await acme.get("c", "k"), null);
});

test("transactions, conflicts, appended keys, whole scans, listings and mirrors", async (t) => {
  const size = ["--partitions", "1", "--replicas", "1", "--shards", "16", "--groups"];
  const [{ addr }] = (await start(t, "cluster", "up", "--dir", folder(), ...size)).nodes;
  const client = connect(t, addr);
  const acme = client.group("acme");
  const all = async (items, text = String) => {
    const found = [];
    for await (const it of items) found.push(text(it));
    return found;
  };

  const add = async (run) => {
    const number = Number((await run.get("c", "n"))?.value ?? 0) + 1;
    run.put("c", "n", `${number}`);
    return number;
  };
  const numbers = await Promise.all([1, 2, 3, 4].map(() => acme.transact(add)));
  assert.deepEqual(numbers.sort(), [1, 2, 3, 4]);
  const failing = async (run) => assert.fail(`${(await run.get("c", "n")).value}`);
  await assert.rejects(acme.transact(failing), { message: "4" });
  const conflict = { name: "Conflict", lane: Buffer.from("c"), key: Buffer.from("n") };
  // A run that is sent again, as after `Unknown`, still has its guards.
  const run = await acme.transact(async (run) => (await add(run)) && run);
  await assert.rejects(acme.commit(run), conflict);
  await assert.rejects(acme.commit(new Commit().ifAbsent("c", "n")), conflict);

  const commit = new Commit().append("c", "m/", "hi");
  commit.put("index", ["by/", commit.appended()], commit.appended().number);
  for (let n = 0; n < 5000; n++) commit.put("many", `k/${n}`, "");
  const [key] = (await acme.commit(commit)).appended;
  assert.equal(`m/${(await acme.get("index", `by/${key}`)).value}`, `${key}`);
  assert.throws(() => new Commit().put("c", commit.appended(), ""), TypeError);
  for (const spell of [(it) => `by/${it}`, (it) => ["by", it].join("/"), JSON.stringify]) {
    assert.throws(() => spell(commit.appended().number), /list of pieces/);
  }
  const keys = await all(acme.entries({ lane: "many", prefix: "k/" }), (it) => `${it.key}`);
  assert.deepEqual([keys.length, new Set(keys).size], [5000, 5000]);

  const mirror = acme.mirror({ lanes: ["index"] });
  const next = async (test) => {
    for (;;) {
      const found = (await mirror.next()).value.updates.find(test);
      if (found) return found;
    }
  };
  const put = await next((it) => it.key);
  await acme.commit(new Commit().deletePrefix("index", "by/"));
  const wide = await next((it) => it.key === null);
  const covered = [put.key, "other"].map((it) => wide.covers("acme", "index", it, put.version));
  assert.deepEqual(covered, [true, false]);
  await mirror.return();
  assert.deepEqual(
    [await all(client.groups()), await all(acme.lanes())],
    [["acme"], ["c", "many"]],
  );
});
