# 27. `load` exited 0 though the keys had not moved

Status: fixed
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

**The rest.** A whole dump without `--ages` at first had no mark, so `load` took one that was cut. Its entries must stay the same
bytes, since people compare copies by their checksums. So its first line now has `ends_at`, a hash of the last key, and `load`
fails if that key does not come. `a_whole_dump_without_ages_that_was_cut_does_not_load` fails without this, and
`lose/load-takes-a-cut-whole-dump` exits 0.

**Cost.** Two new flags for loads that are meant. A whole dump begins with one reverse seek, not measured, and `DumpChunk` has a
new field. A dump that 0.2.0 printed or served has no mark. A whole dump without `--ages` still names no store, so that two copies
give the same one.

Both were run. A cut dump of 0.2.0 loads with exit 0, as does a cut one without ages that a node of 0.2.0 served. A whole dump without ages loads onto its own store with `loaded: 0`.
Neither has anything to go by: the first is byte for byte a whole dump of fewer keys but for its root, which covers commits and not contents. The second looks like a rerun onto a store that was
filled by the same commits, as when one load's result is moved on, so a refusal by the root would fail plain reruns. The manual now says which dumps have which marks.
