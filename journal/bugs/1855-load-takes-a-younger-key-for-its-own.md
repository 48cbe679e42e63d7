# 1855. `load` takes a younger key for one that it has just written

Status: fixed
Found by: the test of bug 1812

**How it showed.** A load of a dump with ages, over equal keys that were younger, failed with "was given before".

**Cause.** The younger keys got a commit of their own, and left the first one empty. An empty commit has the `seq` of the store's last, and `load` took keys with that version for its own.

**Fix.** Only a commit that puts something counts.

**Test.** `a_dump_with_ages_is_loaded_over_the_same_keys_when_they_are_younger`.

**Cost.** None.
