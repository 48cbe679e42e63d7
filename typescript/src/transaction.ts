import { Commit, type Data, data, type Place, place } from "./requests.js";
import type { Receipt, Versioned } from "./results.js";

type Reader = (shard: Place, key: Data) => Promise<Versioned | null>;

/** A `Commit` that is saved only if each key that it has read is still as it was. */
export class Transaction extends Commit {
  /** Set once it is saved. */
  receipt: Receipt | undefined;
  readonly #read: Reader;
  readonly #seen: object[];

  /** For `Client.transact`. It adds each read to `seen`. */
  constructor(read: Reader, seen: object[]) {
    super();
    [this.#read, this.#seen] = [read, seen];
  }

  /** One key's value, without this transaction's own operations, which apply at its end. */
  async get(shard: Place, key: Data): Promise<Versioned | null> {
    const asked = { shard: place(shard), key: data(key) };
    const found = await this.#read(asked.shard, asked.key);
    this.#seen.push({ ...asked, version: found?.version });
    return found;
  }
}
