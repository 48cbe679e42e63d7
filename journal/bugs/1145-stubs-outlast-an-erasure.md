# 1145. Each letter of a lone partition leaves 40 bytes that no erasure frees

Status: open
Found by: the tester of the fixes of moves

**How it shows.** A group of a lone partition sends 4,000 letters, and both groups are erased and purged. 160 kB of stubs stay, against P57.

**Cause.** Only a pair's later letters dropped its old stubs, so those of a pair that fell silent stayed for good.

**Partly fixed.** The receiver's leader now searches each copy once a day, and deletes all stubs that are a week old. It writes only if there are any.
`a_stub_goes_after_a_week_though_no_letter_follows` tests the search. No node was run for a week.

**What is left.** The script waits no week, and no erasure may take stubs sooner. The sender can start on an older disk after it, and its caller's retry then posts the letter again.
Without a stub the receiver has the same bytes as if the first attempt had never run. So the letter would apply twice, and bring erased values back. To refuse or delay the erasure frees nothing.

**Not chosen.** One bitmap of numbers for each client: without the digest, a caller that reuses a number after a restore would lose its letter.

Expected to fail: promise/stubs-outlast-an-erasure
