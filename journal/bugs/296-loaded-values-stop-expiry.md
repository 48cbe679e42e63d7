# 296. Large loaded values could stop their rule for good

Status: fixed
Found by: the tester of the core, from reading

**How it showed.** In the simulator, 129 loaded values of 8 MiB that were due never expired. A real node would have to read them all within one slice of 80 ms, from memory.
It was not tried there.

**Cause.** Retention deletes a loaded key on the condition that its version is the same, and a commit's conditions may read only 1 GiB. The commit was invalid, and
each new pass made it again.

**Fix.** A slice also ends once its keys' values come to 64 MiB.

**Test.** `rules::loaded_keys_expire_though_their_values_are_more_than_a_commit_may_read` ran out of time without the fix.

**Cost.** Such keys go at 64 MiB a tick at most.
