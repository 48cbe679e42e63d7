# 1873. A pool's dump with `--sealed` takes an old copy that lacks a letter

Status: fixed
Found by: the tester of the callers' fixes

**How it showed.** The manual's `dump --groups --sealed --within 10m` took an old copy of a lone directory, and a letter was in neither dump.

**Cause.** The first fix of [1750](1750-dumps-of-a-copy-and-of-its-sender-both-lack-a-letter.md) let `--sealed` waive its check, for the sake of restored stores.

**Fix.** `--sealed` waives nothing. A restored store is known by its records.

**Test.** `a_lone_directory_with_no_node_cannot_show_that_it_has_its_letters`.

**Cost.** None.
