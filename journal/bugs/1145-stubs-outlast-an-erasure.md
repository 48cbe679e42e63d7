# 1145. Each letter of a lone partition leaves 40 bytes that no erasure frees

Status: fixed
Found by: the tester of the fixes of moves

**How it shows.** A group of a lone partition sends 4,000 letters, and both groups are erased and purged. 160 kB of stubs stay, against P57.

**Cause.** Only a pair's later letters dropped its old stubs, so those of a pair that fell silent stayed for good.

**First fix.** The receiver's leader now searches each copy once a day, and deletes all stubs that are a week old. It writes only if there are any.
`a_stub_goes_after_a_week_though_no_letter_follows` tests the search. No node was run for a week.

**Fix.** Every letter of a lone partition left a stub, since its sender could go back with no revival. It now [cannot](../control/notes.md), so a first attempt leaves none, as in any other partition.

**Test.** The receiver kept 160 kB, and now keeps 917 bytes. Script in CI: promise/stubs-outlast-an-erasure

**What stays, in any partition.** A letter that may be a retry leaves a stub for a week: one under a bare identity, or whose `since` is from before its leader's term. Without it, a retry after a restore would apply twice. The manual says so.

**Not chosen.** One bitmap of numbers for each client: without the digest, a caller that reuses a number after a restore would lose its letter.
