# 245. An upgrade from 0.1.0 under load ends the commits in flight as *unknown*

Status: open
Found by: the tester of the store's later fixes

**How it showed.** 773 to 2,267 commits that 0.1.0 had saved and not answered ended as `unknown`. Nothing was lost or applied
twice.

**Cause.** The fix of bug 13: with no digest, a retry cannot be told from another commit.

**Fix.** None in the code. operations.md now says to pause the writers first.

**Test.** `cli::upgrade` requires the *unknown*, with the saved `seq` in its message. `promise/upgrade-leaves-commits-unknown` shows it on real nodes.

**What failed.** A `since` below the receipt's `seq` was weighed as proof of a retry. A caller may send its own names with any old
`since`, and the table does not say who made a name, so that would bring bug 13 back for them.

**Cost.** None.

Known issue: the retry of a commit that 0.1.0 saved is answered *unknown*, with a message that names its `seq`. Pause the writers while a partition upgrades from 0.1.0.

Expected to fail: crates/backup/tests/format/main.rs::the_retry_of_a_commit_that_format_1_saved_gets_its_receipt
