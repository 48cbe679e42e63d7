/** Errors, sorted by what the caller should do next. */

import type { Commit, Identity } from "./requests.js";

/** Anything that a request can fail with. Thrown as itself on damage, and once a client is closed. */
export class ShardrootError extends Error {
  override name = this.constructor.name;
}

/** The request breaks a limit, or is meant for another store. Correct it. */
export class Invalid extends ShardrootError {}

/** The client's certificate does not allow the request. */
export class Denied extends ShardrootError {}

/** The history asked for is gone. Start again from a dump. */
export class TooOld extends ShardrootError {}

/** No node answered a read in time. Try again. */
export class Unavailable extends ShardrootError {}

/** A read was turned away, since the client or its node has too many. Slow down. */
export class Overloaded extends Unavailable {}

/** A condition or an `add` failed on `key`, and nothing was applied. */
export class Conflict extends ShardrootError {
  constructor(
    message: string,
    readonly shard?: number,
    readonly lane?: Buffer,
    readonly key?: Buffer,
  ) {
    super(message);
  }
}

/** The commit is not applied and never will be. A new one may succeed. */
export class Refused extends ShardrootError {
  constructor(
    message: string,
    /** Such as `disk_full` or `overloaded`. */
    readonly reason: string,
  ) {
    super(message);
  }
}

/** The commit may or may not be applied. Send it again under `identity` to find out. */
export class Unknown extends ShardrootError {
  /** Only from `transact`: the commit to send, which has its reads' conditions. */
  declare commit?: Commit;

  constructor(
    message: string,
    readonly identity: Identity,
  ) {
    super(message);
  }
}

const PLAIN = {
  Invalid,
  Denied,
  TooOld,
  Unavailable,
  Overloaded,
  Failed: ShardrootError,
};

/** As `native/src/answers.rs` makes it. */
export type Failure = { message: string } & (
  | { kind: keyof typeof PLAIN }
  | { kind: "Conflict"; shard?: number; lane?: Buffer; key?: Buffer }
  | { kind: "Refused"; reason: string }
  | { kind: "Unknown"; identity: Identity }
);

export function errorOf(failure: Failure): ShardrootError {
  switch (failure.kind) {
    case "Conflict":
      return new Conflict(failure.message, failure.shard, failure.lane, failure.key);
    case "Refused":
      return new Refused(failure.message, failure.reason);
    case "Unknown":
      return new Unknown(failure.message, failure.identity);
    default:
      return new PLAIN[failure.kind](failure.message);
  }
}
