# 273. A rightful leader gives up its trust, and two sound nodes elect nobody

Status: fixed
Found by: the tester of the final fixes

**How it showed.** All three restarted, one on a new disk. Later that leader was cut off, its successor died, and the cut healed. No leader came in 20
s, where 5e87bd0 took 0.2 s.

**Cause.** The fix of 248 has such a leader doubt its own disk whenever a peer has later commits, for as long as it leads.

**Fix.** A peer that has acknowledged the leader's own entries, in its present start, casts no doubt on that leader. Whatever it has since got from a
successor goes on from the same log. Any other peer with later commits still does.

**Test.** `blank_votes::a_rightful_winner_is_still_trusted_after_it_was_deposed_unawares`: without the fix no commit came in 60 s. The reproduction
held five times in a row, with commits after 0.9 s at most.

**What failed.** Ending the doubt once any peer has followed was not built. A replaced machine follows an old disk too, and that disk must still stop
when a member calls.

**Cost.** None. If the remaining peer has restarted meanwhile, the deposed leader still starts again, but then the partition needs all three anyway.
