# 1093. A dump of a directory just after a recreation drops letters (the rest of 1018)

Status: fixed
Found by: the fixer of 1018, by reasoning

**How it showed.** As soon as a recreated receiver served, its sender's directory was dumped, and then the receiver. Both exited 0, and neither had the letter.

**Cause.** `dump --dir` can ask nobody, and believed the sender's record of what had arrived.

**Fix.** Every store records a revival before the revived range serves. The record of arrivals now names the last one that its round knew of, and counts only while there is no later one.

**Not chosen.** Comparing the two records' versions: a round can ask its receiver before a revival, and save its record after it.

**Test.** `rounds::after_a_revival_a_directory_shows_no_letter_as_arrived_until_its_receiver_was_asked`, and `lose/directory-dump-after-a-recreation-drops-letters`.

**Cost.** After a revival, one commit for each outbox that keeps letters. Until then its sender's directory is dumped only with `--without-letters`.
