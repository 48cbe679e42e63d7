# 380. A bad sector keeps its copy closed for 10 s before the repair

Status: open
Found by: the tester of the last fixes

**How it showed.** One table stayed unreadable. Another machine died 3 s after that node had closed its store, and there was no leader until it came back.

**Cause.** The fix of 360 waits 10 s for a read error to pass, after the node has closed its store and given up its trust. A repair always had such a window, but only as long as its fetch.

**What failed.** No fix was tried. That of 360 stays, since without it one brief read error on each node in turn ends all history. Left to try: wait while the node still runs and votes.

Known issue: a node that cannot read a file stays closed for 10 s before its repair begins. If another machine is lost meanwhile, the partition waits for it, or for `force-recover`. Restart no other node during a repair.

Expected to fail: stuck/bad-sector-leaves-two-copies-for-ten-seconds (race)
