# 1751. A scan at a leader of 0.5.0 shows half a commit

Status: fixed
Found by: the tester of the stated limits

**How it showed.** Under a leader of 0.5.0, every one of 100 scans of 4 MB joined pages of two roots.

**Cause.** That release had no pinned stream, and the client then went on without one.

**Fix.** The client has no such fallback now: a scan whose root moves is pinned, or fails. 0.6.0, the oldest release that this one works with, has the stream.

**Test.** `wrong/scan-at-an-old-leader-shows-half-a-commit`, now under a leader of 0.6.0.

**Cost.** A long scan at a node of 0.5.0 fails while it is written to.
