# 831. A restarted store writes after it has come to rest

Status: fixed
Found by: the full `testing/promises`

**How it shows.** At `993a28c4`, the node of `busy-crash` was still for 23 s after its last checkpoint. Then, 30 s after its restart, it wrote 416 tables
and 6.8 MB. The script shows the same with a `compact` before the first commit, and so does 0.3.0. Nothing is lost.
But `busy-crash` itself passed on 0.3.0, and failed on `181bacc5` and `2def158e` too, in one run each. So a plain crash under load seems to reach this only since then.

**Cause.** `adopt_shards` asks only once whether the store is in use. If the planner runs before the first batch, the reviews of all inherited shards are
deferred, and later commits do not release them. What woke the planner in that run is not known. Long logs at the open, or a checkpoint that frees room, would.

**Fix.** The first batch moves the deferred reviews among the changed ones. The full `testing/promises` then passed. Its cost was not timed.

**Test.** `promise/late-review-after-a-restart`
