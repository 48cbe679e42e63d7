/**
 * What a caller asks for. Each field is checked as it is given, since the native side would round a
 * number or mend a text in silence. It is kept in the form that `native/src/requests.rs` reads.
 */

import { isUint8Array } from "node:util/types";

/** Text is taken as UTF-8. */
export type Data = string | Uint8Array;
/** A shard's number, or in a group a lane's name. */
export type Place = number | Data;
type Where = { shard: number; lane?: never } | { lane: Data; shard?: never };
type Fields = { kind: string; [field: string]: unknown };
/** A `number` must be exact. */
export type Integer = bigint | number;

/** Names a commit across retries. A client's numbers must rise. */
export interface Identity {
  client: Data;
  number: Integer;
  /** A `seq` that the store had reached before the commit was first sent. */
  since?: Integer;
  /** See `Client.identity`. A commit with conditions or `skipUnchanged` needs it. */
  born?: Integer;
  /** Where the commit was sent, if the client has said. Keep it with the rest. */
  home?: string;
}

/** One key, as part of a read at one root. */
export type Get = Where & { key: Data };

/** The keys with a `prefix`, or those from `start` up to but not including `end`. */
export type Scan = Where & {
  prefix?: Data;
  start?: Data;
  end?: Data;
  reverse?: boolean;
  limit?: number;
  /** Goes on from an earlier `Page.cursor` of the same range. */
  cursor?: Uint8Array;
};

/** Schedules a delete of the key that is written. Only a group has such timers. */
export interface Expiry {
  expireAfterMs: number;
}

/** Over 3,000 years. */
const LONGEST_MS = 1e14;

/** It copies bytes, since their caller may use the array again before they are sent. */
export function data(it: Data): Data {
  if (typeof it === "string" && it.isWellFormed()) return it;
  if (isUint8Array(it)) return Buffer.from(it);
  throw new TypeError("keys and values are a Uint8Array, or text with no lone surrogate");
}

export function u32(it: number, what: string): number {
  if (it === it >>> 0) return it;
  throw new RangeError(`there is no ${what} ${String(it)}`);
}

export function place(it: Place): Place {
  return typeof it === "number" ? u32(it, "shard") : data(it);
}

function where(shard: number | undefined, lane: Data | undefined): Place {
  if (lane === undefined) return u32(shard as number, "shard");
  if (shard === undefined) return data(lane);
  throw new TypeError("give a shard or a lane, but not both");
}

function exact(it: Integer, what: string, fit: (bits: number, it: bigint) => bigint): bigint {
  const whole = typeof it === "bigint" || Number.isSafeInteger(it) ? BigInt(it) : undefined;
  if (whole !== undefined && fit(64, whole) === whole) return whole;
  throw new RangeError(`${String(it)} is no exact 64-bit ${what}`);
}

export const u64 = (it: Integer, what: string): bigint => exact(it, what, BigInt.asUintN);

export function micros(ms: number): bigint {
  if (typeof ms === "number" && ms >= 0 && ms <= LONGEST_MS) return BigInt(Math.round(ms * 1e3));
  throw new RangeError(`${String(ms)} is no count of milliseconds`);
}

function optional<T, U>(it: T | undefined, check: (it: T) => U): U | undefined {
  return it === undefined ? undefined : check(it);
}

/** Refuses a misspelled field, which would leave out a bound or an identity. */
export function only(rest: object): void {
  for (const name in rest) throw new TypeError(`there is no field ${name}`);
}

export function identityFields({ client, number, since, born, home, ...rest }: Identity): object {
  only(rest);
  return {
    client: data(client),
    number: u64(number, "number"),
    since: optional(since, (it) => u64(it, "seq")),
    born: optional(born, (it) => u64(it, "fence")),
    home,
  };
}

export function readFields(read: Get | Scan): object {
  if ("key" in read) {
    const { shard, lane, key, ...rest } = read;
    only(rest);
    return { kind: "get", shard: where(shard, lane), key: data(key) };
  }
  return scanFields(read);
}

