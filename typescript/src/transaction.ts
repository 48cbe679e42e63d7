import { Commit, type Data, data, type Place, place } from "./requests.js";
import type { Receipt, Versioned } from "./results.js";

type Reader = (shard: Place, key: Data) => Promise<Versioned | null>;

/** A `Commit` that is saved only if each key that it has read is still as it was. */
export class Transaction extends Commit {
  /** Set once it is saved. */
  receipt: Receipt | undefined;
  readonly #read: Reader;

  /** For `Client.transact`. */
  constructor(read: Reader) {
    super();
    this.#read = read;
  }

  /** One key's value, without this transaction's own operations, which apply at its end. */
  async get(shard: Place, key: Data): Promise<Versioned | null> {
    const asked = { shard: place(shard), key: data(key) };
    const found = await this.#read(asked.shard, asked.key);
    Commit.guard(this, asked.shard, asked.key, found?.version);
    return found;
  }
}
