# 385. After a crash, one unreadable log kept a lone node from starting

Status: fixed
Found by: the tester of the core

**How it showed.** A node was killed under load, and the end of one log gave EIO. `serve` exited, though those bytes were only padding.

**Cause.** An open reads past a log's saved length, to tell padding from a torn commit, and passed the error on.

**Fix.** The open names that log as damaged and goes on. It leaves the file uncut, so the shard's next commit starts a new one. A later open cuts it, if a flush has not removed it.

**Test.** `unreadable::a_log_whose_end_cannot_be_read_after_a_crash_stops_no_other_shard` in the simulator's `store` suite fails without the fix. The tester's script holds.

**Cost.** Bytes of a torn commit may stay past the end of such a log until then. Nothing reads them.
