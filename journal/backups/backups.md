# Backups: packs, history, and pruning without locks

Figures here are from a 32-core VM with ext4 that other work kept busy (load 60 to 200). They are good for ratios
only. [Later ones](../figures/figures-0.1.0.md#backups) are from an idle machine.

## Packs

Under load all 4,096 shards change between any two backups. One object for each file is the simple design, and makes
pruning exact. Both were run, three times each, on a store of 500,000 standard commits (229 MB). The first is the
second with `ALONE_BYTES` set to 0 in `pack.rs`.

| Design | Objects | Backup, folder | Backup, SeaweedFS | Restore, folder | Restore, SeaweedFS |
|---|---|---|---|---|---|
| An object for each file | 5,219 | 7.6–7.8 s | 6.8–8.0 s | 2.9–3.6 s | 7.0–7.7 s |
| Small chunks share packs | 31 | 0.6–1.0 s | 1.3–1.4 s | 2.9–6.3 s | 4.3–6.2 s |

Packs won, and a real S3 charges by the request as well. The price is slack: a pack stays while any chunk in it is
needed. Chunks of 2 MiB or more get their own pack, and tables, logs and history never share one, which bounds it.

Restore did not gain. It is bound by one sync and one rename for each file: 16.7 s with one job, 5.0–5.1 s with 8,
and 5.2–5.7 s with 32.

A whole description is about 1 MB at 4,096 shards, which would have been most of a small backup. It is stored in the
catalog's own pages, so a backup after one put writes 23 kB.

## Restoring between backups

The first idea was to keep each shard's log entries and cut them at the wanted `seq`. It copies no byte twice. But an
hour of a hot shard is gigabytes of log that the restored store must load whole, and receipts and times would be lost.

So a backup keeps the batches that a leader sends to followers, and a restore opens the store as a follower and feeds
them in. Roots are checked, tables are flushed on the way, and retries stay exact, all by code that is tested anyway.
New data is copied twice; `--skip-history` opts out.

The first replay of 1.5 million commits took 77 s, slower than the traffic it repeats. It had taken the store's
default of the day, and synced every dirty shard of every batch. With every part carried, and the next run fetched
meanwhile, it took 5.5 s.

Listing history that cannot be replayed would be a lie found at the worst time. A store that was rolled back and went
on can pass the last backup's `seq` on another course, so the first batch is checked against that backup's shard roots.

## Pruning beside a backup

The usual answer is lease objects. They need a clock, a dead backup blocks pruning until its lease runs out, and a
process that is paused past its lease breaks them. That design was sketched and dropped.

Backups are numbered instead. Backup `n + 1` uses only the packs of `n` and packs named for `n + 1`, and its record is
written only if that number is free. A prune keeps the newest backup and all packs named for later ones. If a slow
backup's base is pruned, then a newer one has taken its number, and it cannot publish.

That fails if the prune also frees the number. So a pruned record is overwritten with a stub, and removed only 100
backups later. The stub fixed a second problem: `object_store` syncs nothing by default, and even with `with_fsync` it
does not sync deletes. After a power loss, a removed record could have come back without its packs. It also leaves a
`NAME#1` file when a put is killed, and hides it from listings; `prune` removes those itself.

## Tests

Each command is cut off at each of its requests, and a prune, a backup, or two backups and a prune, are run before each
request of another. Every object is flipped, cut and removed. Once, with real processes under 10,000 commits a second,
62 backups and 38 restores were killed at random moments, and prunes likewise. Every check passed, and every restore
that was then run again verified at the node's root.

What cannot be noticed: a place that has lost its oldest record looks pruned, and one that has lost its newest looks
interrupted. A restore warns in the second case.

## What a second reading found

Each now has a test, but for the limit of three minutes.

- A record's time is when its backup ended, and `--at` took that for the time of its root. For any time during a backup of
  three hours it restored the root from the start, with no warning. The image now decides.
- `object_store` leaves out of a folder's listing any file that it fails to look at, so a restore could take an older backup
  for the newest. Folders are listed without it.
- A backup whose packs vanished while it ran still wrote its record. It lists them once more first.
- A bad sector in the newest record was not damage but a failure, so it ended a check and every later backup, `--full` included.
- `object_store`'s ten retries take about three seconds, and none is made after three minutes, though a request may take ten.
  Long retries alone would hang on a mistyped endpoint, so the first request has the short ones. SeaweedFS was killed in
  mid-backup and started again, and the backup ended whole.
- `--full` began afresh after an interruption, and so might never end within a pin's cap. It now reuses the packs that check.

## One line of history in a place

A restore takes the newest backup, so a test copy that was backed up to its original's place decided what a restore gave.
Roots cannot tell the two apart, since the copy continues from the last backup just as well. A token in the directory would
be copied with it. So a record names its owner: the partition for a cluster's node, and otherwise the directory's inode and
time of birth, which a rename keeps and a copy does not. A copy of a whole volume keeps those too, and is noticed only once
the two histories differ. The price is one `--take-over` after a lone store is restored.

## Outlasting a pin

A backup that lost its pin failed. The next one wrote only what was lacking, but read every table to learn that, so at the
same pace it lost its pin at the same place, for ever. A larger cap only moves the limit, and lets a reader fill the disk.

A table is named by its hash, so one that is in the place need not be read. A table of one chunk is found by that hash.
For a larger one, the pack with its last chunk lists the others. A backup also goes on by itself at a later root, keeps the
history that it has copied, and takes large tables first, since they live longest.

The trial is a store of about 200 MiB under 480 commits a second, read at 3 MiB/s, so that one whole read takes about 70 s.
Each line is one run on a busy machine.

| Build | `--pin-cap` | Result |
|---|---|---|
| 0.1.0 | 10 MiB | No backup from 23 runs in 240 s |
| Now | 10 MiB | One run, of 75 s |
| Now | 3 MiB | One run, of 84 s |

Not done: history that was only partly copied when the pin ended is read again, and so is a partly read table.

## The answers of a place

Each fix had sorted one more error where it showed, and in the end a 403 meant damage (`bugs/575`). Now `fault.rs` sorts them all, and what it does not know is a refusal.

| For a parent whose packs are refused | Outcome |
|---|---|
| Call it damage | The history since that parent was dropped for good |
| Fail until it can be read | An archived pack ends all backups (`bugs/352`), and the node's history expires meanwhile. Not built again |
| Copy the data anew, and keep the history since that parent | Chosen. Those roots restore as soon as the parent can be read |

The history is kept for a damaged parent too, so a wrong sorting costs space and never a root. `EIO` needs that: it is a bad sector on a disk, and a timeout on a soft NFS mount.

The plain cure for silence, object_store's `read_timeout`, also runs while a body is sent (reqwest's issue 2784). At 30 s it would fail every pack of 16 MiB
under 0.5 MiB/s, for ever. So uploads have a limit of their own: 30 s and a second for each MiB, with that second eight times longer after each try that ran out.
A pack of 4 MiB to a mock that reads 80 kB/s was sent twice, and the backup ended after 88 s.