export function scanFields(scan: Scan): { kind: string; range: object } {
  const { shard, lane, prefix, start, end, reverse, limit, cursor, ...rest } = scan;
  only(rest);
  if ("prefix" in scan && (start !== undefined || end !== undefined)) {
    throw new TypeError("give a prefix, or a start and an end, but not both");
  }
  const range = {
    shard: where(shard, lane),
    // One that is undefined by mistake must not give the whole shard.
    prefix: "prefix" in scan ? data(prefix as Data) : undefined,
    start: optional(start, data),
    end: optional(end, data),
    reverse: Boolean(reverse),
    limit: optional(limit, (it) => u64(it, "limit")),
    cursor: optional(cursor, data),
  };
  return { kind: "scan", range };
}

function expiryOf(shard: Place, key: Data, isAppended: boolean, expiry: Expiry): Fields {
  const { expireAfterMs, ...rest } = expiry;
  only(rest);
  const after = micros(expireAfterMs);
  return { kind: "deleteAfter", shard: place(shard), key: data(key), isAppended, micros: after };
}

/** Stands for the key that an append will get, in a later `put` of the same commit. */
export class Appended {
  constructor(
    readonly commit: Commit,
    readonly op: number,
    readonly kind: "keyOf" | "numberOf" = "keyOf",
  ) {}

  /** Stands for only that key's 20 digits. */
  get number(): Appended {
    return new Appended(this.commit, this.op, "numberOf");
  }

  /** Throws, since only the store knows the key. */
  toString(): never {
    throw new TypeError(
      "an appended key is not known yet, so it cannot be part of a string: give `put` a list " +
        'of pieces, such as ["index/", appended.number]',
    );
  }

  /** Throws too. */
  toJSON(): never {
    return this.toString();
  }
}

/** A key or a value that is joined from these. */
export type Pieces = Data | Appended | readonly (Data | Appended)[];

const isWhole = (it: Pieces): it is Data => !(it instanceof Appended || Array.isArray(it));

/** Conditions and operations on shards of one partition or lanes of one group, applied all or not at all. */
export class Commit {
  readonly #ops: Fields[] = [];
  readonly #conditions: object[] = [];
  /** How many of the first conditions guard a transaction's reads. */
  #reads = 0;
  #letters: object[] | undefined;
  readonly #skipUnchanged: boolean;

  /** With `skipUnchanged`, puts of the same value and deletes of absent keys are dropped. */
  constructor({ skipUnchanged = false, ...rest }: { skipUnchanged?: boolean } = {}) {
    only(rest);
    this.#skipUnchanged = skipUnchanged;
  }

