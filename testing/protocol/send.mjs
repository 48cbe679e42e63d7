// The callers of send.py, in TypeScript.
import { setTimeout as sleep } from "node:timers/promises";

const { Client, Commit } = await import(process.env.SHARDROOT_JS);
const [addrs, groups] = [process.argv[2], JSON.parse(process.argv[3])];
const ends = Date.now() + 1000 * process.argv[4];
const pick = (...all) => all[Math.floor(Math.random() * all.length)];
const patient = new Client(addrs, { timeoutMs: 60_000 });

async function ask(client, commit, options) {
  try {
    return [["saved", Number((await client.commit(commit, options)).seq)]];
  } catch (error) {
    if (error === options.signal?.reason) return [["cancelled", ""]];
    return [[error.name.toLowerCase(), error.message], error.identity];
  }
}

async function caller(name, client, kind) {
  for (let n = 1; Date.now() < ends; n++) {
    const group = pick(...groups);
    const [own, other] = [client, patient].map((it) => (group ? it.group(group) : it.partition(1)));
    const [lane, fails] = [group ? name : 7, kind !== "bare" && Math.random() < 0.1];
    const commit = new Commit().append(lane, `${name}/`, `${n}`);
    if (fails) commit.ifPresent(lane, "never");
    let identity = kind === "bare" ? { client: name, number: n } : undefined;
    try {
      if (kind === "born") identity = await own.identity(name, n);
    } catch (error) {
      if (error.name === "Unavailable") continue;
      throw error;
    }
    const signal = pick(undefined, undefined, AbortSignal.timeout(pick(0, 1, 3)));
    const [first, handed] = await ask(own, commit, { identity, signal });
    identity = handed ?? (first[0] !== "cancelled" && n % 5 === 0 ? identity : undefined);
    const line = { name, group, n, fails, first };
    sleep(pick(0, Math.random() * 4000)).then(async () => {
      if (identity) [line.again] = await ask(other, commit, { identity });
      console.log(JSON.stringify(line));
    });
    await sleep(pick(0, 0, 100));
  }
}

[10, 100, 2000].forEach((timeoutMs, n) => {
  const client = new Client(addrs, { timeoutMs });
  for (const kind of ["none", "bare", "born"]) caller(`ts${n}${kind}`, client, kind);
});