## Forks

Each fix of `bugs/043` added one more name of the disk, and a clone could share that too. No name can say which copy is real, but the second copy's backup proves that there are two.

| Once it has | Outcome |
|---|---|
| Refuse it, as before | The real store has no backups, and a restore gives the clone |
| Also refuse restores while a note names the newest backup | The prototype. By reading, the clone's next backup ends the dispute |
| Give both copies' records numbers in one run | Not built. Prunes need no lock only because backup `n + 1` builds on `n` |
| Give the second copy a place inside the place | Chosen. Every command already works on it. It costs a second full copy |

A lone node's schedule hid the fork: while a clone renewed the lease, the original never made a backup, and took the clone's for its own. So a node with no peers now takes the lease
back at once, and backs up. A copy of three cannot do that, since the holder may be its peer, and it cannot call a lower `seq` a fork, since it may be catching up.

At first a restore listed `leases` twice, which failed a test that counts requests. It now lists them once.

## Volumes that are not mounted

A backup starts no place beneath a volume that is not mounted, if that is in `/etc/fstab` or this user has backed up to it before. It notes such volumes in
`~/.local/state/shardroot/volumes`. To use the disk beneath after all, make the place's folder first, inside the mount point. A mount point that holds other folders counts as a plain
folder for a place that exists already, and for any place if it is not in `/etc/fstab`. Where the table names a mount point by way of another mounted volume, a first backup asks `realpath -m` where that leads.
If that program is missing, or has no answer in 5 s, no place is started in a folder that holds no other.
