# 1782. A follower fetches for ever when there is no history

Status: open
Found by: the tester of the core

**Trigger.** Three nodes have `--history 0` and `--memory 16MiB`. Eight writers overwrite 100 MB as fast as four busy cores allow. One follower is down for six seconds.

**How it showed.** It was not healthy after 60 s in 3 of 3 runs, at 27 to 43 MB/s. It installed 15 to 24 images, many in under two seconds. Each time it was told to fetch again. The partition stayed on two copies. With 600 MiB of history, one image was enough. Offered only 30 MB/s, it converged after four images. Larger budgets were not tried at full load.

**Cause.** By reading. The source's pin ends with `lines` in `Round::run`, `crates/replication/src/life/fetch.rs`, before the install and the reopen. Nothing keeps the entries after the image. The next checkpoint expires them, and `leader/followers/feed.rs` says `Behind`.

**Fix** (not tried). Keep history from a served image's index until that peer follows, as `expire_history` does for movers.

**Elsewhere.** A low disk also shrinks history to nothing.

**Test.** `stuck/follower-fetches-for-ever-with-no-history`, which is expected to fail.
