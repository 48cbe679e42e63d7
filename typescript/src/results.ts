/** What a caller gets back. Roots are in hexadecimal. */

import type { Data } from "./requests.js";

/** A global root, and the last `seq` that it covers. */
export interface Head {
  seq: bigint;
  root: string;
}

/** A partition, as its leader describes it. */
export interface Info {
  head: Head;
  shards: number;
  leader: string;
  /** Where a feed of the commits after `head` starts. */
  cursor: string;
  /** Changes with every restart and election. See `Identity.born`. */
  fence: bigint;
}

/** Says that commit `seq` is saved, in a batch that ends at `rootSeq` with `root`. */
export interface Receipt {
  seq: bigint;
  root: string;
  rootSeq: bigint;
  /** The keys that its appends wrote, in order. Not set if several were numbered above `seq`. */
  appended?: Buffer[];
}

/** A value, and the `seq` that wrote it. */
export interface Versioned {
  value: Buffer;
  version: bigint;
}

/** One key of a scan. */
export interface Entry extends Versioned {
  key: Buffer;
}

/** Entries in the scan's direction. `cursor` is set when the range has more. */
export interface Page {
  entries: Entry[];
  cursor?: Buffer;
}

/** One result for each read, all at `head`. */
export interface Reads<Results> {
  head: Head;
  results: Results;
}

/** An operation in the change feed. An `add` or an `append` appears as the put that it became. */
export type Op =
  | { kind: "put"; shard: number; key: Buffer; value: Buffer }
  /** It has `expired` if a timer has made it. */
  | { kind: "delete"; shard: number; key: Buffer; expired?: true }
  | { kind: "deleteRange"; shard: number; start: Buffer; end?: Buffer; beforeSeq?: bigint }
  | { kind: "expire"; shard: number; pattern: Buffer; beforeSeq: bigint }
  | { kind: "setRetention"; pattern: Buffer; afterMs?: number }
  | { kind: "backdate"; shard: number; first: Buffer; last: Buffer; ageMs: number };

/** One saved commit. `timeMs` is by the leader's clock, since 1970. */
export interface Change {
  seq: bigint;
  timeMs: number;
  ops: Op[];
}

/** The feed's next commits, and the cursor to resume after them. */
export interface Changes {
  changes: Change[];
  cursor: string;
}

/** Each interval's first and last. See `covers`. */
export type Positions = [number, number][];

/** One saved commit of a group. Each operation has its lane, or null if it is for all lanes. */
export interface GroupChange {
  kind: "commit";
  group: Buffer;
  partition: number;
  seq: bigint;
  timeMs: number;
  ops: [Buffer | null, Op][];
}

export type Event =
  | GroupChange
  /** Part of a snapshot. */
  | { kind: "entries"; group: Buffer; lane: Buffer; entries: Entry[] }
  /** A commit that expired keys in all lanes of these groups. */
  | ({ kind: "expiry"; positions: Positions } & Change)
  /** Forget what the feed gave of these groups. A snapshot gives them again. */
  | { kind: "reset"; positions: Positions };

/** What a feed of groups has next, and the cursor to resume after that. */
export interface Events {
  events: Event[];
  cursor: string;
  /** It has given any snapshot, and every commit that was saved before it was started. */
  caughtUp: boolean;
}

/** With a `key`, set that to `value`, or remove it if that is null. With none, remove what it `covers`. */
export interface Update {
  /** If it is null, keys of any group may be covered. The same holds for `lane`. */
  readonly group: Buffer | null;
  readonly lane: Buffer | null;
  readonly key: Buffer | null;
  readonly value: Buffer | null;
  /** Keep it with the value, since an expiry goes by it. */
  readonly version: bigint;
  /** No key below this is covered, and none from `end` on. */
  readonly start: Buffer;
  readonly end: Buffer | null;
  covers(group: Data, lane: Data, key: Data, version: bigint): boolean;
}

/** What to do to a copy next, in order. Save `cursor` together with their effects. */
export interface Updates {
  updates: Update[];
  cursor: string;
  caughtUp: boolean;
  /** Names a partition whose groups have had no news for a whole timeout. */
  outage?: string;
}
