# 87. A purge left deleted keys in the manifest's pages

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After a purge that exited with 0, a deleted key was in a `.pages` file.

**Cause.** An outdated page stayed in its file for as long as another page there was current, and it had the key as a table's
bound. The list of loads kept the ends of its ranges for ever, and a purge of one shard left them in shard 0's log.

**Fix.** A purge's last checkpoint writes every page anew. Before it, shard 0 is compacted if it lists loads of the purged shards,
and each such range is narrowed to the keys that it still has.

**Test.** `erasure::an_outdated_page_does_not_keep_the_last_key_of_a_table` and
`erasure::the_list_of_loads_does_not_keep_the_end_of_a_range_and_the_rest_keep_their_age` found the key on the old code. Both
reproductions hold.

**Cost.** A purge writes all pages once, and makes two scans for each loaded range. Not measured.
