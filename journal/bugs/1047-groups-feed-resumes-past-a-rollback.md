# 1047. A feed of groups resumes past a rollback (the rest of 930)

Status: fixed
Found by: the tester of the last record

**How it showed.** A lone pooled node started on an older copy of its directory, and new commits took the lost `seq`s. `watch --group --from CURSOR` skipped 5 of 8, with no error.
With `--no-follow` it also exited 0 on a cursor that was ahead of the store.

**Cause.** A pool's cursor had no line. And a feed counted as caught up once it heard a head at or below its place, before any node had judged that place.

**Fix.** The cursor has a waypoint for each store that it follows, which covers every answer of that store. Each `Look` before a stream has the node check those. A head below the place is an error.

**Not chosen.** A line in each leg: a store's legs share one stream, which checks only the lowest, and equal legs would no longer join.
Keeping only the highest waypoint: a slow consumer can get a stream's batch from before the rollback after a search's answer from after it.

**Test.** `groups::safety::a_feed_resumes_past_no_rollback`, for one group and the pool. `a_pool_goes_on_with_its_move_letters_cursor_and_unknown_commit` resumes from a cursor of 0.4.0.

**Cost.** Up to 20 bytes more for each partition in a cursor. One of 0.4.0 has no waypoint until it has resumed once, and a node of 0.4.0 gives and checks none.
