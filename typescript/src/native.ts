/** The way to the Rust client, which does all routing, retries and TLS, and the way back. */

import { createRequire } from "node:module";
import { errorOf, type Failure } from "./errors.js";
import { withEntries } from "./pages.js";
import type { Data } from "./requests.js";

export interface Feed {
  close(): void;
}

export interface Core {
  partition(partition: number): Core;
  send(tag: number, group: Data | undefined, request: object): void;
  watch(after: string, shards: number[], prefixes: Data[]): Feed;
  follow(group: Data | undefined, lanes: Data[], after?: string, snapshot?: boolean): Feed;
  mirror(group: Data | undefined, lanes: Data[], after?: string): Feed;
  next(tag: number, group: Data | undefined, feed: Feed): void;
  cancel(tag: number): void;
  take(): { tag: number; value?: unknown; failure?: Failure }[];
  close(): void;
}

/**
 * It lets go of its promise as it settles that. A map's outgrown tables keep their entries until a full
 * collection, and would otherwise keep each answer too.
 */
class Caller {
  #resolve: ((value: never) => void) | undefined;
  #reject: ((error: unknown) => void) | undefined;

  constructor(resolve: (value: never) => void, reject: (error: unknown) => void) {
    this.#resolve = resolve;
    this.#reject = reject;
  }

  resolve(value: unknown): void {
    this.#resolve?.(value as never);
    this.#resolve = this.#reject = undefined;
  }

  reject(error: unknown): void {
    this.#reject?.(error);
    this.#resolve = this.#reject = undefined;
  }
}

const native: { Core: new (settings: object, bell: () => void) => Core } = createRequire(
  import.meta.url,
)("./native.node");

/** The longest that a timer takes. */
const NEVER_MS = 2 ** 31 - 1;

/** The links that have callers. Any other is collected with its clients, and so closes. */
const busy = new Set<Link>();
/** It keeps the process alive while any link is busy. */
const anchor = setInterval(() => {}, NEVER_MS).unref();

/** What a client and its siblings share: the Rust client's thread, and the callers who wait for it. */
export class Link {
  readonly first: Core;
  readonly #callers = new Map<number, Caller>();
  #lastTag = 0;

  constructor(settings: object) {
    this.first = new native.Core(settings, Link.#bell(new WeakRef(this)));
  }

  /** Has `send` start a request under a new tag. An abort withdraws it before its caller hears. */
  call<T>(send: (tag: number) => void, signal: AbortSignal | undefined): Promise<T> {
    const tag = ++this.#lastTag;
    const answer = new Promise<T>((resolve, reject) => {
      signal?.throwIfAborted();
      send(tag);
      if (this.#callers.size === 0) {
        busy.add(this);
        anchor.ref();
      }
      this.#callers.set(tag, new Caller(resolve, reject));
    });
    if (!signal) return answer;
    const abort = (): void => {
      this.first.cancel(tag);
      this.#leave(tag)?.reject(signal.reason);
    };
    signal.addEventListener("abort", abort);
    return answer.finally(() => signal.removeEventListener("abort", abort));
  }

  static #bell(link: WeakRef<Link>): () => void {
    return () => {
      const live = link.deref();
      if (live) live.#deliver();
    };
  }

  #deliver(): void {
    for (const { tag, value, failure } of this.first.take()) {
      if (failure) this.#leave(tag)?.reject(errorOf(failure));
      else this.#leave(tag)?.resolve(withEntries(value));
    }
  }

  #leave(tag: number): Caller | undefined {
    const caller = this.#callers.get(tag);
    this.#callers.delete(tag);
    if (this.#callers.size === 0 && busy.delete(this) && busy.size === 0) anchor.unref();
    return caller;
  }
}
