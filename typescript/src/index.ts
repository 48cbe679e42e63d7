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
  Commit,
  type Data,
  type Expiry,
  type Get,
  type Identity,
  type Integer,
  type Place,
  type Scan,
} from "./requests.js";
export type * from "./results.js";
