# 1095. In a pool, `append` uses a count again that its shard has forgotten

Status: fixed
Found by: the fixer of 927, by reasoning

**How it showed.** A prefix lost its imported and appended keys, and 200 other prefixes of the shard had imports. Its appends went back to the `seq`, and used a deleted key's number again.

**Cause.** A shard remembers the highest numbers of only 128 prefixes.

**Fix.** In a pool, a commit that appends takes a `seq` above every count that its shard has forgotten. So the append still gets its commit's `seq`, as letters need. That holds for counts below 10^9: a lost leap must stay far below that of a revival.

**Test.** `copying::nor_a_count_that_its_shard_has_forgotten`, and `wrong/append-reuses-a-number-that-its-shard-forgot`.

**Cost.** After a large import a pool's `seq`s leap, as they do after a move. One more number in a shard's list of tables.

**What is left** is bug 1168: plain stores, larger numbers, and keys that 0.4.0 flushed.
