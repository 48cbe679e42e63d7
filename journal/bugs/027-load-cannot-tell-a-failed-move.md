# 27. `load` exited 0 though the keys had not moved

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** A dump that was cut at a line's end, or was loaded onto its own partition, passed. The manual then has the
source deleted.

**Cause.** A dump marked no end, and named no store.

**Fix.** A dump with ages names its store and shard count in its first line, and marks its last. `load` refuses one with no such
line, one of its own store, and one with another shard count. Any dump that fails half way prints an error line, which `load`
refuses too.

The tester of the operator's tools then saw `scan | load` exit 0 with nothing loaded. A first line now has only a dump's fields.

**Test.** `a_load_fails_if_the_keys_would_not_all_have_moved` and `a_dump_that_fails_says_so_to_its_reader`, which fail with the
binary of 5e87bd0. `lose/load-cannot-tell-a-failed-move` exits 0.

**What failed.** A closing line with a count was the first plan. Every program that takes all lines after the first for entries
would have broken, so the mark is a field.

**Cost.** Two new flags for loads that are meant. A whole dump without `--ages` stays byte for byte what it was, so `load` cannot
tell if its file was truncated at a line, or its process killed.

Known issue: `load` cannot tell that a whole dump was cut at a line's end, unless it was made with `--ages`, `--shard` or `--prefix`. Give one of those when you move keys.

Expected to fail: lose/load-takes-a-cut-whole-dump
