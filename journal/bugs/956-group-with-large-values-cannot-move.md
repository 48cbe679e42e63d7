# 956. A group with large values cannot move

Status: fixed
Found by: the tester of moves

**How it showed.** Twelve lanes each began with a 6 MB value. Every move was cancelled as "the copy differs from its source".

**Cause.** The search for a stretch's end did not count each shard's first entry. The stretch then passed the limit of one read, whose cursors were ignored.

**Fix.** The search merges the shards, and so counts just the entries before the end. The sum follows every cursor, and a source tries again if its root changed meanwhile.
Counting every first entry was not tried: those beyond the end would use up the budget, and each step would cover one key.

**Test.** `a_digest_sums_every_key_of_its_stretch_whatever_the_sizes`.

**Cost.** Not measured.

**A wrong guess.** Surveys, the catalogue's listings and a group's rules ignored cursors too, and seemed to end at 32 MiB. A reader of pages was built for them, and its test then passed without it:
only several scans in one read are cut short. So it was removed. They now fail on a cursor, and `rules_and_records_are_read_whole_beyond_32_mebibytes` holds the store to that.
