# 1713. Three snapshots with the last release served old data

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A partition's machines went back to snapshots from before the upgrade to 0.6.0. They gave an old value and confirmed a commit, and `--check` passed.

**Cause.** Release 0.5.0 read no note. Release 0.6.0 does, but the next upgrade would have repeated the bug: once the level has risen, the catalogue refused every call of an earlier release, the reading of a note among them.

**Fix.** A call that only reads a note is answered at any level that this release works beside. The old nodes then stop by their own rule. Running nodes of 0.5.0 are no longer supported.

**Test.** `a_follower_of_the_catalogue_passes_on_what_only_its_leader_can_answer` reads a note as the last release. The script now takes 0.6.0 as that, with no other change.

**Cost.** None.
