# 956. A group with large values cannot move

Status: fixed
Found by: the tester of moves

**How it showed.** Twelve lanes each began with a 6 MB value. Every move was cancelled as "the copy differs from its source".

**Cause.** The search for a stretch's end did not count each shard's first entry. The stretch then passed the limit of one read, whose cursors were ignored.

**Fix.** The search merges the shards, and so counts just the entries before the end. The sum follows every cursor, and a source tries again if its root changed meanwhile.
Counting every first entry was not tried: those beyond the end would use up the budget, and each step would cover one key.

**Test.** `a_digest_sums_every_key_of_its_stretch_whatever_the_sizes`.

**Cost.** Not measured.

**Elsewhere.** Surveys, the catalogue's listings and a group's rules ignored cursors too, past 32 MiB. They now read every page, until the pages come out the same twice.
`rules_and_records_are_read_beyond_the_end_of_one_read` shows that.
