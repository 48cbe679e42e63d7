# 322. A passing read error had a diverged node overwritten

Status: fixed
Found by: the tester of the core

**How it showed.** A machine came back after a forced recovery, with the only copy of a commit. Its manifest gave EIO for a second, and it took the
leader's image.

**Cause.** Since the fix of 54, a store that could not be read counted as damaged at once. An unreadable `replica` file was written over likewise.

**Fix.** A replica tries to open each second, and takes a read error for damage only once every try has met one for 10 s.

**Test.** `unreadable::a_copy_is_given_up_only_when_it_stays_unreadable`: without the fix an error of 5 s cost an image. The reproduction holds.
`two_nodes_that_could_not_read_their_stores_for_a_while_need_no_operator` required the node to call itself damaged after 3 s. It now runs twice, for
3 s and for 13 s, and requires that only of the second.

**What failed.** Nothing was tried before this.

**Cost.** A node with a bad sector under its manifest takes part 10 s later. A diverged copy that stays unreadable for longer is still replaced, as a
damaged one is, and the manual now says so.
