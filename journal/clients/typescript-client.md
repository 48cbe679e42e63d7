# The TypeScript client

It binds the same `hosted` core as Python's, with napi-rs. `hosted::Request` and `Reply` hold what both bindings would otherwise repeat.

**Answers.** A promise made in Rust needs a thread-safe function for each call. Instead answers wait in one mailbox, and one weak function rings when the first arrives.
The other way was not built or timed. A timer keeps the process alive only while a caller waits.

**Checks stay in TypeScript.** Node's own conversions wrap a shard of 2^32 to 0, and turn a lone surrogate into U+FFFD, in silence.

**`package.json` is at the top,** since npm installs from a git URL only there.
