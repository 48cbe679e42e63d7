export {
  Client,
  type FollowOptions,
  type Options,
  type Settings,
  type Tls,
  type WatchOptions,
} from "./client.js";
export {
  Conflict,
  Denied,
  Invalid,
  Overloaded,
  Refused,
  ShardrootError,
  TooOld,
  Unavailable,
  Unknown,
} from "./errors.js";
export { covers } from "./positions.js";
export {
  type Appended,
  Commit,
  type Data,
  type Expiry,
  type Get,
  type Identity,
  type Integer,
  type Pieces,
  type Place,
  type Scan,
} from "./requests.js";
export type * from "./results.js";
export type { Transaction } from "./transaction.js";
