# 1031. Refused commits letter has arrived

Status: open
Found by: the tester of the fixes of backups

**Promise:** P117, P19. restore.md: if only the sender goes back, "a retry of that commit under your own identity sends it no second time". guarantees.md: *refused* means not applied, "send it as a new commit".

**Trigger:** bug 936's case, with the identity that clients.md now says to make, `group.identity(name, n)`. A commit's letter arrives, its sender's partition is recreated from an earlier backup, and the caller retries.

**Seen (b1b9a5fe):** the retry is `Refused: superseded … send it as a new commit`, though its letter has applied. The caller does so, and the receiver's counter is 2. Control (a bare identity): 1.

**Cause:** the fixes of 901 and 936 exclude each other. The stub only stops a letter if the retry *runs* under the same name and number. With `born` it never runs after a recreation, and a commit with conditions must now have `born`. `GroupReader::identity` also gives no `home`, so 925's rule (another epoch's refusal becomes *unknown*) is not applied, though clients.md says that the identity has one.

**Proposal:** answer *unknown*, not *refused*, if a looked-up commit has letters and its range was revived since `born` (put the range's `revived` in `home`).

Expected to fail: wrong/refused-commits-letter-has-arrived
