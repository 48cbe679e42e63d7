# Opening a store that another program has copied

**The problem.** A writer took the files that it found for durable and for its own. After `mv` or `cp` they are only in the page cache (bug 985), and after `cp -al` another store has them too (bug 987).

## Knowing when to sync

Only the last option was built. The others were ruled out by reasoning, and have no numbers.

| Option | Verdict |
|---|---|
| Sync at every open | A run that changes nothing must sync nothing. After a crash it would also write every dirty log before the first reply |
| Remember the inode of `lock` | `rsync` and `cp` over an existing store keep that inode |
| Write a note at each close | It needs space, and a killed writer leaves none |
| Stamp each manifest as it is renamed into place | Chosen |

The stamp is a hash of the manifest's inode, its time of birth and the directory's inode, kept in the nanoseconds of its `mtime`. It needs no space and no sync, and is no part of the format. Any doubt reads as "a copy", which costs only a sync.
An open does not stamp the manifest that it finds, since ages are counted from that file's `ctime`.

Up to 1,024 files are synced one by one, so that a small store does not wait for other programs' writes. A larger one takes one `syncfs`.

A single log or table that is put back does not show in the stamp. No later commit rests on it: a log is synced whole before its copies go.

## Hard links

A refusal would also stop the original, since neither side can tell which it is. Copying a file at its first write would leave the writer's cached readers on the old inode. So the open copies each shared file that could ever be written. Tables and manifests never are, and stay shared.
