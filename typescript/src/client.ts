import { setTimeout as sleep } from "node:timers/promises";
import { Invalid, Unknown } from "./errors.js";
import { type Core, type Feed, Link } from "./native.js";
import {
  Commit,
  type Data,
  data,
  type Get,
  type Identity,
  type Integer,
  identityFields,
  micros,
  only,
  type Place,
  place,
  readFields,
  type Scan,
  scanFields,
  u32,
  u64,
} from "./requests.js";
import type {
  Changes,
  Entry,
  Events,
  Info,
  Page,
  Reads,
  Receipt,
  Updates,
  Versioned,
} from "./results.js";
import { Transaction } from "./transaction.js";

/** The paths of PEM files for mutual TLS. The client follows a change of the files. */
export interface Tls {
  ca: string;
  cert: string;
  key: string;
  /** Revoked certificates. */
  crl?: string;
}

export interface Settings {
  /** With none it is 0, and requests are `Invalid` unless one of the addresses belongs to that. */
  partition?: number;
  /** How long one request may take, with all its retries. The default is 30 s. */
  timeoutMs?: number;
  /** Spreads reads over all copies. They stay linearizable. */
  followerReads?: boolean;
  /** Reads from the nearest copy, such as a standby, which may lack others' commits of this long. */
  maxStaleMs?: number;
  tls?: Tls;
}

export interface Options {
  /** Ends the wait. A commit may still be saved, but never behind a later one of this client. */
  signal?: AbortSignal;
}

export interface WatchOptions extends Options {
  /** Keeps only these shards' operations. */
  shards?: readonly number[];
  /** Keeps only the operations that may change a key with one of these prefixes. */
  prefixes?: readonly Data[];
}

export interface FollowOptions extends Options {
  /** The `cursor` of an earlier batch. */
  after?: string;
  /** Keeps only these lanes of a group. */
  lanes?: readonly Data[];
  /** Gives each group's keys before its commits. */
  snapshot?: boolean;
}

type ResultOf<Read> = Read extends Get ? Versioned | null : Page;

/** A client of one partition. Its requests may overlap, and then have no order among them. */
export class Client {
  readonly #link: Link;
  #core: Core;
  #group: Data | undefined;

