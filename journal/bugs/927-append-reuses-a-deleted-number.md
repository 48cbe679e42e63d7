# 927. `append` uses a deleted key's number again

Status: fixed
Found by: the tester of stated limits

**How it showed.** After an import of 500 messages into a young store, one was appended and deleted. The next got the same key, `m/…501`.

**Cause.** Above the store's `seq`, only live keys counted.

**Fix.** A shard remembers the highest number that was put above the `seq` under each prefix, by the prefix's hash, and an append goes after it. It follows from the log, and a flush moves it to the shard's list of tables, which makes format 4.
A shard keeps 128 prefixes apart. Those that are crowded out share a floor, which holds for every prefix that still has a key ahead. A move takes its target's `seq` past all such numbers below 10^12.

| Option | Why not |
|---|---|
| Let the `seq` jump past a number when it is put, or deleted | It needs no format, but auditors rely on `seq`s without gaps, and keys that end in times would each need a batch |
| One floor for each shard | A letter's id must be its commit's `seq`, and one key of twenty nines would stop every tenant's appends there |
| Keep the deleted key as a tombstone | An erased name must go, and a range delete drops tables unread |
| Remember every prefix | Keys that end in times stay ahead for ever, so it has no bound |

**Test.** `appends::no_number_is_used_again_however_its_key_went`, `appends::nor_in_a_shard_with_very_many_prefixes_ahead_where_the_others_keep_their_seq`,
`copying::an_append_uses_no_deleted_number_after_a_move`, and `wrong/append-reuses-a-deleted-number`. The three models of the store now count deleted keys.

**What failed.** The first build lost the numbers where two logs are joined. The storms and the differential test found that.

**Cost.** Format 4. Up to 3 KiB of memory for each shard with such keys, twice. In a shard with over 128 such prefixes, their appends may skip numbers.

**What is left** is bug 1095. And a dump has no deleted keys.
