# 148. Each `append` could walk its whole conversation while all other commits waited

Status: fixed
Found by: the tester of the store

**How it showed.** Twenty appends beside 300,000 imported keys held another client's put for 15 s.

**Cause.** The search for a prefix's highest number had no bound in the order stage, and nothing remembered its result.

**Fix.** A read that must be quick gives up after 16 keys of other forms, or 2,048 deleted keys in a row. The commit is then
parked, and one search on another thread finds a ceiling for the prefix. Puts that are ordered meanwhile or later raise it, and a
rollback or an election drops it.

**Test.** `appends::an_append_that_must_walk_many_keys_lets_others_pass_and_misses_no_key_that_they_put`: on the old code the put
did not pass. `stuck/appends-stall-all-commits` holds: the appends took 0.9 s in all, and the put did not wait.

**Cost.** A scan that meets so many deleted keys starts again on a thread that may wait. Not measured.
