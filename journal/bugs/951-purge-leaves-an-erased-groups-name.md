# 951. A purge leaves an erased group's name

Status: fixed
Found by: the tester of stated limits

**How it showed.** A group that had once sent a letter was erased and purged. Its name stayed in the receiver's files.

**Cause.** A mark's key had both names, and no mark may ever be deleted.

**Fix.** A mark has a hash of the pair, and lies at the receiver's position under no name. `compact --group` converts the marks of 0.4.0 that name the group. See [the design](../groups/kept-letters.md).

**Test.** `a_purge_leaves_the_name_of_no_erased_sender_or_receiver`, `an_old_letter_applies_once_before_and_after_its_mark_loses_the_names`.

**Cost.** Letters have a new format, which a leader of 0.4.0 leaves waiting.

**What is left.** A guessed name can be tested against the hash. The group's rules and others' `undelivered/` texts are live data, and have the name until they are deleted.
