# 959. A move never ends after many client names

Status: fixed
Found by: the tester of moves

**How it showed.** After 200,000 commits with a name each, the move of an idle group of one key made no progress.

**Cause.** Every round sent all traces of dropped names again, so none was light enough for the seal.

**Fix.** The table keeps its latest 131,072 traces in memory with their `seq`s, and a round has only the new ones. One that reaches further back, as after a restart, has all.

**Test.** `a_later_round_has_only_the_new_traces`. `stuck/move-never-ends-after-many-client-names` and its control hold.

**Cost.** Up to 2 MiB for each version of the table, in a pooled store that has dropped names.
