# 118. A second `load` kept a renewed key's old age

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A key that had been written again with the same value expired early at the destination.

**Cause.** Any equal key was skipped.

**Fix.** `load` asks for the ages of the equal keys, and puts one again if the dump has it younger. It never makes one older. The
dump notes its machine's boot and uptime, so that time which has surely passed since counts too.

**Test.** `a_second_load_makes_an_equal_key_younger_and_never_older`, which fails with the binary of 5e87bd0.
`lose/load-keeps-the-old-age` exits 0.

**What failed.** Without the dump's time, every rerun put its keys again, since they had aged meanwhile.
`the_same_dump_loaded_again_later_changes_nothing` guards that.

**Cost.** A rerun makes a small dump for each 256 keys that are there: see 235. On another machine than the dump's it may put them
again.
