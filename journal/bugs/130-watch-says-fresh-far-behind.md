# 130. `watch --dir` printed `"stale":false` on commits that were 23 s behind

Status: fixed
Found by: the tester of observers

**How it showed.** A consumer that was slower than the node got `"stale":false` on every line.

**Cause.** Each line had the freshness of the directory's latest root, judged once for a megabyte of lines.

**Fix.** A feed remembers when each recent root was last current. `Feed::staleness_at(seq)` says fresh only if `seq` reaches one that was
current within 0.8 s, and `watch` asks it for each line as it writes it.

**Test.** `feed::a_consumer_that_falls_behind_is_stale_though_the_directory_is_fresh` in the simulator's `observer` suite. It fails if the
answer is the directory's. `wrong/watch-says-fresh-far-behind` holds.

**Cost.** Lines of old commits now say `"stale":true` until the feed has reached the root.
