# 1126. A timed-out commit that was called a conflict runs after a restart (the rest of 1115)

Status: open
Found by: the fixer of 1115

**How it shows.** A commit under a bare identity times out. The identity in `Unknown` is told of a conflict. After a restart with no record in between, the bare identity is replayed, and saved.

**Cause.** After a timeout that identity has the attempt's fence as its `born`, since it must still be able to run. The store takes that for proof.

**Fix to try.** Carry "first sent with no `born`" beside the fence, as in `home`.

Known issue: after a timeout, a verdict under the identity in `Unknown` does not stop your first, bare identity from running after a restart. Record that identity in its place.

Expected to fail: lose/timed-out-conflict-runs-after-a-restart
