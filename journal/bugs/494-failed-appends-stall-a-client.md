# 494. Each failed `append` stalled a Rust client with several names

Status: fixed
Found by: the tester of the clients' and backups' fixes
Last fix tried by: the tester of the closing fixes, who ran it

**How it showed.** 10,000 appends under 50 names, of which 1% failed, took 14 s where they had taken 0.1 s. Nothing was lost. The fix of 489 caused it.

**Cause.** Each such failure now ends the stream, and the client paused before the next as it does for a node in trouble, up to 128 ms.

**Fix.** An answer with a conflict or an invalid commit resets that pause.

**Test.** `stuck/failed-appends-stall-a-client` took 13 s without the fix, and about 1 s with it in a debug build, three times of three. It times the client, so CI does not run it.

**What failed.** To reset the pause at any progress was weighed and not built: a refusal is progress too, and an overloaded node would lose its rest.

**Cost.** One look at the unsaved commits of each answer. The new stream that 489 costs stays: the tester of the last fixes measured about 9 ms for each failed `append`, on a loaded machine.
