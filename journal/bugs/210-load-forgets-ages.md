# 210. One plain `load` forgot the ages of its oldest keys

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** Of 200,000 keys loaded into 4,096 shards, 116,514 counted as new. The first fix of bug 15 caused it, and no
release had it.

**Cause.** That fix began a new entry for a range after each load that did not name it. `load` names a shard only in the commits
that have a key there, so the entries passed their limit.

**Fix.** A range has one entry again, with a bit for each load that skipped it. The manifest stores those bits as one more range
that is empty, which 0.2.0 keeps and ignores.

**Test.** `retention::loads::tests::a_load_of_many_shards_and_ages_is_kept_exactly_also_by_way_of_an_earlier_release` needs over
150,000 entries in the first fix's form. The tester's script now loses no age.

**Cost.** About 30 bytes more in the manifest for each range of such a load.
