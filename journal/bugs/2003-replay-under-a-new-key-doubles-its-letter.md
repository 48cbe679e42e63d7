# 2003. The manual's replay for a held group delivered its letter twice

Status: fixed
Found by: the tester of the fixes of loads and letters

**How it showed.** A held group was restored with no `erase`. The repeat of its payment was *unknown*, so the service took a new key, as the manual said. The debit was 5, and the credit 10.

**Cause.** A stub goes by its key, and that recipe left no way to use the old one.

**Fix.** After a whole `load --overwrite` into a group that was not empty, `load` reads the group. If that has just the keys which it put, the load counts as one into the empty group, as of that read. So the keys end, and the replay keeps its own. The recipe now ends with such a load.
To find stubs by a letter's contents was weighed. Equal letters are common, as with counters, so that would set new ones aside.

**What stays.** Where a repeat is *unknown* after another load, a commit under a new key is a new one, with its letters. The error and the manual now say to leave out those that had arrived.

**Test.** `keyed::a_group_that_is_seen_to_have_just_its_dump_ends_the_keys_of_the_commits_until_then`. Script in CI: wrong/replay-under-a-new-key-doubles-its-letter

**Cost.** Such a load reads its group once more, up to the first key that it has not put.
