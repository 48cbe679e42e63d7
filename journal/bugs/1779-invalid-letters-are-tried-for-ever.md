# 1779. The letters of invalid commits were tried for ever

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** 40,000 invalid commits had receivers' names of 5 kB. The idle node then took a core and 256 MiB, and other letters took 4 s.

**Cause.** Outboxes and rules were noted before their commit was checked. No key can have such a name, so each round failed, and was tried again.

**Fix.** Only valid names are noted. An invalid commit with valid names costs one round that finds nothing.

**Test.** `posted.rs`'s `a_name_that_no_key_can_have_is_not_noted`. The script holds, with 0.01 cores and 44 MiB.

**Cost.** None.