  /** Sets `key` to `value`. Either may be a list of pieces, with a key that this commit has `appended`. */
  put(shard: Place, key: Pieces, value: Pieces, expiry?: Expiry): this {
    if (!(isWhole(key) && isWhole(value))) {
      const later = optional(expiry, (it) => ({
        ...expiryOf(shard, "", false, it),
        kind: "expiry",
      }));
      this.#op({
        kind: "joined",
        shard: place(shard),
        key: this.#pieces(key),
        value: this.#pieces(value),
      });
      return later ? this.#op(later) : this;
    }
    const timer = optional(expiry, (it) => expiryOf(shard, key, false, it));
    this.#op({ kind: "put", shard: place(shard), key: data(key), value: data(value) });
    return timer ? this.#op(timer) : this;
  }

  /** Removes `key`. In a group it can do that later, whatever is written to the key meanwhile. */
  delete(shard: Place, key: Data, later?: { afterMs: number }): this {
    if (!later) return this.#op({ kind: "delete", shard: place(shard), key: data(key) });
    const { afterMs, ...rest } = later;
    only(rest);
    return this.#op(expiryOf(shard, key, false, { expireAfterMs: afterMs }));
  }

  /**
   * Removes the keys from `start` up to but not including `end`, or with `null` to the shard's end.
   * With `beforeSeq`, it removes only keys whose version is lower.
   */
  deleteRange(shard: Place, start: Data, end: Data | null, ...beforeSeq: [] | [Integer]): this {
    return this.#op({
      kind: "deleteRange",
      shard: place(shard),
      start: data(start),
      end: end === null ? undefined : data(end),
      // One that is undefined by mistake must not delete all versions.
      beforeSeq: beforeSeq.length === 0 ? undefined : u64(beforeSeq[0], "seq"),
    });
  }

  /** Removes the keys that begin with `prefix`. */
  deletePrefix(shard: Place, prefix: Data): this {
    return this.#op({ kind: "deletePrefix", shard: place(shard), prefix: data(prefix) });
  }

  /** Adds to a counter: a signed 64-bit number in decimal text, 0 when absent. */
  add(shard: Place, key: Data, by: Integer): this {
    const amount = exact(by, "amount", BigInt.asIntN);
    return this.#op({ kind: "add", shard: place(shard), key: data(key), by: amount });
  }

  /** Puts `value` under `prefix` and a number of 20 digits that sorts last there. */
  append(shard: Place, prefix: Data, value: Data, expiry?: Expiry): this {
    const timer = optional(expiry, (it) => expiryOf(shard, prefix, true, it));
    this.#op({ kind: "append", shard: place(shard), prefix: data(prefix), value: data(value) });
    return timer ? this.#op(timer) : this;
  }

  /** Stands for the key of the latest `append`, as in `put(lane, ["by/", key], key)`. */
  appended(): Appended {
    const op = this.#ops.findLastIndex((it) => it.kind === "append");
    if (op < 0) throw new TypeError("this commit has no append yet");
    return new Appended(this, op);
  }

  /** Has the store expire keys that begin with `pattern` at that age. `null` stops that. */
  setRetention(pattern: Data, afterMs: number | null): this {
    const after = afterMs === null ? undefined : micros(afterMs);
    return this.#op({ kind: "setRetention", pattern: data(pattern), micros: after });
  }

  /** Has the operations of `letter` apply in another group, once, soon after this is saved. */
  send(group: Data, letter: Commit): this {
    if (letter.#conditions.length > 0 || letter.#letters || letter.#skipUnchanged) {
      throw new TypeError("a letter has only operations");
    }
    this.#letters ??= [];
    this.#letters.push({ group: data(group), ops: [...letter.#ops] });
    return this;
  }

  /** Requires that `key` has no value. */
  ifAbsent(shard: Place, key: Data): this {
    return this.#if({ kind: "absent", shard: place(shard), key: data(key) });
  }

  /** Requires that `key` has a value. */
  ifPresent(shard: Place, key: Data): this {
    return this.#if({ kind: "present", shard: place(shard), key: data(key) });
  }

  /** Requires that `key` has a value, last written by commit `version`. */
  ifVersion(shard: Place, key: Data, version: Integer): this {
    return this.#if({
      kind: "version",
      shard: place(shard),
      key: data(key),
      version: u64(version, "version"),
    });
  }

  /** Requires that `key` has this value. */
  ifValue(shard: Place, key: Data, value: Data): this {
    return this.#if({ kind: "value", shard: place(shard), key: data(key), value: data(value) });
  }

  /** For `Client`. */
  static fields(it: Commit, id: object | undefined): object {
    const [ops, conditions, skipUnchanged] = [it.#ops, it.#conditions, it.#skipUnchanged];
    return { kind: "commit", ops, conditions, skipUnchanged, id, letters: it.#letters };
  }

  /** For `Transaction`. A read is a condition, so that it is guarded wherever `it` is sent. */
  static guard(it: Commit, shard: Place, key: Data, version: Integer | undefined): void {
    if (version === undefined) it.ifAbsent(shard, key);
    else it.ifVersion(shard, key, version);
    it.#conditions.splice(it.#reads++, 0, ...it.#conditions.splice(-1));
  }

  /** For `Client`. The conditions of the reads that `it` has made, and their count. */
  static guards(it: Commit): [Commit, number] {
    const guards = new Commit();
    for (const condition of it.#conditions.slice(0, it.#reads)) guards.#if(condition);
    return [guards, it.#reads];
  }

  #pieces(all: Pieces): object[] {
    return [all].flat().map((it) => {
      if (!(it instanceof Appended)) return { kind: "bytes", bytes: data(it) };
      if (it.commit !== this)
        throw new TypeError("that key is appended by another commit or letter");
      return { kind: it.kind, op: it.op };
    });
  }

  #op(op: Fields): this {
    this.#ops.push(op);
    return this;
  }

  #if(condition: object): this {
    this.#conditions.push(condition);
    return this;
  }
}
