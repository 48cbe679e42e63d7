# 1246. The manual's dump of a restored pooled store fails for any group that has lately sent a letter

Status: fixed
Found by: the tester of the operator's tools

**Promise.** P259, restore.md: "read it with `dump --dir DIR --group G --sealed`". The changelog lets a dump fail "while their letters wait".

**Trigger.** Plain use. The group sent a letter in the 5 to 15 minutes before the backup. Here the receiver is in the same store, and the same backup has the letter applied.

**Seen.** On fd5f8b51, 2 of 2, and four more times across partitions. Exit 1: "there are letters on their way … let them arrive", which is false here, and which no restored store can do. 0.4.0 dumps it, and the control holds. Minor: the message also offers `--without-letters`.

**Cause.** `Observed::has_delivered` is false for every stale part, so kept letters count as waiting. It never looks at a receiver's mark in the same snapshot.

**Fix.** A restored store counts a letter as arrived if its receiver's mark in the same snapshot has it.
For a receiver in another store it still refuses, as it must: that one's backup may be older, and the dumps would then have a debit with no credit. The refusal now says so. `dump --from` reads both backups, and needs no flag.

**Test.** The script.

**Cost.** None seen.

Script in CI: promise/restored-store-refuses-the-manuals-dump
