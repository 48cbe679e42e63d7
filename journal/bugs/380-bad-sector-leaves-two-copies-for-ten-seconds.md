# 380. A bad sector keeps its copy closed for 10 s before the repair

Status: fixed
Found by: the tester of the last fixes

**How it showed.** One table stayed unreadable. Another machine died 3 s after that node had closed its store, and there was no leader until it came back.

**Cause.** The fix of 360 waits 10 s for a read error to pass, after the node has closed its store and given up its trust. A repair always had such a window, but only as long as its fetch.

**Fix.** The wait has moved into the open store (`shared/damage/rereads.rs`). It reads the file again each second, and the replica says that it is damaged only
after 10 s. Until then it votes and takes entries. A leader still hands over at the first error, and reads that meet it go to another copy.
A read error that passes later also ends the damage, so a copy that the partition could not spare no longer stays damaged. The wait in `life` is gone.

**Test.** In the cluster's simulator, `unreadable::a_copy_that_waits_for_a_read_error_to_pass_still_counts` and
`a_copy_that_cannot_be_spared_is_sound_again_once_its_read_error_has_passed` fail without the fix. `a_leader_hands_over_as_soon_as_a_read_fails` guards what was so before.
`stuck/bad-sector-leaves-two-copies-for-ten-seconds` held five times in a row, and the reproductions of 54, 293, 360 and 372 hold.

**What failed.** The tests' unreadable log was flushed away within 2 s, now that the store stays open. They now wait for the last flush first.

**Cost.** An error counts as a relapse only in the same file. The repair's own window, in which the copy does not vote, is as long as its fetch.
