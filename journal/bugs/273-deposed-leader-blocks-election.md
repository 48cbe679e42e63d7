# 273. A rightful leader gives up its trust, and two sound nodes elect nobody

Status: open
Found by: the tester of the final fixes

**How it showed.** All three restarted, one on a new disk. Later that leader was cut off, its successor died, and the cut healed. No leader came in 20
s, where 5e87bd0 took 0.2 s.

**Cause.** The fix of 248 has such a leader doubt its own disk whenever a peer has later commits, for as long as it leads.

**What failed.** No fix was tried. That of 248 stays, since it prevents a loss. Left to try: end the doubt once a peer has followed it in its term.

Known issue: a leader that was elected beside an empty disk counts as untrusted once it is deposed while cut off. If its successor dies within 5 s, the other two wait for it. Nothing is lost. Start the dead node.

Expected to fail: stuck/deposed-leader-blocks-election (race)
