# 292. A follower whose disk hung and was damaged was never demoted

Status: fixed
Found by: the tester of the core

**How it showed.** Its syncs hung, and a table was found damaged. It stayed a voter, and one restart of the leader stopped commits.

**Cause.** It was sent for an image, and could not write what it must before it closes. So it went on answering as a trusted node, and no entries were
sent by which to judge it.

**Fix.** An answer keeps a voter from demotion only while that voter can take entries.

**Test.** `progress::a_follower_whose_disk_hangs_is_demoted_though_it_was_sent_for_a_repair`: without the fix no demotion came. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None.