  /** `addrs` are any of the cluster's nodes, as HOST:PORT, in a list or joined by commas. */
  constructor(addrs: string | readonly string[], settings?: Settings);
  /** See `partition` and `group`. */
  constructor(sibling: Client);
  constructor(addrs: string | readonly string[] | Client, settings: Settings = {}) {
    if (addrs instanceof Client) {
      [this.#link, this.#core] = [addrs.#link, addrs.#core];
      return;
    }
    const { partition, timeoutMs = 30_000, followerReads = false, ...more } = settings;
    const { maxStaleMs, tls, ...rest } = more;
    only(rest);
    if (tls !== undefined) {
      const { ca: _ca, cert: _cert, key: _key, crl: _crl, ...others } = tls;
      only(others);
    }
    if (partition !== undefined) u32(partition, "partition");
    if (!(timeoutMs > 0)) throw new RangeError(`a timeout of ${timeoutMs} ms is none`);
    if (maxStaleMs !== undefined && !(maxStaleMs >= 0)) {
      throw new RangeError(`a staleness of ${maxStaleMs} ms is none`);
    }
    const seeds = (typeof addrs === "string" ? addrs.split(",") : addrs).map((it) => it.trim());
    this.#link = new Link({ addrs: seeds, partition, timeoutMs, followerReads, maxStaleMs, tls });
    this.#core = this.#link.first;
  }

  /** A client of another partition. It shares this one's connections, and closes with it. */
  partition(partition: number): Client {
    const sibling = new Client(this);
    sibling.#core = this.#core.partition(u32(partition, "partition"));
    return sibling;
  }

  /** A client of a group, wherever that is. It takes a lane's name in place of each shard. */
  group(name: Data): Client {
    const sibling = new Client(this);
    sibling.#group = typeof data(name) === "string" ? name : Buffer.from(name);
    return sibling;
  }

  /** Saves `commit` exactly once, or throws `Conflict`, `Refused` or `Unknown`. */
  commit(commit: Commit, options: Options & { identity?: Identity } = {}): Promise<Receipt> {
    const { identity, ...rest } = options;
    const fields = () => {
      // It has no fields, so the commit would get a new identity, and its repeat would apply again.
      if (options instanceof Promise) throw new TypeError("options is a promise: await it");
      return Commit.fields(commit, identity && identityFields(identity));
    };
    return this.#send(fields, rest);
  }

  /**
   * Has `body` read and fill a commit, and saves that if nothing that it read has changed. Otherwise it
   * runs `body` again, until the timeout. It gives what the last run gave or threw.
   */
  async transact<T>(body: (run: Transaction) => T | Promise<T>, options?: Options): Promise<T> {
    const began = performance.now();
    for (;;) {
      const run = new Transaction((shard, key) => this.get(shard, key, options));
      const conclude = async (commit: Commit, reads: number): Promise<Receipt | undefined> => {
        const tried = { reads, micros: micros(performance.now() - began) };
        const fields = () => ({ ...Commit.fields(commit, undefined), tried });
        const verdict = await this.#send<Receipt | number>(fields, options).catch((error) => {
          if (error instanceof Unknown) error.commit = commit;
          throw error;
        });
        return typeof verdict === "number" ? sleep(verdict, undefined) : verdict;
      };
      let result: T;
      try {
        result = await body(run);
      } catch (error) {
        // It may have seen keys that never were so at one time.
        const [guards, reads] = Commit.guards(run);
        if (reads === 0 || (await conclude(guards, reads))) throw error;
        continue;
      }
      run.receipt = await conclude(run, Commit.guards(run)[1]);
      if (run.receipt) return result;
    }
  }

  /** Deletes this group's keys, and compacts every copy. It needs the admin role. */
  erase(options?: Options): Promise<Receipt> {
    return this.#send(() => ({ kind: "erase" }), options);
  }

  /** An identity of your own for this group or partition, with `born`. Record it first. */
  identity(client: Data, number: Integer, options?: Options): Promise<Identity> {
    const fields = () => ({ client: data(client), number: u64(number, "number") });
    return this.#send(() => ({ kind: "identity", ...fields() }), options);
  }

  /** One key's value, or null if it is absent. */
  get(shard: Place, key: Data, options?: Options): Promise<Versioned | null> {
    return this.#send(() => ({ kind: "get", shard: place(shard), key: data(key) }), options);
  }

  /** `scan.limit` entries, unless the range ends first. They are all from one root. */
  scan(scan: Scan, options?: Options): Promise<Page> {
    return this.#send(() => scanFields(scan), options);
  }

  /** Each entry of `scan`, up to its limit. They come in pages, each from a root of its own. */
  async *entries(scan: Scan, options?: Options): AsyncGenerator<Entry, void> {
    const { range } = scanFields(scan);
    for (let left: object | undefined = range; left;) {
      const fields = { kind: "entries", range: left };
      const page: { entries: Entry[]; rest?: object } = await this.#send(() => fields, options);
      yield* page.entries;
      left = page.rest && { ...range, prefix: undefined, cursor: undefined, ...page.rest };
    }
  }

  /** The name of each group that has a key and begins with `prefix`, in no useful order. */
  groups(prefix: Data = "", options?: Options): AsyncGenerator<Buffer, void> {
    return this.#names(false, prefix, options);
  }

  /** The same for the lanes of this client's group. */
  lanes(prefix: Data = "", options?: Options): AsyncGenerator<Buffer, void> {
    return this.#names(true, prefix, options);
  }

  /** Reads any shards at one root. Here a scan ends at 1 MiB, with a cursor. */
  read<const All extends readonly (Get | Scan)[]>(
    reads: All,
    options?: Options,
  ): Promise<Reads<{ -readonly [At in keyof All]: ResultOf<All[At]> }>> {
    return this.#send(() => ({ kind: "read", reads: reads.map(readFields) }), options);
  }

  /** The `seq` that the partition had reached at `time`. */
  seqAt(time: Date, options?: Options): Promise<bigint> {
    const times = () => ({ micros: micros(time.getTime()), nowMicros: micros(Date.now()) });
    return this.#send(() => ({ kind: "seqAt", ...times() }), options);
  }

  /** A `seq` whose commits are all at least that old, whatever any clock says, for expiry. */
  seqOlderThan(ms: number, options?: Options): Promise<bigint> {
    return this.#send(() => ({ kind: "seqOlderThan", micros: micros(ms) }), options);
  }

  /** The partition's root, shard count and leader. */
  info(options?: Options): Promise<Info> {
    return this.#send(() => ({ kind: "info" }), options);
  }

  /** The numbers of the cluster's partitions. */
  partitions(options?: Options): Promise<number[]> {
    return this.#send(() => ({ kind: "partitions" }), options);
  }

  /** Follows the commits after a cursor or a `seq`, without end. While idle it gives empty batches. */
  async *watch(after: string | Integer, options: WatchOptions = {}): AsyncGenerator<Changes, void> {
    const { shards, prefixes, signal, ...rest } = options;
    only(rest);
    const filter = [
      chosen(shards, "shards").map((it) => u32(it, "shard")),
      chosen(prefixes, "prefixes").map(data),
    ] as const;
    yield* this.#batches(() => this.#core.watch(String(after), ...filter), signal);
  }

  /**
   * Follows this client's group, or with none every group, without end and through moves. With no
   * cursor it has every commit that is saved after its first batch. While idle it gives empty ones.
   */
  async *follow(options: FollowOptions = {}): AsyncGenerator<Events, void> {
    const { after, lanes, snapshot = false, signal, ...rest } = options;
    only(rest);
    const names = chosen(lanes, "lanes").map(data);
    yield* this.#batches(() => this.#core.follow(this.#group, names, after, snapshot), signal);
  }

  /**
   * As `follow`, with one kind of event, for a copy that was kept up to the cursor `after`. It starts
   * from a snapshot, does so again if it falls too far behind, and outlasts outages.
   */
  async *mirror(options: Omit<FollowOptions, "snapshot"> = {}): AsyncGenerator<Updates, void> {
    const { after, lanes, signal, ...rest } = options;
    only(rest);
    const names = chosen(lanes, "lanes").map(data);
    yield* this.#batches(() => this.#core.mirror(this.#group, names, after), signal);
  }

  /** Closes the connections. A commit that is under way may end as `Unknown`. */
  close(): void {
    this.#core.close();
  }

  async *#names(lanes: boolean, prefix: Data, options?: Options): AsyncGenerator<Buffer, void> {
    if (lanes !== (this.#group !== undefined)) {
      throw new Invalid("a group's client lists `lanes`, and any other lists `groups`");
    }
    for (let cursor: Data | undefined = ""; cursor !== undefined;) {
      const fields = { kind: "names", prefix: data(prefix), cursor };
      const page: { names: Buffer[]; cursor?: Buffer } = await this.#send(() => fields, options);
      yield* page.names;
      cursor = page.cursor;
    }
  }

  async *#batches<T>(open: () => Feed, signal: AbortSignal | undefined): AsyncGenerator<T, void> {
    let feed: Feed;
    try {
      feed = open();
    } catch (error) {
      throw new Invalid((error as Error).message);
    }
    try {
      for (;;)
        yield await this.#link.call<T>((tag) => this.#core.next(tag, this.#group, feed), signal);
    } finally {
      feed.close();
    }
  }

  /** A bad field rejects the promise, like any other failure. */
  #send<T>(request: () => object, { signal, ...rest }: Options = {}): Promise<T> {
    return this.#link.call((tag) => {
      only(rest);
      this.#core.send(tag, this.#group, request());
    }, signal);
  }
}

/** To a node an empty list means all, which its caller may not. */
function chosen<T>(names: readonly T[] | undefined, what: string): readonly T[] {
  if (names === undefined) return [];
  if (names.length === 0) throw new Invalid(`${what} is empty: name some, or leave it out for all`);
  return names;
}
