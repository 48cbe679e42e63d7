# 462. A hung disk's unwritten vote was given to candidates of 0.2.0

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of replication's fixes, who only read it

**How it showed.** In the simulation, with the trailers cut from two nodes' messages, the third gave them a vote that its disk did not have. No loss was
seen. The fix for 319 caused it.

**Cause.** Only a trailer marks such a vote, and 0.2.0 reads none. It counts the vote as any untrusted one, the rule under which the model of 319 found one
term led twice.

**Fix.** A node gives such a vote only to a peer whose hello had a trailer. To any other it waits for its disk, as 0.2.0 does.

**Test.** `hung_votes::it_is_not_given_to_candidates_that_cannot_tell_it_from_a_written_one`: without the fix one was elected. It was not run with the real
program of 0.2.0.

**What failed.** Nothing was tried before this.

**Cost.** During an upgrade, a hung disk can hold up the election of a node of 0.2.0, as under that release.
