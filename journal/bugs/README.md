# The bugs, by area

[index.py](index.py) writes this page. It sorts by the words of each entry,
so a bug that touches two areas stands under only one.
[Known issues](../../docs/known-issues.md) lists those that are still open.

## Backups and restores (205)

- [17](017-schedule-stops-after-crash.md) Scheduled backups stopped in silence after a crash
- [18](018-time-zone-ignored.md) A time's offset was dropped if it had a fraction
- [19](019-old-node-keeps-backup-lease.md) An old node kept the lease of a restored cluster
- [20](020-cluster-restore-omits-partition.md) `cluster restore` left out a new partition
- [21](021-schedule-builds-on-damage.md) Scheduled backups built on a damaged pack for good
- [22](022-rolled-back-store-joins-backups.md) A rolled-back store joined its backups' line
- [24](024-purged-value-stays-in-backups.md) The erasure recipe left the value in the backups
- [43](043-volume-copy-takes-over-backups.md) A block-level copy passed as its backups' owner
- [52](052-full-place-cannot-be-pruned.md) A full backup volume could not be pruned
- [62](062-bad-lease-blocks-cluster-restore.md) One damaged lease blocked `cluster restore`
- [75](075-commands-that-hang.md) Commands that hung or always failed
- [82](082-backup-gaps-not-counted.md) Backups had gaps that nothing counted
- [83](083-restores-refused.md) Restores that should work were refused
- [91](091-backup-settings-misread.md) Settings of backups were misread
- [104](104-retry-applies-twice-after-a-restore.md) After a restore, a retry could be refused though saved, and then apply twice
- [109](109-rust-fork-accepts-a-restore.md) Rust's `fork` took a restored store for the old one
- [122](122-restore-starts-partition-empty.md) `cluster restore` could start a backed-up partition empty
- [123](123-restore-restores-nothing.md) `cluster restore` exited 0 and restored nothing
- [124](124-restore-falls-back-in-silence.md) With the newest record missing, a restore fell back in silence
- [125](125-restore-at-early-after-prune.md) After a prune, `restore --at` could be days early
- [126](126-clock-step-makes-restore-early.md) A clock step of 1 s made `restore --at` early by a whole idle spell
- [127](127-no-root-before-first-backup.md) No root between a restore and its first backup could be restored
- [138](138-restore-at-root-saved-later.md) `restore --at` gave a commit that was saved after that time
- [157](157-full-backup-never-ends.md) A `--full` backup could never end beside a schedule
- [158](158-check-never-ends.md) `backup check` started over whenever a prune overtook it
- [172](172-restore-ignores-memory.md) A restore's replay ignored `--memory`
- [173](173-s3-reset-not-retried.md) One reset on a record's PUT failed a backup
- [178](178-backups-under-unmounted-volume.md) Backups went under a volume that was not mounted
- [179](179-second-recreate-restores-nothing.md) A second `--recreate` beside an old node did nothing, with exit 0
- [180](180-prune-drops-recent-line.md) A wrong clock pruned a recent line after a restore
- [192](192-schedule-needs-delete-rights.md) A schedule stopped with keys that may not delete
- [193](193-prune-takes-memory.md) A scheduled prune took the node's memory
- [211](211-read-back-delays-backups.md) Reading packs back made scheduled backups late
- [214](214-rolled-back-partition-joins-backups.md) A rolled-back partition joined its backups' line
- [216](216-stray-file-blocks-restore.md) An oddly named file stopped `cluster restore`
- [217](217-restore-keeps-old-drill.md) `cluster restore` left a finished drill in place, with exit 0
- [247](247-restore-at-includes-a-later-commit.md) `restore --at` included a later commit that was made while the clock was a little behind
- [250](250-first-backup-keeps-purged-value.md) An interrupted first backup kept a purged value for good
- [254](254-failed-full-backup-keeps-room.md) A `--full` backup that failed kept its room for good
- [255](255-prune-without-delete-rights.md) A prune with keys that may not delete destroyed backups
- [260](260-stray-object-blocks-restore.md) In a bucket, a stray object stopped `cluster restore`
- [266](266-restore-cannot-outlive-its-founder.md) `cluster restore` cannot finish if the restoring node loses its disk
- [269](269-rerun-restores-an-empty-partition.md) A rerun of `cluster restore` started a backed-up partition empty
- [271](271-failed-full-destroys-a-kept-backup.md) A `--full` backup that ran out of room deleted a kept backup's packs
- [276](276-init-rerun-starts-a-restored-partition-empty.md) A rerun of `cluster init` started a restored partition empty
- [277](277-restore-rerun-ignores-its-time.md) A rerun of `cluster restore` ignored `--at` for the partitions that it had created
- [287](287-failed-full-removes-a-finishing-one.md) A `--full` backup that ran out of room removed the packs of another
- [299](299-restore-omits-an-unnamed-partition.md) `cluster restore` left out a partition whose leases were all damaged
- [301](301-refused-pack-stops-the-audit.md) One unreadable pack stopped the reading back of all others
- [302](302-take-over-forgets-idle-time.md) `backup --take-over` forgot for how long the earlier owner had been idle
- [303](303-failed-prune-is-not-counted.md) A scheduled prune that failed was not counted
- [304](304-hour-and-offset-pass-for-a-time.md) `--at "2027-01-04 13-05"` was read as 18:00
- [312](312-init-ends-an-unfinished-restore.md) `cluster init` took a node with an unfinished restore for blank
- [339](339-grown-clone-takes-over-backups.md) A block-level clone took the place over once it seeded a partition
- [340](340-unit-hides-an-unmounted-volume.md) Under the systemd unit, backups went beneath a volume that was not mounted
- [341](341-full-backup-hangs-under-flock.md) A full backup hung under `flock` on its place
- [343](343-resumed-backup-keeps-purged-history.md) A backup that lost its pin to a purge kept the history that it had copied
- [350](350-no-restore-on-fast-commit.md) No backup could be restored onto ext4 with `fast_commit`
- [352](352-refused-pack-ends-all-backups.md) An unreadable pack that described the newest backup ended all backups
- [353](353-restore-rerun-asks-for-data-loss.md) The rerun of `cluster restore` asked for `--accept-data-loss`
- [355](355-resumed-backup-drops-its-history.md) A backup that lost its pin dropped its history, though nothing was purged
- [356](356-time-before-the-store-restores-nothing.md) `restore --at` a time before the store existed exited 0
- [359](359-recreate-drops-a-survivor-of-a-restored-store.md) `--recreate` dropped a survivor's commits if the partition began with a rollback
- [368](368-first-backup-ends-a-full-one.md) An epoch's first backup made a running `--full` fail
- [371](371-restore-rerun-sticks-after-the-copies.md) A rerun of `cluster restore` was stuck if the founder was lost just as its peers had their copies
- [373](373-unmount-during-a-backup-ends-the-guard.md) A volume that was unmounted during a backup let later ones go to the disk beneath
- [375](375-restore-rerun-condemns-a-restarting-node.md) A rerun of `cluster restore` condemned a restored node that was restarting
- [376](376-check-outlasted-by-prunes.md) `backup check` never ended if no backup lasted as long as it read
- [377](377-early-empty-backup-hides-later-times.md) An empty first backup from a clock that was ahead made `restore --at` refuse later times
- [402](402-prune-for-a-refused-pack.md) `prune` gave up older backups for a newest that could not be read
- [403](403-old-record-lowers-last-full.md) After a record of 0.2.0, a full backup used packs that a prune could be removing
- [409](409-failed-listing-passes-for-absence.md) A listing or a `stat` that failed was taken for "not there"
- [410](410-unreadable-mark-stops-backups-and-fetches.md) A bad sector under `purged` stopped backups, and one under `staging/progress` stopped fetches
- [412](412-restore-rerun-condemns-an-expiry.md) A rerun of `cluster restore` condemned a partition that had gone on
- [417](417-stale-backup-never-ends.md) `backup --allow-stale` never ended beside a fast schedule
- [418](418-durable-backup-stops-the-schedule.md) A `--durable` backup of a crashed leader stopped its partition's backups
- [419](419-override-covers-unnamed-losses.md) `cluster restore --accept-data-loss` accepted losses that it had never named
- [430](430-refusal-while-behind-leaves-no-note.md) A rollback that was refused for being behind later joined its backups' line
- [439](439-backup-waits-for-another-volume.md) `backup` hung on a volume that it did not use
- [451](451-backup-misses-a-mount-point-behind-another-volume.md) `backup` missed an absent volume that `/etc/fstab` names by way of another
- [478](478-full-backups-of-two-machines.md) On a network file system, a `--full` backup that ran out of room removed another machine's packs
- [488](488-s3-error-passes-for-silence.md) An S3 server's error could be reported as no answer
- [495](495-failed-label-write-blocks-cluster-restore.md) One failed write of `label` made backups that `cluster restore` refused
- [575](575-one-403-lost-restore-points.md) One 403 from S3 lost every restore point between two backups
- [576](576-one-silent-s3-request-held-a-backup.md) One request that S3 left unanswered held a backup for ten minutes
- [577](577-s3-was-not-held-to-its-terms.md) `If-None-Match` was never checked, and two `AWS_` variables were ignored
- [578](578-restore-at-gives-a-rejected-clone.md) `restore --at` gave a clone that a take-over had rejected
- [580](580-status-hides-a-failing-schedule.md) `cluster status` said nothing of a schedule that failed or had forked
- [581](581-one-403-passes-the-probe.md) One 403 passed for proof that S3 honours `If-None-Match`
- [645](645-equal-backups-cost-more-each-time.md) Each of many equal backups cost more than the last
- [646](646-purge-skips-a-backup.md) A purge made the next scheduled backup late, and often a whole copy
- [647](647-backup-needs-hard-links.md) A backup failed in a folder with no hard links, and did not say why
- [701](701-backup-goes-beneath-a-bound-mount-point.md) `backup` misses an absent volume whose mount point is bound onto another folder
- [714](714-no-restore-to-a-time-after-a-retirement.md) No restore to a time after a retirement
- [727](727-restored-pool-dumps-no-groups.md) A restored pool dumps no groups
- [729](729-pool-drops-a-seeds-groups.md) A pool drops a seed's groups
- [860](860-record-comes-back-as-garbled.md) An open called a whole record garbled
- [902](902-group-recipe-erases-a-group-with-no-backup.md) Group recipe erases a group with no backup
- [905](905-restore-loses-a-letter-that-its-backup-has.md) A restore loses a letter that its backup has
- [908](908-backup-by-hand-builds-on-damage.md) Backup by hand builds on damage
- [913](913-group-restore-takes-another-clusters-backup.md) Group restore takes another clusters backup
- [916](916-restore-falls-back-past-a-missing-backup.md) Restore falls back past a missing backup
- [932](932-durable-backup-has-an-unsaved-commit.md) Durable backup has an unsaved commit
- [942](942-new-partition-backs-up-in-plain-text.md) New partition backs up in plain text
- [946](946-old-key-reads-backups-made-after-a-rekey.md) Old key reads backups made after a rekey
- [977](977-restore-makes-a-pooled-partition-plain.md) Restore makes a pooled partition plain
- [978](978-resumed-drill-has-no-copy-of-a-moved-group.md) Resumed drill has no copy of a moved group
- [990](990-failed-take-over-hides-a-missing-backup.md) A failed `--take-over` makes a restore fall back in silence
- [991](991-rekey-leaves-a-new-place-under-the-old-key.md) `rekey` exits 0, and a partition backs up under the old key
- [992](992-restore-leaves-out-a-retired-partitions-groups.md) A restore to a time leaves out the groups of a retired partition
- [993](993-restore-by-seq-gives-an-earlier-epochs-commit.md) `restore --seq` gives a dropped commit if the newest record is missing
- [994](994-restore-to-a-time-gives-the-rejected-copy.md) `restore --at` gives the rejected copy of a settled fork
- [995](995-forked-child-accepts-a-restore.md) Forked child accepts a restore
- [1000](1000-prune-keeps-a-purged-value-in-a-settled-fork.md) A prune after a purge keeps the value in a settled fork
- [1001](1001-rekey-keeps-a-draft-that-the-old-key-opens.md) `rekey` keeps a draft that the old key opens
- [1002](1002-restore-without-a-catalogue-serves-no-group.md) A pool restored with no catalogue is "healthy", and serves no group
- [1019](1019-restore-undoes-an-erasure-but-loses-its-letters.md) A restore undoes an erasure, but loses its letters
- [1034](1034-deleted-value-stays-in-a-shared-pack.md) A deleted value stayed in a shared pack, however many backups followed
- [1036](1036-new-backup-is-refused-after-all-records-were-lost.md) New backup is refused after all records were lost
- [1050](1050-refusal-at-home-hides-a-restored-groups-letter.md) The home refused a restored group's commit whose letter had arrived
- [1063](1063-abandoned-recovery-keeps-the-backups.md) An abandoned recovery keeps the partition's backups
- [1066](1066-restarted-restore-keeps-an-abandoned-time.md) A restore that is started over gives some partitions the abandoned run's time
- [1067](1067-restore-passes-a-retired-partitions-missing-backups.md) `cluster restore --at` falls back in silence if a retired partition's last records are missing (916 and 992 by another way)
- [1074](1074-resumed-restore-makes-no-catalogue.md) A resumed restore exits 0 with no catalogue, and serves no group (1002 by another way)
- [1086](1086-nameless-clone-passes-for-the-backups-owner.md) A clone with no serial number passes for its backups' owner
- [1089](1089-prune-empties-a-branch-that-is-in-use.md) A prune deletes every backup of another store that has taken a settled `fork-1` over
- [1090](1090-restored-groups-letter-never-arrives.md) After a plain `cluster restore`, a group that had just moved never delivers its letters
- [1092](1092-resumed-drill-ignores-its-time.md) Under another cluster name, a rerun with no `--at` keeps the first run's time (277 by another way)
- [1101](1101-clone-of-a-btrfs-takes-over-backups.md) A clone of a two-disk btrfs passes for the owner, though both disks' names differ (1086 by another way)
- [1102](1102-emptied-survivor-keeps-the-backups.md) An emptied survivor's recovery keeps the backups
- [1103](1103-expiry-keeps-an-abandoned-restores-time.md) An expiry makes an abandoned restore's time the newest backup (1066 by another way)
- [1104](1104-prune-empties-a-branch-behind-a-link.md) A prune deletes all of another store's backups, if that reaches `fork-1` by a link (1089 by another way)
- [1111](1111-restore-at-keeps-a-commit-saved-just-after.md) `restore --at` gave a commit that was saved up to a second later
- [1112](1112-restore-at-keeps-a-backups-last-commit.md) `restore --at` can give a backup's last commit, though it was saved up to a second later
- [1117](1117-backup-goes-beneath-a-mount-unit.md) A first backup goes beneath a volume that a systemd mount unit names
- [1119](1119-conflict-hides-a-restored-groups-letter.md) `Unknown.identity` was told of a conflict though its letter had arrived
- [1129](1129-recreated-lone-partition-forks-its-backups.md) A lone partition that is recreated on a new disk forks its backups
- [1130](1130-restore-of-backups-by-hand-loses-a-letter.md) A restore from backups by hand loses a letter in silence
- [1135](1135-apply-gets-no-conflict-after-a-restore.md) Apply gets no conflict after a restore
- [1136](1136-backup-forgets-a-volume-that-a-unit-named.md) A volume that a unit named is not remembered
- [1137](1137-backup-goes-beneath-a-packaged-mount-unit.md) A first backup goes beneath a volume whose unit is outside /etc (1117 by another way)
- [1138](1138-old-disks-take-the-backups-from-a-finished-recovery.md) Old disks take the backups from a finished recovery
- [1139](1139-prune-empties-a-branch-named-by-a-relative-path.md) A prune empties a branch that is given as `fork-1` (1089 and 1104 by another way)
- [1140](1140-old-restores-intent-stops-all-backups.md) A restore that was cut at its very end later stops all backups
- [1141](1141-restore-that-lost-a-machine-never-backs-up.md) A restore that lost a machine cannot be ended, and makes no backups
- [1142](1142-restore-to-a-crash-lacks-returned-commits.md) A restore to just before a crash lacks returned commits
- [1144](1144-durable-backup-lacks-a-saved-letter.md) `backup --durable` beside a live node lacks the last saved commits
- [1161](1161-restore-goes-on-beside-the-old-catalogue.md) A restore goes on beside the old catalogue
- [1177](1177-backup-forgets-a-volume-that-fstab-named.md) Backup forgets a volume that fstab named
- [1178](1178-backup-goes-beneath-a-unit-that-its-package-enabled.md) Backup goes beneath a unit that its package enabled
- [1179](1179-prune-empties-a-branch-named-by-a-link.md) Prune empties a branch named by a link
- [1181](1181-restore-of-three-that-lost-a-machine-never-backs-up.md) Restore of three that lost a machine never backs up
- [1184](1184-durable-backup-lacks-commits-if-its-node-ends.md) Durable backup lacks commits if its node ends
- [1191](1191-conflict-runs-after-a-restore.md) A commit that was called a conflict was saved after the restore of a later backup
- [1192](1192-unary-commit-gets-no-conflict-after-a-restore.md) The rest of 1135: `Store.Commit` with no `fence` gets no conflict in a restored group (minor)
- [1202](1202-old-disks-take-an-idle-recoverys-backups-in-silence.md) Old disks take a finished recovery's backups in silence (a regression of 1102, 2e4d8288)
- [1203](1203-restore-says-empty-a-catalogue-that-is-electing.md) A restore refuses a whole catalogue that is electing, and says to empty it (a regression of 1161, 38833936)
- [1227](1227-retired-partitions-backups-never-expire.md) A retired partition's backups never expire, so an erased group stays restorable
- [1228](1228-finished-restore-says-it-has-not-ended.md) With the default period, a finished `cluster restore` makes no backup, and the status says to run it again
- [1231](1231-rolled-back-schedule-forks-nothing-after-a-backup-by-hand.md) A rolled-back schedule forks nothing after a later backup by hand (a gap in 1113)
- [1233](1233-growing-node-leaves-its-backups-to-its-clone.md) A growing node leaves its backups to its clone
- [1241](1241-second-restore-brings-back-undone-commits.md) Soon after a finished restore, a second one silently brings back the commits that the first undid
- [1242](1242-durable-backup-refuses-a-healthy-pooled-replica.md) `backup --durable` refuses every healthy copy of a pooled partition after a letter
- [1243](1243-recovery-stops-the-pruning-of-erased-values.md) A forced recovery stops the pruning of all earlier backups, so erased values outlast `--backup-keep`
- [1244](1244-restore-before-a-retirement-bars-all-later-times.md) After a restore to before a retirement, the cluster can never be restored to a later time of its old history
- [1246](1246-restored-store-refuses-the-manuals-dump.md) The manual's dump of a restored pooled store fails for any group that has lately sent a letter
- [1251](1251-group-recipe-waits-for-the-next-backup.md) The recipe for one group waits for the next backup if the group has a recent letter (a regression of 1230, 76d4bae2)
- [1260](1260-second-restore-outruns-a-far-buckets-lease.md) With a slow bucket, a second restore still silently brings back undone commits (the rest of 1241; not a regression)
- [1292](1292-second-restore-lowers-appended-keys.md) A second restore numbered appends below those of the first
- [1300](1300-odd-answer-from-s3-aborts-a-node.md) An odd answer from S3 aborts the node, and then the next
- [1315](1315-interrupted-command-lands-after-its-rerun.md) An interrupted `erase` lands after its rerun, and empties a restored group
- [1374](1374-restore-between-two-backups-keeps-an-erased-value.md) A store that is restored to a root between two backups keeps an erased value in its files
- [1375](1375-quiet-store-keeps-erased-backups-after-a-clock-step.md) After a clock's step, a quiet store's backups by hand never grow old
- [1430](1430-unwitnessed-partition-claims-the-backups.md) A partition that is then founded anew keeps the backups from its successor
- [1707](1707-restore-puts-a-partition-in-one-zone.md) A restore put all copies of a partition in one zone, and called that healthy
- [1710](1710-rekey-says-done-and-keeps-the-old-key.md) `backup rekey` says "rekeyed", and leaves the backups under the old key
- [1711](1711-backup-goes-beneath-a-mount-point-on-a-third-disk.md) A backup goes beneath a mount point on a third file system
- [1725](1725-keyed-repeat-after-a-restore-sends-its-letter-again.md) After a restore, a keyed repeat sent its letter again
- [1726](1726-replay-after-a-groups-restore-is-dropped.md) After one group was restored, a replayed commit got 200 and was not there
- [1736](1736-restore-brings-back-a-message-that-has-disappeared.md) A restore brought back a message that had disappeared
- [1740](1740-restore-prints-a-hold-that-is-gone.md) `cluster restore` printed a hold that the pool lacked
- [1741](1741-another-groups-hold-makes-a-hold-unsecured.md) Another group's hold made a hold show as unsecured
- [1747](1747-restore-that-is-run-again-lowers-appended-keys.md) A second restore before any new backup lowered appended keys
- [1748](1748-append-after-a-restore-reuses-a-lost-imported-number.md) After a restore, an append got a lost message's key
- [1755](1755-erased-value-stays-in-a-quiet-partitions-backups.md) An erased value stayed in a quiet partition's backups
- [1844](1844-dump-to-a-time-has-the-last-backups-ages.md) A dump to a time gives the ages of the backup before
- [1848](1848-restore-at-the-old-addresses-refuses-standbys.md) A restore at the old addresses refused a cluster that had standbys
- [1849](1849-backups-stop-when-the-last-old-node-dies.md) Backups stop when a partition's last old node dies
- [1866](1866-followers-fast-clock-makes-a-restore-early.md) A follower's fast clock made `--at` give a much earlier state
- [1867](1867-followers-slow-clock-bars-every-restore-to-a-time.md) A follower's slow clock had every `--at` refused
- [1868](1868-takeover-during-region-add-asks-nothing-and-never-forces.md) If home was lost during `region add`, a takeover asked nothing, gave its order, and never forced
- [1877](1877-backup-refuses-a-mounted-volume-beneath-an-unused-mount-point.md) A backup refuses a mounted volume beneath an unused mount point
- [1881](1881-replay-after-a-held-groups-restore-is-dropped.md) After a held group was restored, a replayed commit got 200 and was not there
- [1882](1882-second-restore-of-a-group-lets-a-repeat-apply-twice.md) After a group was restored twice, a repeat applied a second time
- [1886](1886-replay-after-a-groups-restore-doubles-its-letter.md) After one group was restored, a late replay delivered its letter twice
- [1905](1905-restore-after-a-move-brings-back-an-expired-message.md) A restore to before a move brought back a message that had disappeared
- [1913](1913-restore-in-the-standby-region-keeps-the-old-order.md) A restore in the standby region kept the old order of regions
- [1926](1926-refused-later-backup-stops-an-earlier-ones-restore.md) A later backup that was refused stopped the restore of an earlier one
- [1927](1927-test-of-secured-holds-removes-its-backups.md) A test of secured holds removes their backups
- [1931](1931-restore-to-a-moment-of-doubt-lets-a-repeat-apply-twice.md) After a group is restored to a moment at which a commit's key was in doubt, the repeat of that commit applies a second time
- [1973](1973-replay-after-a-moved-groups-restore-is-dropped.md) After the restore of a group that had just moved, a replay got 200 and applied nothing
- [1974](1974-backup-of-step-one-cannot-restore-a-pool.md) The manual's way back after an upgrade does not work for a cluster
- [1980](1980-restore-after-the-upgrade-drops-a-lasting-value.md) A group's restore drops a lasting value, for a timer of 0.6.0 that had ended
- [1988](1988-erasure-in-mid-upgrade-stays-in-the-backups.md) A group that is erased in mid-upgrade stays in a quiet partition's backups
- [2008](2008-key-used-again-after-an-undone-restore-loses-its-letter.md) A key that was used again after an undone restore lost its letter

## Erasure (41)

- [23](023-purge-keeps-deleted-value.md) A purge left a deleted or expired value in a live table
- [87](087-purge-leaves-deleted-key.md) A purge left deleted keys in the manifest's pages
- [128](128-purge-misses-a-copy.md) A purge exited 0 while a copy that was added or rebuilt meanwhile had the value
- [160](160-scrub-fails-every-purge.md) The node's own scrub failed nearly every purge
- [213](213-purged-value-returns.md) A purged value came back on a node that joined afterwards
- [251](251-new-line-copies-purged-value.md) A new line's first backup copied a purged value from the old line
- [288](288-rebuilt-copy-keeps-a-purged-value.md) A first backup from a replica that was rebuilt after a purge kept the value
- [314](314-since-too-old-after-a-purge.md) `watch --dir --since` said `too_old` after a purge, though history had every later commit
- [332](332-dates-go-back-after-a-purge.md) The feed's dates went back after a purge and a restart, or a restore
- [404](404-filled-replica-copies-a-purged-value.md) A replica's first backup copied a purged value from the earlier line
- [457](457-purge-hangs-beside-a-hung-disk.md) `compact` waited for as long as one copy's disk hung
- [482](482-purge-misses-an-unfinished-table.md) A purge exited 0 while a table that a failed flush had left still had the value
- [707](707-purge-misses-a-moved-copy.md) A purge says nothing of the copy that a move has left
- [732](732-erased-group-stays-in-its-former-partition.md) An erased group stays in its former partition
- [943](943-erase-keeps-waiting-letters-through-a-purge.md) `erase` keeps waiting letters through a purge
- [944](944-erase-succeeds-while-a-copy-keeps-the-values.md) `erase` succeeds while a copy keeps the values
- [949](949-slow-erasure-never-ends-on-a-quiet-partition.md) A slow erasure never ends on a quiet partition
- [951](951-purge-leaves-an-erased-groups-name.md) A purge leaves an erased group's name
- [1026](1026-erasure-during-an-upgrade-delivers-letters-twice.md) An erasure during an upgrade delivers letters twice
- [1032](1032-erased-senders-name-stays-in-its-letters.md) With no purge, an erased group's name stays on disk if it has just sent a letter (new with 905)
- [1085](1085-compact-gives-up-on-a-lagging-copy.md) `compact` gives up on a copy that lags for a moment
- [1145](1145-stubs-outlast-an-erasure.md) Each letter of a lone partition leaves 40 bytes that no erasure frees
- [1188](1188-full-lone-node-erases-nothing-after-a-restart.md) A full lone node finishes no erasure and no dump after a restart (new with 1122)
- [1206](1206-erase-fails-beside-a-planned-partition.md) The rest of 1186: after a failed `add-partition`, every `erase` and `compact --group` fails
- [1222](1222-sealed-dumps-bring-back-an-erased-group.md) A pool's `--sealed` dumps bring back a group that was erased after its move
- [1226](1226-purge-misses-a-retired-partition.md) A retirement does not wait for the scour, so a purge succeeds while a retired node keeps the value
- [1230](1230-group-recipe-stops-after-its-erase.md) The recipe for one group stops after its `erase`, and its rerun destroys the only copy of later commits
- [1235](1235-purge-leaves-a-name-in-an-expirys-floor.md) A purge leaves an erased group's name in the manifests, if one of its keys had expired
- [1237](1237-rebuilt-copy-replays-an-erased-value.md) A rebuilt copy gets an erased value back, after it had left every file
- [1245](1245-erase-fails-until-every-partition-is-upgraded.md) `erase` and `compact --group` fail until the last partition has left 0.4.0, and the changelog has no such step
- [1249](1249-erased-groups-letters-outlast-their-time.md) An erased group's kept letters outlast their 15 minutes
- [1259](1259-old-disk-replays-an-erased-value.md) A copy on an old disk gets an erased value that this disk never had (the rest of 1237; not a regression)
- [1342](1342-erase-misses-a-copy-after-nodes-swap-addresses.md) An erased value stayed on a follower that had swapped addresses with another node
- [1343](1343-node-that-cannot-dial-itself-never-purges.md) A node that could not dial itself kept moved groups, and no purge ended
- [1754](1754-compact-hides-that-a-hold-keeps-deleted-values.md) `compact --group` hid that a hold kept the deleted values
- [1757](1757-writer-erases-a-group-and-its-timers.md) A certificate that could only write erased a group
- [1773](1773-erase-fails-in-a-pool-of-many-users.md) `erase` fails in a pool of many users
- [1870](1870-dump-or-erase-of-a-large-channel-passes-the-memory-bound.md) A dump or an erasure of a large channel passes the memory bound
- [1875](1875-recipe-erases-a-group-and-then-refuses-for-a-harmless-rule.md) The recipe erases a group, and `load` then refuses for a harmless rule
- [1933](1933-lone-stubs-outlast-an-erasure-again.md) A lone sender's stubs outlasted an erasure again
- [2001](2001-erase-rewrites-all-of-its-range.md) `erase` rewrites all of its group's range

## Letters (58)

- [30](030-relay-drops-mail.md) The example's relay deleted saved messages undelivered
- [74](074-one-message-blocks-the-relay.md) One invalid event stopped the example's relay for good
- [136](136-chat-drops-same-id.md) The example dropped both messages when two authors used one id
- [220](220-relay-drops-mail-after-a-move.md) The example's relay dropped mail after its outbox was moved
- [904](904-dump-drops-waiting-letters.md) A dump drops waiting letters
- [936](936-retry-after-a-recreation-sends-a-letter-twice.md) A retry after a recreation sends a letter twice
- [960](960-one-letter-blocks-its-outbox.md) One letter blocks its outbox
- [981](981-silent-partition-holds-up-letters-between-healthy-groups.md) A silent partition holds up letters between healthy groups
- [982](982-waiting-letters-pass-the-memory-bound.md) Waiting letters pass the memory bound
- [1017](1017-directory-dump-drops-letters-that-arrive-meanwhile.md) A directory's dump drops letters that arrive meanwhile
- [1018](1018-dump-just-after-a-recreation-drops-letters.md) A dump just after a recreation drops letters
- [1031](1031-refused-commits-letter-has-arrived.md) A refused commit's letter has arrived
- [1049](1049-recovery-keeps-a-commit-and-drops-its-letter.md) A forced recovery keeps a commit and drops its letter
- [1052](1052-unknowns-own-identity-is-refused-though-its-letter-arrived.md) `Unknown.identity` was refused though its letter had arrived
- [1055](1055-sole-survivor-takes-letters-and-rules.md) A sole survivor takes letters and rules
- [1071](1071-recovery-delivers-a-letter-twice.md) A forced recovery applies a letter twice in a healthy partition
- [1078](1078-old-machine-delivers-undone-letters.md) An old machine delivers the letters of an undone history
- [1093](1093-directory-dump-after-a-recreation-drops-letters.md) A dump of a directory just after a recreation drops letters (the rest of 1018)
- [1120](1120-retry-after-a-lone-rollback-doubles-a-letter.md) A client's own retry doubles a letter after its lone sender goes back to a snapshot
- [1122](1122-directory-dump-after-a-lone-rollback-drops-letters.md) After a lone receiver's rollback, kept letters stay away, and dumps drop them (1093 by another way)
- [1123](1123-quiet-senders-dump-after-a-recreation-drops-letters.md) The fix of 1093 does not hold on a quiet sender
- [1124](1124-refusal-after-a-lone-rollback-hides-a-letter.md) After a lone node's rollback, an unknown commit whose letter arrived is called refused (1031 by another way)
- [1134](1134-timed-out-letter-applies-twice.md) Timed out letter applies twice
- [1150](1150-letter-doubles-after-an-abandoned-growth.md) A letter doubles after an abandoned growth
- [1185](1185-refusal-after-a-rollback-and-a-growth-hides-a-letter.md) After a lone node's rollback and growth, a commit whose letter arrived was called refused (the rest of 1124)
- [1194](1194-dumps-drop-a-letter-after-a-rollback-and-a-move.md) A group that moves off a rolled-back node escapes the recall (1122 by another way)
- [1204](1204-dumps-drop-a-letter-after-a-rollback-and-a-growth.md) A rolled-back node that grows and restarts forgets its recall (the rest of 1122)
- [1205](1205-recreation-loses-a-letter-whose-sender-moved.md) A recreation loses a letter in silence if its sender has since left the partition (1130 by another way)
- [1211](1211-recreation-loses-a-letter-whose-receiver-came-back.md) A recreation loses a letter in silence if its receiver got it elsewhere, and came back (1130 by another way)
- [1221](1221-dump-drops-a-groups-letters-to-itself.md) A group's dump exits with 0, and lacks letters that the group sent to itself
- [1223](1223-sealed-senders-letter-stops-directory-dumps.md) A letter that was on its way at a seal stops `dump --groups --sealed` until the copy is dropped
- [1256](1256-refusal-after-a-rollback-and-a-move-hides-a-letter.md) 1185's fix lacks its half for moves: nothing writes `s/lone`
- [1261](1261-group-recipe-hides-that-letters-are-under-way.md) The recipe for one group exits with 0 while letters to it are under way (a regression of 1251, 4af7b900)
- [1285](1285-receivers-dump-lacks-a-letter-after-a-rollback.md) After a lone receiver's rollback was accepted, its dump lacked a letter
- [1286](1286-letter-doubles-when-the-catalogue-goes-back-too.md) A letter could apply twice if the catalogue goes back with its lone sender
- [1341](1341-letters-stop-after-nodes-swap-addresses.md) Letters and moves stopped for good after two nodes swapped addresses
- [1481](1481-revived-copy-is-dumped-without-its-letters.md) A lone node's revived copy was dumped before its letters had come again (the rest of 1285)
- [1484](1484-storm-of-names-stalls-before-its-first-fault.md) The storm of names can stall before its first fault
- [1705](1705-add-ends-a-held-value-unpreserved.md) A user could destroy a held value with `add`
- [1746](1746-letter-doubles-while-its-receiver-is-down.md) A letter applied twice if its lone sender went back while the receiver was down
- [1750](1750-dumps-of-a-copy-and-of-its-sender-both-lack-a-letter.md) Dumps of a sender and of its receiver's copy both lack a letter
- [1756](1756-undelivered-letter-tells-readers-of-a-hold.md) An undelivered letter told a group's readers of its hold
- [1763](1763-invalid-letter-stops-all-later-ones.md) A letter that was invalid at its receiver stopped all later ones
- [1774](1774-letters-for-a-dead-partition-slow-all-their-senders.md) Letters for a dead partition slow every partition that sends them
- [1778](1778-letters-wait-behind-all-kept-ones-after-a-failover.md) After a failover, a letter queues behind all that have already arrived
- [1779](1779-invalid-letters-are-tried-for-ever.md) The letters of invalid commits were tried for ever
- [1815](1815-zone-in-other-letter-case-gets-two-copies.md) `east` and `East` counted as two zones
- [1869](1869-burst-of-letters-passes-the-memory-bound.md) A burst of letters between many pairs passes the memory bound
- [1872](1872-small-letters-after-an-outage-pass-the-memory-bound.md) Small letters that have waited out an outage take their sender to 2 GiB
- [1873](1873-pools-dump-with-sealed-takes-an-old-copy-that-lacks-a-letter.md) A pool's dump with `--sealed` takes an old copy that lacks a letter
- [1934](1934-letter-to-a-full-receiver-deletes-twice.md) A letter to a full receiver applied twice, and deleted a key that had been saved again
- [1953](1953-refused-plain-load-drops-a-replayed-letter.md) A plain `load` that is refused, and puts no key, makes a replayed commit's letter vanish
- [1956](1956-load-of-part-of-a-group-counts-all-its-letters.md) After a restore, an overwriting load of part of a group makes a replayed commit's letter vanish
- [1965](1965-plain-load-drops-a-replayed-letter-that-deletes.md) After a restore, a plain load makes a replayed letter vanish that it did not bring back
- [1966](1966-plain-load-of-a-lane-doubles-a-replayed-letter.md) After a restore and a plain load of one lane, a replayed letter applies twice
- [1972](1972-replay-of-an-old-releases-commit-doubles-its-letter.md) A replay after a group's restore doubled a letter that 0.6.0 had posted
- [2003](2003-replay-under-a-new-key-doubles-its-letter.md) The manual's replay for a held group delivered its letter twice
- [2005](2005-index-entries-make-a-broadcast-too-large.md) The index's entries make a broadcast too large that 0.6.0 saves (promise, minor)

## Retention, timers and holds (118)

- [9](009-expiry-after-rule-removed.md) Keys were deleted after the removal of their rule was saved
- [14](014-future-date-deletes-today.md) A caller's clock that was ahead deleted today's messages through `seq_at`
- [15](015-backdate-ages-other-keys.md) A backdate aged its commit's keys outside its range
- [31](031-moved-chat-expires-early.md) After a move, the example expired new messages, and could not edit or delete
- [37](037-since-with-dates-that-go-back.md) `watch --since` skipped commits once dates had gone back
- [38](038-listing-rules-ends-history.md) A command with `--dir` threw a node's history away
- [39](039-dump-ages-stay-zero.md) `dump --addr` gave age 0 for old keys
- [44](044-old-feed-misses-expiry.md) A feed client of 0.1.0 silently lacked expiries by pattern
- [63](063-many-rules-take-all-memory.md) One commit of retention rules took gigabytes
- [64](064-many-expire-patterns.md) Many `expire` patterns stalled all commits and scans
- [78](078-nothing-expires-after-a-crash.md) After a crash, nothing expired until the next commit
- [86](086-retention-starved-or-late.md) Retention was starved by changes of rules, and late under many rules
- [118](118-load-keeps-the-old-age.md) A second `load` kept a renewed key's old age
- [169](169-expired-space-stays-after-restart.md) A restart just after an `expire` kept its space for good
- [171](171-history-age-is-capped.md) `--history 24h` was still capped at 2% of the disk, and nothing said so
- [187](187-peers-uptime-expires-keys.md) Another machine's uptime expired new keys
- [210](210-load-forgets-ages.md) One plain `load` forgot the ages of its oldest keys
- [274](274-expiry-writes-an-idle-shard.md) Under load, retention wrote to a shard in which nothing was due
- [278](278-whole-dump-keeps-the-old-age.md) A second `load` of a dump without ages kept a renewed key's old age
- [284](284-seq-at-is-late-after-a-wait.md) `seq_at` was late by the time that its call waited, if the caller's clock was ahead
- [289](289-whole-load-keeps-the-old-age.md) A second `load` of a plain dump kept a renewed key's old age
- [290](290-crash-freezes-dumped-ages.md) After a crash, a dump gave age 0 for old keys, and `load` then let a renewed key expire early
- [295](295-expiry-after-slow-open.md) After a slow open, keys expired before their rule could be removed
- [296](296-loaded-values-stop-expiry.md) Large loaded values could stop their rule for good
- [297](297-loan-gaps-have-no-cap.md) On a disk that had long been full, a large expiry freed nothing for about as long
- [325](325-load-before-the-rule-keeps-the-old-age.md) A second `load` kept an old age if the rule was set afterward
- [351](351-replayed-commits-lose-their-dates.md) After an upgrade from 0.1.0, a node that caught up answered `seq_at` with 0 for what it had missed
- [358](358-read-error-at-open-expires-history.md) A read error during an open deleted the segments that it hit
- [370](370-young-leader-lets-a-moved-key-expire.md) `load` skips a renewed key if the leader has too low an age for it, and a later leader expires it early
- [386](386-damaged-shard-stops-loaded-expiry.md) One damaged shard kept the loaded keys of other shards from expiring
- [405](405-rollback-passes-once-dates-are-thinned.md) A rolled-back store joined its backups' line once its dates were thinned
- [416](416-expired-intermediate-in-the-bundle-passes.md) An expired intermediate was still trusted if `ca.pem` listed it
- [422](422-young-leader-never-learns-the-ages.md) A refilled node that led at once counted every key as new
- [429](429-load-rerun-conflicts-with-expiry.md) A rerun of `load` failed every time while retention expired its keys
- [438](438-load-overwrite-ages-a-renewed-key.md) `load --overwrite` aged a key that a client had just renewed
- [441](441-intermediate-expires-unannounced.md) Nothing warned that an intermediate was about to expire
- [442](442-expired-upper-intermediate-passes.md) An intermediate in `ca.pem` outlived the one that had issued it
- [453](453-python-takes-the-expired-of-two-intermediates.md) Python stops when an intermediate expires that `ca.pem` lists before its renewal
- [470](470-dates-go-back-after-a-read-error.md) The feed's dates went back after a crash and a read error
- [471](471-clones-uptime-expires-keys.md) A clone's uptime aged the commits that it fetched
- [497](497-damaged-shard-zero-stops-all-expiry.md) Damage to shard 0's log stops expiry in every shard of a lone node
- [515](515-loaded-ages-are-forgotten.md) The ages of loaded keys were forgotten
- [516](516-bare-date-deletes-early.md) A date with no age hastened a deletion
- [517](517-clones-uptime-ages-a-copy.md) A clone's uptime aged a store that was copied or restored to it
- [600](600-history-outlasts-its-age-under-load.md) A short history outlasts its age under a light, steady load
- [706](706-audit-log-misses-a-rule.md) The audit log misses a change of a retention rule
- [708](708-leading-star-in-a-group.md) In a group, a pattern's leading star stops at a slash
- [718](718-keys-expire-under-a-groups-removed-rule.md) Keys expire under a group's removed rule
- [720](720-pool-rule-outlives-its-removal.md) A rule of the pool outlives its removal
- [723](723-group-load-keeps-the-old-age.md) A load into a group keeps a key's old age
- [724](724-new-partition-lists-no-pool-rules.md) A new partition lists none of the pool's rules
- [725](725-rule-for-a-lane-empties-the-others.md) A rule for one lane empties the others
- [733](733-full-disk-refuses-a-groups-rule.md) A full disk refuses a group's rule
- [963](963-one-groups-rule-stops-other-groups-expiry.md) One group's rule stops other groups' expiry
- [964](964-another-partitions-outage-stops-pool-wide-expiry.md) Another partition's outage stops pool-wide expiry
- [966](966-expiry-leaves-a-quiet-store-unreadable.md) An expiry leaves a quiet store's directory unreadable
- [974](974-new-groups-rules-starve-old-groups-expiry.md) New groups' rules starve old groups' expiry
- [1010](1010-expired-root-is-trusted.md) An expired root authority is still trusted
- [1027](1027-outage-slows-pool-wide-expiry-among-many-groups.md) An outage slows pool-wide expiry among many groups
- [1040](1040-running-node-trusts-a-root-that-has-expired.md) Running node trusts a root that has expired
- [1058](1058-volume-moved-to-a-clone-expires-keys-early.md) A volume that moves to a clone expires keys early
- [1059](1059-replica-keeps-ages-made-up-from-dates.md) A replica keeps ages that were made up from dates
- [1065](1065-recreation-spreads-an-undone-rule.md) A recreation brings back a pool-wide rule that a restore undid, and healthy partitions delete by it
- [1105](1105-two-recoveries-spread-an-undone-rule.md) An undone pool-wide rule still comes back, and deletes, if the other partition is forced on (1065 by another way)
- [1146](1146-groups-rules-pass-their-limit.md) A group's retention rules have no limit
- [1156](1156-ages-that-0-4-0-took-over-are-too-high.md) Ages that 0.4.0 took over are too high (the rest of 1059 and 1060)
- [1187](1187-loaded-ages-pass-the-memory-bound.md) Loaded ages pass the memory bound
- [1232](1232-a-dumps-own-time-ages-a-departure.md) The time that a dump takes ages a departure past `--within` (a gap in 1131)
- [1236](1236-slow-move-loses-ages.md) A move to a slow target takes its whole last phase off every age
- [1460](1460-a-loaded-timer-deleted-a-new-append.md) After a `load`, a deleted message's timer deleted a new message
- [1461](1461-a-rerun-of-load-doubled-its-timers.md) A rerun of `load` set each timer a second time
- [1480](1480-interrupted-rule-lands-after-its-removal.md) An interrupted `retention set` landed behind a later command that changed nothing (the rest of 1315)
- [1483](1483-load-ages-a-key-that-was-written-again.md) A group's `load` gave its dump's age to a key that a client had just written
- [1560](1560-pools-feed-loses-a-held-timers-mark.md) The feed of all groups does not say that a held group's timer ran out
- [1640](1640-timers-take-a-full-disks-room-for-deletes.md) Timers take the room that a full disk keeps for deletes
- [1643](1643-damaged-timers-stop-their-groups-reads.md) Damaged timers stop all reads of their group
- [1671](1671-stale-read-shows-an-expired-key.md) A stale read shows a key after its timer has run out
- [1700](1700-timer-falls-on-another-key-of-its-commit.md) A timer fell on another key of its commit
- [1703](1703-timer-of-a-deleted-key-takes-its-successor.md) The timer of a deleted key took the next value under its name
- [1704](1704-undelivered-message-goes-with-another-keys-timer.md) An undelivered message went with another key's timer
- [1706](1706-retried-remove-ends-a-later-hold.md) A retried `legal-hold remove` ended a later hold
- [1724](1724-condition-passes-on-an-expired-key.md) A condition passed on a key seconds after its deadline
- [1732](1732-chat-recipe-live-misses-expired-messages.md) The recipe `live` never told of expired or erased messages
- [1734](1734-chat-recipe-never-clears-an-unread-count.md) The recipes could not clear a count once the latest message was deleted
- [1737](1737-message-outlives-its-timer-by-an-outage.md) A message outlived its timer by the length of an outage
- [1738](1738-stale-read-shows-a-message-long-after-its-deadline.md) A stale read showed a message long after its deadline
- [1764](1764-load-fails-for-ever-on-keys-with-many-timers.md) `load` fails for ever on keys with many timers, and the recipe leaves the group empty
- [1772](1772-one-timer-stops-a-groups-reads-after-a-move.md) After a move, one due timer stopped a group's reads for over 30 s
- [1794](1794-hold-cannot-be-removed-while-it-stalls-timers.md) A hold that stalled its group's timers could not be removed
- [1811](1811-hold-of-a-mistyped-group-says-secured.md) A hold on a mistyped group was called secured
- [1812](1812-group-recipe-keeps-the-rule-that-emptied-it.md) A restored group is emptied again by the rule that emptied it
- [1820](1820-many-groups-timers-pass-the-memory-bound.md) Many groups with a timer took a node past its memory bound
- [1825](1825-held-timers-pass-the-memory-bound.md) Timers of held groups take a leader past its memory bound
- [1836](1836-late-timers-hold-up-other-groups-reads.md) One group's late timers held up other groups' reads on the same client
- [1837](1837-dumps-of-one-root-differ-with-timers.md) Two dumps of one root differed if the group had a timer
- [1838](1838-one-hold-stalls-other-groups-retention.md) One hold stalled the pool's rule for its whole range
- [1842](1842-one-expiry-leaves-observers-nothing-to-read.md) One expiry left observers nothing to read
- [1843](1843-expiry-of-one-lane-spares-loaded-keys.md) The manual's way to expire one lane spares keys that were loaded
- [1858](1858-rerun-of-load-brings-back-an-expired-message.md) A rerun of `load` brings back a message that has disappeared
- [1871](1871-expiries-of-many-lanes-pass-the-memory-bound.md) Expiries of many lanes pass the memory bound
- [1890](1890-later-hold-lacks-a-counters-value.md) A later hold did not keep what a counter was when it was set
- [1901](1901-loaded-value-goes-with-another-lifes-timer.md) `load --overwrite` leaves a lasting value with the timer of another life of its key
- [1902](1902-old-timer-takes-a-value-saved-after-the-upgrade.md) A timer of 0.6.0 took a value that was saved after the upgrade
- [1903](1903-skipped-delete-leaves-its-keys-timer.md) With `skip_unchanged`, a delete left its own commit's timer
- [1904](1904-undelivered-value-goes-with-an-ended-timer.md) An undelivered value went with a timer that its letter had ended
- [1906](1906-flood-of-timers-is-slower-than-in-the-last-release.md) A flood of timers takes three times as long as in 0.6.0
- [1928](1928-timers-on-absent-keys-take-the-room-for-deletes.md) Timers on absent keys took a full disk's room for deletes
- [1936](1936-rule-shows-as-a-range-delete.md) A rule's deletes show in feeds as a range delete
- [1938](1938-loaded-equal-value-goes-with-another-lifes-timer.md) `load --overwrite` leaves a value with the shorter timer of another life of its key, if that life has an equal value
- [1940](1940-gateways-of-two-releases-disagree-on-a-repeat.md) Across the upgrade, the repeat of a commit with a moved timer is still called another, at an old gateway or under an `id`
- [1954](1954-loaded-equal-value-keeps-another-lifes-timer-in-another-history.md) `load --overwrite` leaves an equal value with another life's timer, in a second cluster or after a restore
- [1967](1967-overwrite-postpones-a-live-timer.md) `load --overwrite` postpones a live key's timer
- [1975](1975-short-outage-sets-the-timers-clock-back.md) A short outage sets the partition's clock back, so every timer is late by that much
- [1982](1982-timer-that-does-nothing-is-written-and-synced.md) A timer that does nothing is written and synced, even with `skip_unchanged`
- [1989](1989-reads-that-keep-coming-for-late-timers-stall-other-groups.md) Reads that keep coming for one group's late timers stall the client's other groups for seconds
- [1995](1995-timers-fall-behind-on-an-overloaded-leader.md) Timers fall behind without end on an overloaded leader
- [1997](1997-timer-is-late-after-all-its-machines-boot.md) A message outlives its timer by the outage, if the machines of all its copies boot
- [2013](2013-dump-to-a-time-has-later-ages.md) A dump to a time gave the ages of a later moment

## Certificates and audit (33)

- [25](025-role-outlives-its-authority.md) A connection kept its role after its authority was removed
- [129](129-certs-overwrites-the-key.md) `certs` overwrote the authority's key
- [161](161-unusable-certificate-is-taken-up.md) An expired, foreign or client certificate replaced a working one
- [307](307-certs-signs-with-another-key.md) `certs` signed with a key that was not the authority's
- [310](310-python-outlives-the-nodes-certificate.md) A Python client went on using a node whose certificate had expired
- [344](344-certs-refuses-a-marked-authority.md) `certs` no longer renewed if `ca.pem` began with a byte order mark
- [348](348-python-outlives-the-nodes-intermediate.md) A Python client went on using a node whose intermediate certificate had expired
- [364](364-slow-clock-outlives-the-intermediate.md) A Python client whose clock was behind outlived the node's expired intermediate
- [401](401-spare-certificate-cuts-long-calls.md) After a spare certificate had expired, long calls were cut
- [406](406-rust-keeps-its-replaced-certificate.md) A running Rust client kept the role of a certificate that had been replaced
- [447](447-python-outlives-a-listed-intermediate.md) A Python client outlived a node's intermediate that only `ca.pem` listed
- [476](476-slow-clock-outlives-what-only-it-needs.md) A Python client outlived an intermediate that the node did without
- [477](477-clock-that-was-ahead-drops-an-intermediate.md) A clock that had been ahead dropped a listed intermediate for good
- [586](586-hung-certificate-stops-the-node.md) A certificate file that hangs stops every connection
- [705](705-list-keeps-an-authority.md) A revocation list keeps a removed authority trusted
- [717](717-limited-certificate-spends-anothers-numbers.md) A limited certificate spends another's numbers
- [728](728-lane-is-ignored-beside-groups.md) `--lane` is ignored beside `--groups`
- [941](941-revoked-intermediate-in-the-bundle-passes.md) Revoked intermediate in the bundle passes
- [945](945-limited-certificate-stops-another-groups-writer.md) A limited certificate stops another group's writer
- [947](947-revocations-at-once-are-lost.md) Revocations at once are lost
- [948](948-revoke-drops-the-other-authoritys-list.md) Revoke drops the other authoritys list
- [950](950-audit-log-misses-a-second-move.md) Audit log misses a second move
- [1099](1099-scoped-list-revokes-nothing.md) A revocation list with a scope revokes nothing, in silence
- [1282](1282-limited-certificate-spends-a-born-names-numbers.md) A limited certificate could use up the numbers of another group's client
- [1373](1373-certificate-for-a-name-with-a-final-dot.md) `certs` makes a certificate that no handshake passes, for a name with a final dot
- [1759](1759-resumed-snapshot-is-not-in-the-gateways-audit-log.md) A snapshot that started from a cursor was not in the gateway's audit log
- [1760](1760-tenant-learns-the-size-of-another-tenant.md) A limited certificate learned the size of another tenant
- [1805](1805-node-takes-a-certificate-that-lacks-its-name.md) Running nodes take a certificate that lacks their own name
- [1806](1806-node-refuses-its-mended-certificate.md) A node that started on a wrong certificate refuses the right one
- [1830](1830-limited-certificate-cannot-make-an-identity.md) A limited certificate could not make an identity for its own group
- [1835](1835-audit-log-quotes-a-whole-pattern.md) The audit log quoted a rule's whole pattern
- [1876](1876-refused-commit-applies-once-its-sender-has-a-limited-certificate.md) A refused commit applied once its sender had a limited certificate
- [1949](1949-keyed-commits-stall-for-good-after-a-quiet-spell-under-tls.md) With TLS, keyed commits failed for good after a quiet half minute

## Forced recoveries and old disks (103)

- [10](010-two-recreates-at-once.md) Two `--recreate`s at once both succeeded
- [29](029-second-recreate-starts-empty.md) A second `--recreate` started a partition empty
- [32](032-client-forgets-a-rollback.md) A client forgot that its store was rolled back
- [57](057-old-epoch-answers.md) After `force-recover`, a survivor that lagged served no read, and its observers were wrong
- [95](095-old-disk-recruits-a-spare.md) An old disk recruited a removed spare
- [96](096-second-recovery-goes-back.md) A second `force-recover` went on from the node that the first left behind
- [97](097-force-recover-ignores-new-member.md) `force-recover` passed over a new member
- [108](108-rollback-unseen-after-feed.md) A `seq` seen through a feed or `info` was not remembered
- [115](115-recreate-takes-foreign-store.md) `--recreate` took another cluster's or partition's store
- [119](119-recovery-says-failed.md) `force-recover` said that it failed, and the recovery went on
- [145](145-recovery-seats-a-diverged-node.md) A second `force-recover` seated a diverged node
- [215](215-missing-record-of-new-epoch.md) A new epoch's missing first record went unnoticed
- [227](227-recovery-prefers-the-old-disk.md) An old disk that had led for a moment stopped two sound members
- [234](234-recreate-repeats-a-generation.md) A second `--recreate` repeated the first one's generation
- [238](238-failed-recreate-kills-survivor.md) A `--recreate` that created nothing barred the old nodes
- [248](248-old-disk-stays-trusted.md) An old disk that had stood down stayed trusted, and elected a lagging member
- [253](253-recovery-points-to-a-node-that-refuses.md) `force-recover` points to a node that refuses
- [259](259-killed-old-disk-not-disproved.md) An old disk that led and was killed at once blocked two sound members
- [262](262-recovery-ignores-named-member.md) `force-recover` passed over a member that `--addr` named
- [264](264-recreate-misses-a-survivors-last-batch.md) `--recreate` does not see a crashed survivor's last commits
- [286](286-recreate-rerun-disowns-its-seed.md) The rerun of an interrupted `--recreate` disowned its seed
- [298](298-idle-client-ignores-a-rollback.md) An idle client was told of a rollback, ignored it, and later read old data
- [305](305-rollback-by-one-commit-is-missed.md) A store that was rolled back by one batch joined its backups' line
- [315](315-recreated-partition-loses-its-place.md) A partition that was recreated from its place's owner never backed up again
- [322](322-passing-read-error-overwrites-a-diverged-node.md) A passing read error had a diverged node overwritten
- [337](337-recreate-empties-a-planned-partition.md) `--recreate` started a restored partition empty, if it had only been planned
- [338](338-recreate-drops-a-survivor-of-a-later-epoch.md) `--recreate` dropped a survivor's commits if the seed was of an earlier epoch
- [347](347-recovery-heeds-only-the-first-rival.md) `force-recover` heeded only the first of two rivals
- [366](366-force-recover-takes-a-stranger-for-the-leader.md) `force-recover` took a lone store at a lost member's address for the leader
- [390](390-recreate-drops-a-survivor-of-a-written-seed.md) `--recreate` dropped a survivor's commits if the seed had been written to alone
- [431](431-recreate-drops-a-survivor-without-its-seat.md) `--recreate` dropped the commits of a survivor whose `member` file was damaged
- [433](433-recreate-passes-a-seatless-survivor.md) `--recreate` dropped the commits of a survivor that had lost its `member` file
- [490](490-client-forgets-an-old-nodes-rollback.md) A client forgot a rollback that a node of 0.2.0 had reported
- [558](558-recreated-catalogue-admits-an-old-lone-disk.md) A recreated catalogue let a disk from before a growth serve
- [559](559-confirm-ignores-a-map-that-shows-growth.md) `cluster confirm` passed over a map that showed a growth
- [585](585-crowd-never-recovers-from-a-pause.md) With thousands of clients, one pause of the leader becomes a lasting outage
- [596](596-failed-recovery-beside-a-dead-disk.md) A forced recovery beside a dead disk failed, and stranded the partition
- [655](655-the-only-node-that-can-win-does-not-ask-to-be-confirmed.md) The only node that could win a doubtful election did not ask to be confirmed
- [907](907-returning-node-is-overwritten.md) Returning node is overwritten
- [911](911-cut-off-nodes-save-after-a-forced-recovery.md) Cut off nodes save after a forced recovery
- [915](915-recreations-in-turn-keep-the-older-copy.md) Recreations in turn keep the older copy
- [918](918-salvage-drops-sound-commits-after-read-errors.md) `salvage` drops sound commits after read errors
- [929](929-client-misses-an-overtaken-rollback.md) Client misses an overtaken rollback
- [930](930-confirm-lets-an-old-disk-lead-in-its-epoch.md) Confirm lets an old disk lead in its epoch
- [958](958-lost-node-removes-the-recoverys-survivor.md) Lost node removes the recovery's survivor
- [969](969-feed-dies-when-partition-zero-recovers.md) Feed dies when partition zero recovers
- [988](988-salvage-keeps-commits-that-it-cannot-read.md) Salvage keeps commits that it cannot read, or only in part
- [1008](1008-sole-survivor-saves-on-one-disk.md) A sole survivor saves commits on one disk
- [1009](1009-deposed-leader-fills-a-recovered-catalogue.md) A deposed leader fills a recovered catalogue
- [1020](1020-replaced-survivor-of-an-earlier-recovery-takes-the-partition.md) A replaced survivor of an earlier recovery takes the partition
- [1021](1021-abandoned-recovery-stops-a-healthy-partition.md) An abandoned recovery stops a healthy partition
- [1035](1035-true-members-do-not-take-over-from-a-confirmed-old-disk.md) True members do not take over from a confirmed old disk
- [1039](1039-recovery-on-a-leaving-node-ends-no-lease.md) Recovery on a leaving node ends no lease
- [1042](1042-move-to-a-sole-survivor-stops-a-healthy-group.md) Move to a sole survivor stops a healthy group
- [1044](1044-second-recovery-ignores-one-copy.md) Second recovery ignores one copy
- [1047](1047-groups-feed-resumes-past-a-rollback.md) A feed of groups resumes past a rollback (the rest of 930)
- [1056](1056-earlier-recovery-with-a-new-node-takes-the-partition.md) An earlier recovery with a new node takes the partition
- [1061](1061-salvage-outbids-the-complete-copy.md) A salvaged store's emptied copy outbids the source's complete one
- [1088](1088-salvage-of-the-deeds-drops-a-whole-range.md) A salvage that sets back only shard 0 loses a whole range, whose own shard is sound
- [1108](1108-survivor-stops-when-its-first-new-node-joins.md) A survivor stops when its first new node joins
- [1132](1132-slow-clock-lets-a-replaced-survivor-stop-the-partition.md) With a slow clock, the replaced survivor of an earlier recovery stops the partition
- [1149](1149-growing-nodes-old-disk-takes-a-moved-group-back.md) A growing node's old disk takes a moved group back
- [1155](1155-sole-survivor-takes-no-commit-and-nothing-says-so.md) Sole survivor takes no commit and nothing says so
- [1158](1158-growing-nodes-old-disk-outbids-a-groups-owner.md) A growing node's old disk outbids a group's owner
- [1160](1160-recreation-takes-an-earlier-generation.md) A recreation takes a backup of an earlier generation with no flag
- [1162](1162-recreation-forgets-its-seeds-epoch.md) A recreation forgets the epoch that its seed came in
- [1173](1173-abandoned-survivor-takes-the-catalogues-list.md) An abandoned recovery's survivor takes the catalogue's list
- [1174](1174-add-partition-rerun-waits-for-confirm.md) A rerun of `add-partition` waits for `cluster confirm`
- [1176](1176-one-emptied-machine-waits-for-confirm-beside-a-catalogue.md) One emptied machine waits for confirm beside a catalogue
- [1193](1193-old-disk-that-finishes-growing-takes-a-moved-group-back.md) An old disk finishes its growth before it has vouched, and then serves a moved group (1149 by another way)
- [1210](1210-recovery-chooses-a-replaced-survivor.md) A forced recovery chooses the log of a replaced survivor
- [1216](1216-recovery-chooses-an-abandoned-recovery.md) Not a regression: a forced recovery chooses an abandoned recovery's log over a member that answers (1210 by another way, with right clocks)
- [1217](1217-woken-survivor-answers-for-the-members.md) Not a regression: 1132 gives a wrong answer if the old survivor was suspended
- [1234](1234-recreations-refusal-names-only-some-losses.md) A recreation's refusal names only some of the losses that its flag accepts
- [1240](1240-woken-survivor-answers-before-it-is-replaced.md) With a slow clock, a woken survivor answers for a later one that has not replaced it
- [1252](1252-recovery-ignores-the-side-that-it-replaced.md) Not a regression (the rest of 1216): a forced recovery silently passes over a node that answers, if the other side replaced it
- [1262](1262-recovery-ignores-the-other-sides-new-node.md) Not a regression (the rest of 1252): `force-recover` passes over the very node in `--addr`, if it joined on the other side
- [1263](1263-earlier-recreation-answers-for-a-later-one.md) With a slow clock, an earlier recreation answers for a later one
- [1264](1264-a-recovery-needs-no-keep-in-a-dispute.md) In a dispute, `force-recover` drops the side that served last without `--keep`
- [1265](1265-a-token-accepts-more-than-it-explained.md) A recovery loses more than its token explained
- [1266](1266-two-recreations-get-one-generation.md) Two recreations get one generation, and both serve
- [1267](1267-a-recreation-exits-before-it-tells-of-itself.md) A recreation exits before it has told its rival of itself
- [1281](1281-old-disks-go-unnoticed.md) Old disks went unnoticed, though the cluster had a catalogue
- [1582](1582-takeover-loses-more-than-its-token.md) A takeover can lose more than its token accepted
- [1630](1630-survivor-saves-its-tail-in-the-old-epoch.md) A forced survivor saved its uncommitted tail a moment before its new epoch
- [1701](1701-settled-transaction-runs-without-its-guards.md) Settling an unknown `transact` overwrote a confirmed write
- [1712](1712-woken-survivor-saves-a-commit-that-is-lost.md) A woken survivor confirmed a commit that was lost
- [1716](1716-streamed-read-is-judged-by-the-next-header.md) A streamed read was judged by the next message's header
- [1720](1720-mirror-says-caught-up-with-an-empty-copy.md) After a recovery, a mirror said `caught_up` while its copy was empty
- [1742](1742-takeover-prints-a-seq-that-it-did-not-keep.md) A takeover printed a `seq` that it did not keep
- [1743](1743-recovery-names-a-seq-above-commits-that-it-loses.md) A forced recovery named a `seq` above the commits that it lost
- [1744](1744-check-passes-before-a-recovered-catalogue-is-filled.md) `--check` passed before a recovered catalogue was filled
- [1785](1785-three-sound-voters-stop-for-a-standby-and-the-catalogue.md) Three sound voters stop for one standby and the catalogue
- [1786](1786-takeover-asks-only-the-standby-whose-disk-has-failed.md) A takeover asked only the standby whose disk had failed
- [1787](1787-takeover-fails-after-the-catalogue-is-recovered.md) A takeover said to recover the catalogue, and then could not run
- [1788](1788-new-clients-fail-at-a-standby-that-missed-the-takeover.md) After a takeover, one cut-off standby made new clients fail
- [1789](1789-stale-feed-gets-nothing-from-a-standby.md) A feed with `max_stale` never gets a commit from a standby
- [1791](1791-stale-reads-stay-with-a-standby-that-cannot-follow.md) One cut-off standby stops a stale client's reads, though five copies are current
- [1792](1792-replaced-survivor-stops-a-healthy-partition.md) A replaced survivor that boots stops a healthy partition
- [1813](1813-helm-rollback-removes-a-partitions-pods.md) `helm rollback` after a growth deleted all three pods of the new partition
- [1814](1814-replace-drops-a-standby-before-the-new-one-has-a-copy.md) `cluster replace` dropped a healthy standby before the new one had anything
- [1921](1921-recovery-just-after-a-death-fails.md) A forced recovery just after the others' death failed after 10 s
- [1939](1939-script-calls-a-node-before-it-listens.md) A script calls a node before it listens

## Dumps and loads (51)

- [27](027-load-cannot-tell-a-failed-move.md) `load` exited 0 though the keys had not moved
- [66](066-dump-of-many-prefixes.md) A dump with 5,000 prefixes took 2.5 GB
- [92](092-late-writes-in-the-fleet.md) Five nodes of 900 wrote 38 s after the load
- [159](159-dump-to-a-slow-reader.md) A dump of many prefixes failed if its reader paused
- [170](170-restart-beside-a-dump.md) A restart beside a dump threw history away, or ended the dump's small pin
- [189](189-dump-lacks-versions.md) `dump --cursor` lacked the versions that the feed's expiries need
- [197](197-invalid-behind-a-balancer.md) Behind a load balancer, Python called a sound commit invalid
- [205](205-ready-loaders-are-refused.md) Tasks that each awaited `ready` still had commits refused
- [235](235-load-rerun-crawls.md) A rerun of `load` took a hundred times as long as the load
- [272](272-hung-leader-stops-dumps-and-feeds.md) A leader keeps leading if only a dump's or a feed's reads hang
- [328](328-load-takes-split-partitions-for-one.md) `load` took two partitions that were split from one store for the same
- [387](387-load-reads-one-key-a-call.md) Beside one very large value, `load` read one key a call
- [393](393-damaged-shard-zero-stops-every-dump.md) Wrong bytes in shard 0's log stopped every dump of a lone store
- [445](445-load-overwrite-conflicts-with-a-passing-key.md) `load --overwrite` failed beside a key that came and went
- [454](454-second-load-changes-the-root.md) A second load of the same dump changed the root
- [486](486-dump-of-a-sound-shard-fails.md) The dump of a sound shard failed if each live copy had damage in another
- [719](719-no-group-dump-to-a-time-after-a-retirement.md) No group's dump to a time after a retirement
- [726](726-load-merges-a-dump-of-many-groups.md) A load merges a dump of many groups
- [730](730-load-of-a-lane-overwrites-the-others.md) A load of one lane overwrites the others
- [840](840-a-light-caller-starves-a-load-that-fits.md) A light caller starved a load that fitted
- [920](920-group-load-takes-a-cut-dump.md) Group load takes a cut dump
- [921](921-group-load-drops-keys-that-shards-share.md) Group load drops keys that shards share
- [923](923-group-dump-to-a-time-gives-the-copy-it-left.md) Group dump to a time gives the copy it left
- [931](931-directory-dumps-miss-a-moving-group.md) Directory dumps miss a moving group
- [967](967-failed-dump-prints-no-error-line.md) Failed dump prints no error line
- [970](970-group-load-cannot-replace-large-values.md) Group load cannot replace large values
- [975](975-one-partitions-outage-blocks-every-groups-dump.md) One partitions outage blocks every groups dump
- [999](999-interrupted-dump-leaves-decrypted-shards.md) An interrupted `dump --from` leaves decrypted shards behind
- [1022](1022-dump-hangs-on-a-silent-node.md) A dump hangs on a silent node
- [1023](1023-four-partitions-silent-in-their-dumps-hold-up-a-snapshot.md) Four partitions that fall silent in their dumps hold up a snapshot (955 by another way)
- [1030](1030-dumps-after-a-move-to-a-quiet-partition-miss-the-group.md) Dumps after a move to a quiet partition miss the group
- [1046](1046-copy-in-place-under-load-goes-unnoticed.md) A copy in place goes unnoticed if commits come meanwhile
- [1060](1060-keys-saved-beside-loaded-ones-are-too-old.md) Keys that 0.2.0 saved beside loaded ones are too old
- [1094](1094-group-load-takes-a-dump-cut-at-a-namesake.md) Group load takes a dump that is cut at a namesake (the rest of 920)
- [1131](1131-dumps-around-a-whole-move-miss-the-group.md) Dumps of two directories both miss a group that moves between them
- [1143](1143-dump-of-groups-fails-on-a-bad-watermark.md) A dump of groups fails on a bad inode of `watermark`
- [1189](1189-lone-restart-stops-dumps-of-a-senders-directory.md) A restart of a lone node stops `dump --dir` of other partitions for five minutes (new with 1122)
- [1214](1214-dump-refuses-after-its-receivers-move.md) A quiet group's dump is refused after its receivers move (a regression of 1194, 20c99f1f)
- [1250](1250-stale-sealed-dump-drops-a-moved-range.md) `dump --groups --sealed --allow-stale` exits with 0 without a range that its source still keeps (a regression of 1223, 1ae8cb9d)
- [1709](1709-dump-of-a-lost-node-lacks-its-last-saved-commits.md) The manual's rescue after a recovery missed the commits that were lost
- [1722](1722-load-ignores-a-misspelled-field.md) `load` ignores a misspelled field, and exits 0
- [1749](1749-load-with-max-stale-skips-a-deleted-key.md) `load --max-stale` reports success, and leaves a key out
- [1796](1796-load-cannot-replace-large-values-under-a-hold.md) `load --overwrite` never ended in a held group with larger values
- [1851](1851-placement-misses-a-quota-that-comes-later.md) Placement starts under a quota that came after the node's start
- [1855](1855-load-takes-a-younger-key-for-its-own.md) `load` takes a younger key for one that it has just written
- [1859](1859-rust-feed-and-dump-lack-the-lane-with-no-name.md) A Rust mirror or dump of some lanes lacked the lane with no name
- [1887](1887-gevent-misses-the-end-of-a-tests-first-child.md) A test under gevent waited for ever for a child that had ended
- [1912](1912-second-load-of-a-group-writes-its-keys-again.md) A second load into a group writes its keys again
- [1929](1929-dump-of-a-full-node-loses-its-snapshot.md) A dump of a full node can lose its snapshot
- [2004](2004-replay-after-a-lost-historys-dump-applies-twice.md) After a cluster's restore, a group that is brought forward again gets replays twice
- [2012](2012-test-of-a-slow-leader-fails-under-load.md) The test of a slow leader failed on a crowded machine

## Feeds and observers (92)

- [7](007-feed-in-install.md) A feed on a replica's directory gave a commit that was never saved
- [8](008-observer-fresh-behind-an-unreturned-root.md) An observer said fresh while it lagged the node without bound
- [16](016-scan-cursor-leaves-its-range.md) A scan's cursor replaced its bound
- [34](034-observer-misses-swap.md) A paused observer missed a swap for an older copy
- [35](035-observer-in-time-namespace.md) An observer in a time namespace called an old root fresh
- [36](036-watch-hides-staleness.md) `watch --dir --no-follow` did not say stale when it had nothing to print
- [42](042-watch-next-skips-a-bad-batch.md) `Watch::next` skipped a batch that it could not parse
- [67](067-each-feed-keeps-a-batch.md) Each feed kept its own copy of the last batch
- [68](068-feeds-block-their-client.md) Feeds blocked their own client's commits and reads
- [69](069-shard-feed-never-starts.md) A feed of some shards that was far behind never started
- [72](072-reader-keeps-store-from-opening.md) A reader could keep a store from opening
- [81](081-feed-fails-on-rebuilt-leader.md) A feed got `too_old` from a rebuilt leader
- [130](130-watch-says-fresh-far-behind.md) `watch --dir` printed `"stale":false` on commits that were 23 s behind
- [132](132-since-prints-earlier-commits.md) `watch --dir --since` printed earlier commits if the directory was behind
- [149](149-feed-stays-on-hung-leader.md) Feeds stayed on a leader whose disk hung, and said idle
- [155](155-python-watch-without-deadline.md) Python's `watch` had no deadline while it opened
- [156](156-feed-crashes-subprocesses.md) Beside a Python feed, children of `subprocess.run(user=...)` crash
- [201](201-dropped-names-grow-for-ever.md) Each client name without `since` cost memory and disk for ever
- [203](203-since-says-too-old.md) `watch --addr --since` said `too_old` though history had every later commit
- [207](207-watch-takes-a-foreign-cursor.md) `watch --addr --no-follow` exited 0 for another store's cursor
- [223](223-python-feed-loses-its-shards.md) A Python feed gave all shards once it had opened again
- [233](233-reader-hides-lost-history.md) `verify` passed a lost segment while a reader held a snapshot
- [268](268-since-with-a-shard-skips-commits.md) `watch --since` with `--shard` skipped commits after a step back of the clock
- [270](270-since-says-too-old-on-a-busy-node.md) `watch --dir --since` says `too_old` on a busy node
- [285](285-passing-read-error-blanks-nodes.md) A passing read error at the start left every node blank
- [306](306-feed-too-old-during-a-restart.md) A feed got `too_old` while the only copy with its history restarted
- [309](309-since-checks-shards-late.md) `watch --since` reported a shard out of range late
- [317](317-python-feed-never-opens-on-slow-lookups.md) While name lookups were slow, a Python feed did not open
- [330](330-cancelled-watch-never-opens.md) A Rust feed never opened for a caller that kept cancelling its wait
- [331](331-python-feed-keeps-a-dead-connection.md) A Python feed stayed on one dead connection until its timeout
- [333](333-copy-that-compacts-first-is-missed.md) An observer missed a swap if the copy's run made a checkpoint with no new root, and then crashed
- [336](336-second-restart-makes-a-feed-too-old.md) A feed got `too_old` early in a second restart of the only copy with its history
- [363](363-old-absence-makes-a-feed-too-old.md) A feed got `too_old` at once in a short restart, because of an absence long ago
- [367](367-read-error-at-open-ends-a-pin.md) A read error during an open ended a reader's pin
- [391](391-split-partition-takes-its-twins-cursor.md) A partition that was split from one store took its twin's feed cursors
- [400](400-feed-gives-an-old-error.md) A Rust feed gave an old error to a caller that came back later
- [427](427-forked-child-ends-its-parents-pin.md) A forked child that dropped an observer's snapshot ended its parent's pin
- [467](467-unlisted-run-hides-a-swap.md) A run that could not be listed hid a swap from a paused observer
- [468](468-earlier-pin-hides-lost-history.md) `verify` passed a lost segment behind an old pin
- [498](498-observers-need-to-list-the-top-folder.md) Observers failed if they could not list the store's top folder
- [499](499-restart-hides-a-lost-segment-behind-a-pin.md) A restart made `verify` pass a lost segment behind a pin
- [504](504-observer-names-damage-after-a-failed-repair.md) An observer names damage after a repair has failed on a disk error
- [547](547-python-feed-hangs-a-gevent-process.md) Under gevent, an open feed stopped the whole process
- [601](601-verify-skips-what-observers-read.md) `verify` passes a store whose observers read a damaged file
- [711](711-a-hung-read-holds-caught-up-feeds.md) A read that hangs holds every feed that has caught up
- [933](933-feed-of-no-lanes-gives-every-lane.md) A feed of no lanes gives every lane
- [935](935-pools-observer-shows-an-unreturned-root.md) A pool's observer shows a root that no caller has
- [954](954-dead-partition-restarts-a-python-snapshot-for-ever.md) Dead partition restarts a python snapshot for ever
- [955](955-four-dead-partitions-hold-up-a-snapshot.md) Four dead partitions hold up a snapshot
- [961](961-partition-zero-holds-up-a-snapshot.md) Partition zero holds up a snapshot
- [968](968-feed-dies-when-a-partition-starts-empty.md) Feed dies when a partition starts empty
- [1024](1024-silent-node-stalls-a-feeds-snapshot.md) One silent node of three stalls a feed's snapshot, with no error
- [1079](1079-feed-ahead-of-its-store-says-caught-up.md) A feed of groups that is ahead of its store says that it has caught up
- [1080](1080-feed-repeats-commits-after-a-partial-drop.md) The pool's feed repeats commits for ever after a partial drop
- [1084](1084-snapshot-after-a-cursor-gives-no-keys.md) `--snapshot` with a cursor gives no keys, and no error
- [1114](1114-mover-reopens-its-feed-at-each-call.md) A mover's feed was opened again at each call
- [1151](1151-watch-of-a-prefix-gives-other-keys-on-an-older-node.md) Watch of a prefix gives other keys on an older node
- [1157](1157-lock-outlives-a-killed-writer.md) The lock outlives a killed writer
- [1219](1219-snapshot-ends-at-one-damaged-copy.md) A feed with a snapshot ends at one replica's damaged table
- [1220](1220-unread-snapshots-pass-the-memory-bound.md) Each unread snapshot of a feed takes 4 MiB of its node, without bound
- [1284](1284-snapshots-from-before-the-upgrade-go-unnoticed.md) A machine that went back to 0.5.0 with its disk served old data
- [1346](1346-feeds-never-catch-up.md) Feeds that fell behind together never caught up, and said nothing
- [1347](1347-feeds-searches-fill-their-connection.md) Thousands of feeds each searched for the new leader, and kept each other from finding it
- [1372](1372-async-feed-ends-in-silence.md) An async feed ends in silence after a wait for it timed out
- [1520](1520-feeds-pass-the-gateways-memory.md) Feeds of large commits take a gateway past its memory bound
- [1563](1563-feeds-take-a-holds-removal-for-a-drop.md) Feeds take the removal of a group's last hold for a dropped copy
- [1670](1670-stale-read-goes-back-behind-a-feed.md) A stale read missed what its own client had seen in a feed
- [1713](1713-snapshots-with-the-last-release-serve-old-data.md) Three snapshots with the last release served old data
- [1719](1719-cut-snapshot-looks-whole-over-http-1-0.md) A snapshot that was cut short looked whole over HTTP/1.0
- [1735](1735-chat-recipe-lists-only-some-chats.md) The recipe `chats` cut a long list in silence
- [1752](1752-reader-of-one-group-deposes-the-leader.md) A certificate that could only read one group deposed a partition's leader
- [1771](1771-feed-that-saves-each-cursor-falls-ever-further-behind.md) A feed whose consumer saves each cursor falls ever further behind
- [1790](1790-stale-reader-waits-for-commits-that-it-never-saw.md) A stale reader stops when home is lost, for a commit that it never saw
- [1799](1799-gateway-refuses-its-own-cursor-after-many-moves.md) After many moves, a gateway refused the cursor that it had given
- [1800](1800-snapshot-of-a-scattered-pool-fails.md) A snapshot of a pool with scattered ranges failed as `too_old`
- [1801](1801-mirror-of-many-lanes-spins-for-ever.md) A feed of 7,000 lanes said `too_old`, and its mirror spun for ever
- [1802](1802-steady-slow-reader-is-cut-off.md) A gateway cut off a reader that never paused
- [1803](1803-polled-async-feed-never-gets-a-commit.md) An `AsyncClient`'s feed that was polled with short waits never gave a commit
- [1804](1804-feed-waits-for-the-dead-target-of-a-cancelled-move.md) A group's feed waited for a partition that the group had never reached
- [1826](1826-many-snapshots-pass-the-gateways-memory.md) Many feeds take a gateway to twice its `--memory`
- [1839](1839-gateways-feed-hides-a-dead-partition.md) Over HTTP, a feed of all groups never said that a partition was down
- [1841](1841-http-feed-has-an-op-that-the-manual-lacks.md) A feed over HTTP had an op that the manual did not name
- [1861](1861-mirrors-of-many-chats-use-up-the-descriptors.md) A mirror for each chat used up its process's descriptors
- [1898](1898-namesake-stops-a-commit-whose-since-shows-it-is-new.md) A namesake stops a commit whose `since` shows that it is new
- [1964](1964-three-scripts-miss-their-faults.md) Three scripts of open bugs can miss their faults
- [1968](1968-test-sets-up-within-half-a-second.md) A test gives its set-up half a second
- [1976](1976-feed-behind-a-proxy-waits-for-ever-for-a-silent-node.md) Behind an HTTP/2 proxy, feeds, snapshots and dumps wait for ever for a silent node
- [1979](1979-old-cursor-of-other-lanes-gets-no-snapshot.md) A cursor that 0.6.0 has given takes new lanes with no snapshot, and says `caught_up`
- [2009](2009-dead-partitions-snapshots-take-a-gateways-turns.md) A dead partition's snapshots take a gateway's turns and room from sound groups
- [2014](2014-slow-readers-keep-the-room-of-large-commits.md) Slow readers keep the room in which others' commits are received
- [2015](2015-waiting-snapshots-poll-every-partition.md) Each snapshot that waits for a gateway's turn polls every partition
- [2028](2028-ended-slow-readers-keep-their-messages.md) A slow reader's stream that is ended keeps its message, so a node's memory grows by 90 MB a second

## Moves and retirement (80)

- [113](113-moved-lone-node-loses-commits.md) The manual's move of a lone node lost commits
- [320](320-unreadable-map-revives-a-superseded-node.md) A passing read error of the map revived a superseded node
- [380](380-bad-sector-leaves-two-copies-for-ten-seconds.md) A bad sector keeps its copy closed for 10 s before the repair
- [389](389-stopped-lone-node-cannot-move.md) A lone node that was stopped in order after an expiry or a crash could not be moved
- [392](392-unreadable-spare-revives-a-superseded-node.md) A superseded node served again if its map was wrong and the spare unreadable
- [440](440-abandoned-growth-cannot-move.md) A node whose growth was abandoned cannot be moved as a lone node is
- [459](459-damaged-maps-revive-a-superseded-node.md) Damage to both copies of the map revived a superseded node
- [713](713-client-never-leaves-a-retired-partition.md) A client never leaves a retired partition
- [715](715-cluster-up-fails-after-a-retirement.md) `cluster up` fails after a retirement
- [910](910-clock-step-drops-a-moved-copy.md) A clock step drops a moved copy that no backup has
- [922](922-retry-of-a-saved-commit-is-refused-as-moved.md) The retry of a saved commit is refused as moved
- [937](937-retired-partition-pages-for-ever.md) Retired partition pages for ever
- [956](956-group-with-large-values-cannot-move.md) A group with large values cannot move
- [957](957-idle-client-is-stranded-by-a-retirement.md) An idle client is stranded by a retirement
- [959](959-move-never-ends-after-many-client-names.md) A move never ends after many client names
- [962](962-retired-node-restarts-for-ever.md) Retired node restarts for ever
- [972](972-move-rate-takes-a-bare-number.md) Move rate takes a bare number
- [973](973-move-turns-an-unchanged-commits-receipt-into-a-refusal.md) A move turns an unchanged commit's receipt into a refusal
- [979](979-retirement-leaves-a-commit-unknown-for-ever.md) A retirement leaves a commit unknown for ever
- [997](997-move-back-says-already-there.md) Move back says already there
- [998](998-move-makes-a-saved-commits-retry-invalid.md) A move makes a saved commit's retry invalid
- [1003](1003-retry-after-a-move-is-fenced-for-ever.md) A retry after a move is fenced for ever
- [1006](1006-second-revival-has-lower-seqs.md) A second revival has lower seqs
- [1007](1007-scattered-range-cannot-be-dropped.md) A scattered range can be neither dropped nor cancelled
- [1012](1012-dead-partition-keeps-a-cancelled-move-sealed.md) A dead partition keeps a cancelled move sealed
- [1014](1014-former-partitions-outage-fails-a-moved-groups-request.md) A former partition's outage fails a moved group's request
- [1015](1015-reconcile-cuts-a-linger-short.md) A reconcile cuts a linger short
- [1041](1041-move-from-an-older-release-stays-sealed.md) Move from an older release stays sealed
- [1048](1048-retry-is-told-moved-by-its-groups-owner.md) A retry is told `moved` by its group's owner
- [1068](1068-retire-says-emptied-before-the-last-take.md) `cluster retire` says `emptied` while the partition has a range's only complete copy
- [1070](1070-reconcile-beside-a-move-revives-a-healthy-group.md) `cluster reconcile` beside a move revives a healthy group
- [1072](1072-move-into-a-damaged-free-shard-never-ends.md) A move into a damaged free shard never ends, and `--timeout` does not end the command
- [1073](1073-one-damaged-table-stops-a-retirement.md) One damaged table keeps every range in a retiring partition
- [1075](1075-move-ignores-the-linger-of-a-second-command.md) `cluster move --linger 1h` exits 0, and the source drops its copy at once
- [1076](1076-retirement-cancels-a-move-between-others.md) A retirement cancels a move between two other partitions, "after a recovery"
- [1083](1083-damage-is-called-invalid-after-partition-zero-retires.md) Damage was called `Invalid` once partition 0 was retired
- [1087](1087-lone-node-waits-for-a-dead-former-target.md) A lone pooled node that restarts waits for a dead partition that shares none of its ranges
- [1098](1098-refused-commit-runs-after-a-move.md) A refused commit was saved when it was repeated after a move
- [1121](1121-move-cancelled-after-its-seal-never-thaws.md) A move that is cancelled after its seal leaves its groups unserved
- [1128](1128-controllers-move-cancels-an-operators.md) An operator's move was cancelled for one of the controller's
- [1163](1163-move-never-seals-beside-steady-callers.md) A move to a slow target never ends beside steady callers
- [1164](1164-late-seal-cancels-an-operators-move.md) A move that has given way still cancels the operator's
- [1165](1165-retirement-that-gave-way-rests-ever-longer.md) A retirement that has given way to an operator's moves rests ever longer
- [1166](1166-two-retirements-leave-no-partition.md) Two retirements at once leave no partition to take the groups
- [1180](1180-move-to-a-slow-target-never-seals.md) Move to a slow target never seals
- [1182](1182-controller-overtakes-a-move-whose-target-is-away.md) Controller overtakes a move whose target is away
- [1183](1183-controllers-seal-cancels-an-operators-move.md) Controllers seal cancels an operators move
- [1186](1186-ranges-waits-for-a-partition-that-was-never-created.md) `ranges` waits for a partition that was never created
- [1195](1195-move-chases-appends-for-ever.md) A move chases appends for ever
- [1196](1196-balancing-move-seals-before-a-bursts-backlog.md) A short burst of writes takes a moving range out of service for 39 s
- [1197](1197-operators-move-seals-before-a-bursts-backlog.md) Operators move seals before a bursts backlog
- [1198](1198-earlier-move-overturns-a-later-one.md) An overridden move books itself again, and undoes the operator's later move
- [1200](1200-move-that-callers-outrun-never-ends.md) The move of a larger range never ends while callers outrun its target
- [1201](1201-place-that-was-moved-back-forks-a-sound-store.md) A place that was moved away and back forks a sound store (a regression of 1113, cd331195)
- [1207](1207-retirement-waits-for-a-third-partition.md) `retire` fails beside a third partition that is down, and names other causes
- [1212](1212-balancing-move-fills-its-sources-disk.md) REGRESSION of 1196 (8523d3e7): the cluster's own move fills its source's disk, and slows the groups that stay
- [1213](1213-light-rounds-seal-before-a-large-commit.md) Not a regression (1196 by another way): one large commit still seals a group for 50 s
- [1215](1215-earlier-move-overturns-a-move-back.md) Not a regression (the rest of 1198), minor: an overridden move still undoes a move back to its source
- [1218](1218-remembered-moved-lets-a-commit-pass-a-later-one.md) A remembered `moved` let a commit be saved behind a later one of its client
- [1224](1224-revival-lowers-seqs-after-a-move.md) A recreation takes a group's `seq`s and append numbers backward, after another group moved in
- [1225](1225-compact-misses-a-moves-target.md) `compact --group` succeeds during a move, and the target keeps the deleted value
- [1238](1238-look-up-is-told-moved-after-a-neighbours-move.md) After a neighbour's move, the look-up of an unknown commit never got a verdict
- [1253](1253-move-gives-an-append-another-tenants-number.md) REGRESSION from 1168's fix: after a move, an append shows an erased tenant's number, and is not told its key
- [1254](1254-prefix-that-ends-like-a-floor-reuses-numbers.md) REGRESSION from 1168's fix: a caller's prefix that ends in `!floor-` uses numbers again
- [1255](1255-move-after-a-revival-reuses-append-numbers.md) REGRESSION from 1224's fix: after a revival, a move makes `append` use numbers again
- [1258](1258-move-under-steady-writes-goes-on-for-minutes.md) Not a regression (the rest of 1200): a move of 6 MB neither ends nor is cancelled in 150 s
- [1290](1290-move-forgets-a-number-of-the-last-release.md) A move forgets a number that 0.5.0 kept of an emptied prefix (the rest of 1168)
- [1291](1291-revival-on-the-last-release-reuses-numbers.md) A revival beside 0.5.0 gave the keys of lost appends out again
- [1331](1331-move-is-refused-for-itself.md) `cluster move` was refused for its own move
- [1581](1581-simulator-loses-a-starting-node.md) The simulator panics when a storm stops a node that is only starting
- [1775](1775-one-commit-in-a-move-stops-its-target.md) One large commit of a moving group stops the whole target partition
- [1776](1776-one-slow-follower-stops-balancing-and-retirement.md) One slow or full follower stops its partition's balancing and retirement
- [1777](1777-moves-of-small-groups-use-up-their-targets-room-for-names.md) Moves of small groups use up their target's room for client names
- [1780](1780-move-waits-on-damage-that-nobody-is-told-of.md) A move waits on damage in its source's history, and nothing repairs it
- [1781](1781-retirement-never-ends-with-a-dead-node.md) A retirement never ends if one of its partition's machines is dead
- [1795](1795-many-holds-and-a-move-stall-other-groups.md) With many holds, a move stalled a partition's other groups
- [1907](1907-deleting-timed-keys-in-a-move-deposes-leaders-without-end.md) One commit that deleted many timed keys in a move deposed the target's leaders without end
- [1941](1941-script-asks-before-names-take-their-room.md) A script asks before moved names take their room
- [1950](1950-moved-groups-commits-wait-for-its-silent-old-partition.md) A moved group's commit ended unknown if its old partition had fallen silent
- [2017](2017-retired-leader-keeps-values-under-a-short-history.md) A retired leader keeps its values if `--history` is under ten seconds

## Retries (70)

- [2](002-punch-leaves-the-cache.md) On btrfs, one failed write lost a saved commit and applied a refused one
- [13](013-upgraded-identity-drops-commit.md) In a store from 0.1.0, a different commit under a used identity got a receipt and was dropped
- [89](089-last-receipt-is-forgotten.md) A quiet client's only receipt was forgotten after 21 s of other traffic
- [99](099-fork-gives-a-false-receipt.md) Python gave a receipt for a commit that was never applied
- [105](105-saved-retry-called-invalid.md) The Rust client called the retry of a saved commit invalid
- [106](106-highest-number-says-refused.md) The retry of a saved commit numbered 2^64-1 was called refused
- [131](131-held-receipt-not-returned.md) An observer said fresh without a commit whose caller held the receipt
- [137](137-retry-runs-after-restart.md) After a restart, a repeated commit that had changed nothing ran after all
- [167](167-sole-voter-says-unknown.md) A partition of one said *unknown* for a write that it had voided
- [195](195-receipts-pass-the-memory-budget.md) A full table of receipts passes a small memory budget
- [209](209-python-large-unknown-blocks-all.md) After a commit too large for its link, a Python client never committed again
- [224](224-fresh-receipts-are-dropped.md) The retry of a commit that was saved milliseconds ago was answered *unknown*
- [225](225-refusals-outlast-timeouts.md) After a spell of timeouts, a healthy node refused changes for as long again
- [229](229-python-spends-the-callers-identity.md) Python used up its caller's identity on an empty commit
- [245](245-upgrade-leaves-commits-unknown.md) An upgrade from 0.1.0 under load ends the commits in flight as *unknown*
- [257](257-python-uploads-every-retry.md) Python uploaded an unknown commit once for each retry
- [275](275-conflict-repeats-as-refused.md) After a restart, the retry of a conflict is refused
- [280](280-cancelled-commit-with-identity-passes.md) In Python, a cancelled commit with an identity landed behind the next one
- [311](311-finding-out-applies-an-unknown-commit.md) After a restart, finding out about an `Unknown` Python commit applied it over a later one
- [335](335-refused-stand-in-frees-an-unknown-commit.md) After a disk error and a restart, finding out applied an `Unknown` Python commit over a later one
- [342](342-node-refuses-the-folder-it-asked-for.md) A node refused the folder that it had asked for
- [346](346-conflict-frees-its-unknown-group.md) Finding out about one `Unknown` Python commit let another of its group apply over a later one
- [354](354-rust-uploads-every-retry.md) The Rust client uploaded an unknown commit once for each retry
- [362](362-unchanged-commit-frees-an-unknown-one.md) A later Python commit that changed nothing freed an `Unknown` one
- [379](379-trim-hides-a-refused-commit.md) A checkpoint could hide a refused commit's bytes from recovery
- [381](381-rewrites-are-refused-on-a-half-empty-disk.md) Rewrites were refused as `disk_full` on a small disk that was half empty
- [394](394-retries-behind-another-upload.md) The Rust client uploaded each retry if another commit was ahead of the first attempt
- [395](395-stand-in-is-left-out-of-the-record.md) Behind many conflicts, or on a full disk, finding out applied an `Unknown` Python commit over a later one
- [437](437-resent-commit-passes-a-later-one.md) After a crash, the Rust client could apply a failed commit behind a later one
- [460](460-new-lone-partition-serves-unknown.md) A new lone partition saved commits before any other node knew of it
- [484](484-add-replicas-rerun-is-refused.md) A prompt rerun of `add-replicas` was refused
- [485](485-rust-retry-never-finds-out.md) A Rust retry never learned its outcome if the upload took longer than `timeout`
- [505](505-puts-refused-while-a-merge-makes-room.md) Puts were refused while background work was making room for them
- [545](545-hex-name-applies-a-conflict.md) Under a name of 24 hex digits, a conflict applied when it was repeated
- [546](546-hex-name-reuses-an-identity.md) Under a name of 24 hex digits, two commits got receipts under one identity
- [548](548-denied-try-lets-an-unknown-commit-pass.md) After a denied try, an `Unknown` Python commit applied behind a later one
- [579](579-unknown-descent-is-called-a-fork.md) A store that could not show its descent was said to have parted
- [721](721-retry-gets-another-commits-root.md) A retry gets another commit's root
- [722](722-groups-commit-runs-behind-a-later-conflict.md) A group's commit runs behind a later one that conflicted
- [901](901-repeated-conflict-replaces-a-later-value.md) A repeated conflict replaces a later value
- [903](903-resent-unknown-commit-passes-a-later-one.md) Finding out about an unknown commit applies it behind a later one
- [925](925-saved-commit-is-called-refused-after-its-group-left.md) A saved commit is called refused after its group has left
- [934](934-other-partitions-client-calls-a-saved-commit-refused.md) Another partition's client calls a saved commit refused
- [976](976-refused-init-has-made-partition-zero.md) Refused init has made partition zero
- [996](996-former-partitions-disk-error-calls-a-saved-commit-refused.md) A former partition's disk error calls a saved commit refused
- [1077](1077-another-program-gets-the-whole-reserve.md) Another program gets the whole reserve
- [1081](1081-other-pool-calls-a-saved-commit-refused.md) Another pool called a group's saved commit refused
- [1115](1115-looked-up-conflict-runs-after-a-restart.md) A commit that was called a conflict ran after a restart
- [1125](1125-other-pool-refuses-an-unsent-retry.md) Another pool calls a saved commit refused (1081 by another way in; minor)
- [1126](1126-timed-out-conflict-runs-after-a-restart.md) A timed-out commit that was called a conflict runs after a restart (the rest of 1115)
- [1133](1133-refused-after-an-outage-runs-after-a-restart.md) Refused after an outage runs after a restart
- [1147](1147-retries-with-no-born-never-end.md) On a quiet store, the retries of a commit with no `born` never ended
- [1248](1248-late-call-costs-a-stopping-node-its-last-answers.md) A late call costs a stopping node its last answers
- [1257](1257-identity-made-after-a-growth-stays-unknown.md) REGRESSION from 1185's fix (mild): an identity made after a growth stays *unknown*
- [1280](1280-retry-with-no-born-writes-a-record.md) The retry of a commit with no `born` writes a record, though it changes no shard
- [1470](1470-gateway-refuses-a-saved-commits-retry.md) The gateway called the retry of a saved commit `refused`
- [1641](1641-a-hold-leaves-a-keyed-commit-unknown.md) A legal hold leaves a commit with an idempotency key unknown
- [1717](1717-saved-transaction-is-called-invalid.md) A saved `transact` was told that it was not applied
- [1745](1745-refused-commit-comes-back-with-the-lost-nodes.md) A refused commit came back with the lost nodes
- [1758](1758-other-groups-identities-refuse-a-tenants-commits.md) Identities that were used in other groups refuse a tenant's commits
- [1834](1834-conflict-names-no-key-under-long-names.md) With UUIDs for names, a failed `add` names no key
- [1854](1854-namesakes-dropped-receipts-leave-a-tenants-commit-unknown.md) A tenant's commit is unknown if a namesake has dropped the receipt for its number
- [1863](1863-fixed-number-in-flight-is-refused-beside-light-groups.md) A fixed number of commits in flight was refused as overload beside light groups
- [1864](1864-rust-loader-is-refused-outside-partition-0.md) A Rust loader that awaited `ready()` was refused outside partition 0
- [1885](1885-conflict-under-a-hold-names-no-key.md) The conflict of a commit that ended too much named no key
- [1932](1932-held-trim-beside-large-values-is-a-conflict.md) A held group's range delete is a conflict at 64 MiB, where the manual gives 1 GiB, if large values that stay lie between those that it ends
- [1937](1937-rescue-of-a-lost-node-is-refused.md) The rescue of a lost node's group is refused
- [1971](1971-old-leader-calls-a-saved-keyed-commit-a-conflict.md) In mid-upgrade, the repeat of a saved keyed commit was a conflict
- [1987](1987-pipelined-keyed-try-applies-late.md) A keyed try that waits behind pipelined requests applies a second time
- [1994](1994-fixed-callers-are-refused-beside-slow-disks.md) A fixed number of callers is refused as an overload while disks are very slow

## Clients and the gateway (89)

- [41](041-python-close-hides-outcome.md) Python's `close` hid the outcome of a commit in flight
- [61](061-client-misses-growth.md) Clients of a one-node partition missed its growth
- [73](073-callback-panic-ends-the-client.md) One panic in a callback ended a Rust client and its clones
- [100](100-fork-loses-frames.md) In a Python process that forks, feeds skipped commits and saved commits raised `Invalid`
- [101](101-client-saves-into-another-cluster.md) Both clients saved into another cluster that had one of their first addresses
- [102](102-apply-reorders-after-forgotten.md) `apply --dir` applied lines out of order after an *unknown*
- [110](110-python-partition-none-is-zero.md) Python's `partition(None)` saved into partition 0
- [153](153-python-stays-with-a-stranger.md) A Python client left its partition for a stranger at a retired address
- [154](154-python-default-needs-its-seed.md) A Python client could depend on its first address for good
- [175](175-apply-refuses-many-conditions.md) `apply` refused lines with many conditions
- [181](181-python-waits-on-other-partitions.md) Silent nodes of other partitions held up a Python request for 30 s
- [182](182-apply-times-out-in-its-own-queue.md) `apply` failed lines as unknown on a healthy node
- [183](183-python-on-a-slow-link.md) Python could not get an answer that took 4 s to arrive
- [184](184-null-guards.md) `null` in `apply` dropped a guard
- [190](190-broken-utf16-is-altered.md) `apply` altered UTF-16 input that was not valid
- [194](194-forgotten-client-stays-forgotten.md) A Rust client that the store had forgotten got *unknown* for every new commit
- [202](202-apply-refuses-wide-reads.md) `apply` refused wide reads after narrow ones
- [219](219-new-clients-shun-an-old-single-node.md) The clients took the only node of a 0.2.0 partition for a stranger
- [221](221-python-takes-up-an-unusable-key.md) Python dropped a working certificate for one with an Ed25519 key
- [228](228-python-cuts-its-own-long-answer.md) Python never got an answer that took over 30 s, whatever its timeout
- [240](240-seq-at-is-late-on-an-old-node.md) A new client's `seq_at` was late on a node of 0.2.0
- [252](252-python-order-behind-a-balancer.md) Behind a balancer, a cancelled Python commit overwrote a later one
- [256](256-rust-large-commit-blocks-all.md) After a large commit on a slow link, a Rust client never committed again
- [261](261-python-redials-during-a-slow-lookup.md) While name lookups were slow, one pause of a node stopped a Python client
- [308](308-python-takes-rsa-pss-key.md) Python dropped a working certificate for one with an RSA-PSS key
- [316](316-python-drops-its-connection-without-dns.md) While the name server was down, one slow answer stopped a Python client
- [345](345-python-waits-on-its-dead-connection.md) A Python request failed though its node had been back for 12 s
- [349](349-slow-uploads-evict-each-other.md) Five slow uploads evicted each other, and none arrived
- [369](369-python-keeps-a-connection-that-never-opened.md) After an earlier pause, a short outage stalled a Python client for 21 s
- [396](396-python-crawls-over-a-long-round-trip.md) Over a long round trip, Python's requests took several times as long as with 5e87bd0
- [397](397-timeout-gives-an-empty-reason.md) Python's message of a timeout had an empty reason
- [398](398-stale-refusal-denies-a-request.md) A denial that was over failed one more Python request
- [407](407-fork-during-open-keeps-the-lock.md) A child that was forked while the store opened kept its lock
- [411](411-fork-during-open-shares-the-lock.md) A fork between the open of a lock file and its lock still shared the lock
- [415](415-python-redials-a-slow-link-for-ever.md) Where a round trip took over a second, Python dropped each working connection
- [455](455-async-client-swallows-ctrl-c.md) `AsyncClient` swallowed a cancellation that came while its task ran
- [473](473-python-resends-under-a-new-fence.md) Python sent a given-up commit again under a new fence, and it landed behind a later one
- [481](481-async-client-serves-nothing-under-overload.md) Under a lasting overload `AsyncClient` served nothing, and it is slow to recover from an outage
- [494](494-failed-appends-stall-a-client.md) Each failed `append` stalled a Rust client with several names
- [551](551-python-closes-a-daemons-files.md) An inherited Python client closed a daemon's files
- [552](552-python-finalizer-hangs-the-client.md) A request from a finalizer hung the Python client
- [553](553-python-finalizer-hangs-the-exit.md) A request at the interpreter's exit hung the process
- [554](554-python-client-upsets-its-host.md) The Python client's threads upset some programs
- [703](703-python-partial-patch.md) Under a partial gevent patch, a Python call stops all greenlets
- [704](704-greenlet-across-a-fork.md) A greenlet that waits across a fork hangs in the child
- [821](821-a-quick-answer-delays-a-cancellation.md) A quick answer delayed an async task's cancellation
- [822](822-typescript-commit-shares-buffers.md) A TypeScript commit shared its caller's buffers
- [823](823-a-fork-copies-a-name-that-is-being-interned.md) A forked child hung on a name that its parent was interning
- [952](952-client-never-finds-a-group-that-left-partition-zero.md) A client never finds a group that left partition 0
- [1011](1011-childs-exit-hangs-the-parents-async-client.md) Childs exit hangs the parents async client
- [1033](1033-old-client-cannot-send-a-groups-guarded-commit.md) A client of 0.4.0 could not send a group's guarded commit
- [1100](1100-promise-passes-for-options.md) TypeScript takes a promise for a commit's options
- [1148](1148-one-tenants-names-shut-out-its-neighbours.md) One tenant's client names shut its neighbours out of new names (the rest of 201)
- [1152](1152-older-clients-conditional-commits-are-all-invalid.md) Older clients conditional commits are all invalid
- [1190](1190-many-unsaved-names-shut-out-all-clients.md) NEW with 1147's fix: after many unsaved commits, no ordinary client can commit, even after a restart
- [1345](1345-one-name-for-all-nodes-stays-with-the-first.md) A client that was given one name for all nodes stayed with the first
- [1370](1370-dead-partition-freezes-the-client.md) One dead partition freezes a client's requests to healthy ones
- [1718](1718-apply-ends-a-groups-scan-early.md) `apply` ended a group's scan early if the names were long
- [1727](1727-paused-gateway-applies-a-keyed-commit-twice.md) A gateway that was paused for 11 minutes applied keyed commits again
- [1728](1728-smaller-gateway-calls-a-saved-commit-invalid.md) A gateway with less memory called a saved commit's retry invalid
- [1729](1729-denied-gateway-calls-a-saved-commit-invalid.md) A gateway whose own certificate was denied called a saved keyed commit invalid
- [1730](1730-one-callers-large-read-makes-other-tenants-reads-invalid.md) One caller's large read made other tenants' reads invalid
- [1731](1731-request-with-no-group-has-allowed-ones-denied.md) A request with no group had a client's allowed requests denied
- [1753](1753-tenants-random-names-shut-out-its-neighbours.md) A tenant's random client names shut its neighbours out of new names
- [1761](1761-one-duration-crashes-a-gateway.md) One request's duration crashed a gateway
- [1766](1766-clients-keep-their-link-full-after-a-short-cut.md) After a short cut, clients keep their own link full
- [1767](1767-client-sheds-for-ever-after-a-slow-spell.md) After one slow spell, a client refuses most commits for good
- [1768](1768-new-clients-find-no-groups-while-a-zone-is-silent.md) While a zone is silent, new clients of a large pool find no groups
- [1769](1769-client-spins-for-long-after-a-short-pause.md) After a short pause, a busy client spins and saves nothing for seconds
- [1770](1770-client-is-stranded-if-its-node-dies-in-its-first-second.md) A client is stranded if its one node dies in its first second
- [1817](1817-lossy-clients-depose-sound-leaders.md) A few clients with a lossy link depose sound leaders again and again
- [1818](1818-cut-off-client-dials-the-whole-pool.md) A client that hears nothing dials every node of the pool, again and again
- [1829](1829-ids-make-a-gateways-callers-take-turns.md) Commits with an `id` make all of a gateway's callers take turns
- [1832](1832-stopping-gateway-drops-a-taken-request.md) A stopping gateway dropped a request that it had taken
- [1840](1840-resumed-mirror-ends-in-an-outage.md) A resumed `mirror` ended with an error in an outage
- [1853](1853-client-adopts-a-stranger-by-its-own-clusters-map.md) A client adopts a stranger by its own cluster's map
- [1857](1857-rust-transaction-writes-to-another-lane.md) A Rust transaction wrote to another lane than its commit named
- [1860](1860-rust-keyed-commit-applies-behind-a-later-call.md) In Rust, a keyed commit applied behind a later call
- [1862](1862-apply-fails-for-groups-at-a-plain-partitions-node.md) `apply` failed for lines with groups at a plain partition's node
- [1865](1865-rust-loader-times-out-when-its-tenure-changes.md) A Rust loader's queue was refused when its range got a new tenure
- [1874](1874-one-callers-waiting-id-still-holds-up-a-gateways-other-callers.md) A commit that waited for its name still held up a gateway's other callers (the rest of 1797)
- [1878](1878-callers-that-gave-up-fill-a-gateway-in-one-partitions-outage.md) Callers that had given up filled a gateway in one partition's outage
- [1879](1879-test-sends-before-its-gateway-has-stopped.md) A test sent its request before its gateway had stopped
- [1896](1896-unoptimized-mirror-overflows-its-stack.md) An unoptimized Rust program's mirror overflowed its stack
- [1900](1900-new-gateway-takes-a-saved-commit-for-another.md) Across the upgrade, a gateway takes the repeat of a saved keyed commit for another commit
- [1943](1943-keyed-try-of-a-suspended-gateway-applies-late.md) A suspended gateway's keyed try outlived its record, and applied twice
- [1978](1978-far-client-sheds-for-ever-after-a-slow-spell.md) After one slow spell, a client whose commits take over 250 ms refuses most of them for good
- [1984](1984-far-client-is-held-to-one-window.md) After a planned switch, a busy client failed requests
- [1990](1990-mirror-ends-while-its-client-sheds-reads.md) A group's mirror ends at once if its client is shedding reads

## Upgrades (11)

- [45](045-small-clock-jumps-of-0-1-0.md) Small clock jumps that 0.1.0 recorded hasten expiry after the upgrade
- [200](200-status-hides-release.md) `cluster status --all` did not show the release
- [246](246-upgrade-on-a-full-disk-refuses-deletes.md) A node that was upgraded on a full disk refused every delete for 30 s
- [919](919-upgrade-drops-a-garbled-last-record.md) An upgrade drops a garbled last record
- [1013](1013-upgrade-refuses-a-seeded-partition-its-place.md) After an upgrade, a seeded partition's copies are refused their destination
- [1106](1106-copy-from-before-the-upgrade-saves-lost-commits.md) A copy from before the upgrade saves lost commits
- [1171](1171-manuals-kill-leaves-a-lone-node-that-will-not-upgrade.md) Manuals kill leaves a lone node that will not upgrade
- [1316](1316-old-recipes-break-with-no-upgrade-step.md) Three recipes of 0.4.0 broke with no step in the changelog
- [1808](1808-mended-install-never-creates-its-pool.md) A first install that `helm upgrade` mends never creates its pool
- [1883](1883-upgrade-calls-a-saved-keyed-commit-invalid.md) Across the upgrade, the repeat of a saved keyed commit was called invalid
- [1970](1970-going-back-and-upgrading-again-loses-a-value.md) Going back and upgrading again loses a value, and stops timers

## The cluster's control (107)

- [5](005-grown-node-serves-another-store.md) A node that had grown served an old or empty store for good
- [28](028-reversed-replace-says-done.md) `cluster replace NEW OLD` exited 0
- [33](033-partition-zero-has-two-orders.md) `client` and `client.partition(0)` kept two orders
- [40](040-status-invents-a-root.md) `status` invented `seq` 0 and a zero root
- [76](076-calls-recorded-unchecked.md) Cluster calls were recorded before they were checked
- [84](084-empty-partition-pages-nobody.md) A partition whose nodes came back empty paged nobody
- [85](085-interrupted-init.md) An interrupted `cluster init` could not be finished
- [111](111-stale-map-denies-a-partition.md) One node with an old map made both clients call sound commits invalid
- [112](112-full-disk-forgets-the-map.md) A superseded node on a full disk forgot the news
- [116](116-damaged-map-doubles-partition.md) After damage to a map, `add-partition` gave out a live number
- [117](117-added-partition-has-other-shards.md) `add-partition` made 4,096 shards whatever the cluster had
- [120](120-emptied-partition-never-backed-up.md) A partition that was recreated empty was never backed up
- [134](134-paused-listing-says-replaced.md) A reader that paused inside a listing said `replaced` for good
- [135](135-cluster-status-passes-a-dead-store.md) `cluster status --check` passed a lone partition that answered nothing
- [164](164-replace-doubles-a-zone.md) A `replace` during another skipped the check of zones
- [165](165-interrupted-replace.md) A `replace` whose entry was lost could not be run again
- [186](186-replace-waits-for-a-dead-third.md) `replace` of a live node did not end while another member was down
- [199](199-timeout-never-ends.md) A cluster command's `--timeout` never ended beside a failing node
- [204](204-map-is-empty-beside-a-spare.md) Rust's `map` was empty if its first address was a blank spare
- [218](218-old-partition-of-one-leads.md) An old disk that named no learner did not listen
- [236](236-missing-map-doubles-partition.md) A missing `map` was not taken from its spare
- [239](239-replace-misses-new-leader.md) `replace` made the swap, and said that it had failed
- [294](294-returning-member-seats-a-spare.md) A returning member gave an emptied spare its former seat
- [300](300-commands-believe-the-first-seed.md) Most cluster commands went by the first seed to answer
- [323](323-rerun-condemns-a-healthy-partition.md) A rerun of `cluster init` advised emptying a healthy partition
- [324](324-init-rerun-founds-a-served-partition-again.md) A rerun of `cluster init` created a partition again after it had saved commits
- [327](327-replace-rerun-fails-on-old-nodes.md) On nodes of 0.2.0, the rerun of a finished `replace` failed
- [361](361-slow-voter-holds-up-a-replacement.md) A live node is not replaced beside a slow voter
- [378](378-replace-stakes-all-on-a-slow-voter.md) `replace` gave up a healthy voter beside a slow one
- [383](383-repaired-node-is-untrusted.md) One kill during a repair stopped a partition, though the repair ended
- [408](408-read-error-lets-an-image-replace-another-store.md) A read error that passed let an image replace another store
- [420](420-rerun-keeps-a-lower-plan.md) A partition could start from less than an interrupted rerun had planned
- [424](424-map-believed-over-its-spare.md) A restart forgot news that had reached only the map's spare
- [428](428-replace-stakes-all-on-the-old-node.md) `replace` beside a slow voter staked all on the node that was leaving
- [432](432-init-override-covers-unnamed-partitions.md) `cluster init --accept-data-loss` started partitions empty that it had never named
- [434](434-status-does-not-name-the-hung-disk.md) A partition that waited for a hung disk said only "electing a leader"
- [443](443-idle-replace-never-ends-beside-a-slow-voter.md) An idle `replace` never ended beside a voter whose syncs took over 3 s
- [450](450-spare-in-ca-cuts-later-calls.md) An expired spare in `ca.pem` cuts the calls of a side that does not list its own issuer
- [452](452-two-slow-disks-keep-a-replace-from-ending.md) `replace` does not end beside two slow disks
- [456](456-drain-passes-beside-a-bad-disk.md) On a quiet partition, `drain` passed beside a failed or hung disk
- [458](458-growth-promotes-a-failed-disk.md) A quiet lone node that grew promoted a node whose disk had failed
- [461](461-alert-for-an-empty-partition-ends.md) The alert for a partition whose nodes came back empty ended after a day
- [469](469-status-forgets-damage-for-a-while.md) The status was clean while a restart checked known damage again, and after a power loss
- [475](475-busy-stream-keeps-a-replaced-role.md) A Rust client's busy stream kept the role of a replaced certificate
- [479](479-clone-s-mark-collides.md) A block-level clone that seeds a partition could still take the place over
- [483](483-abandon-says-done-and-the-growth-goes-on.md) `add-replicas --abandon` exited 0, and the growth went on
- [491](491-status-passes-a-partition-that-refuses-all.md) `cluster status --check` passed a partition that refused every commit for failing flushes
- [492](492-drain-passes-beside-failing-flushes.md) `drain` passes beside a follower whose flushes would fail, and commits then stop
- [500](500-rerun-on-a-node-in-no-cluster.md) A prompt rerun of `add-replicas` is refused if the node was in no cluster
- [501](501-status-passes-a-lone-partition-on-a-dead-disk.md) `cluster status --check` passes a lone partition whose disk takes no writes
- [502](502-restart-hides-failing-flushes-from-drain.md) A restart makes `drain` and `cluster status` forget failing flushes
- [549](549-a-proxys-status-passes-for-a-refusal.md) A proxy's status made the Rust client call a saved commit unsaved
- [557](557-init-rerun-ignores-the-catalogue.md) A rerun of `init` founded a partition that the catalogue remembered
- [716](716-a-bad-spare-blocks-every-replacement.md) A bad spare blocks every replacement
- [731](731-init-drops-one-of-two-pools-groups.md) `init` drops the groups of one of two pools
- [830](830-brakes-count-toward-a-replacement.md) Time under the brakes counts toward a replacement
- [906](906-replaced-lost-nodes-take-the-partition-back.md) Replaced lost nodes take the partition back
- [912](912-disk-from-before-growth-saves-lost-commits.md) Disk from before growth saves lost commits
- [914](914-init-rerun-founds-a-written-partition-again.md) Init rerun founds a written partition again
- [926](926-lost-nodes-overwrite-the-map.md) Lost nodes overwrite the map
- [928](928-catalogue-node-says-a-saved-key-is-absent.md) Catalogue node says a saved key is absent
- [938](938-spare-raises-a-ticket-for-ever.md) Spare raises a ticket for ever
- [939](939-one-disk-error-fails-status-for-ever.md) One disk error fails `status` for ever
- [940](940-status-gives-an-address-as-a-zone.md) Status gives an address as a zone
- [953](953-replace-without-the-catalogue-leaves-two-voters.md) Replace without the catalogue leaves two voters
- [980](980-second-replacement-removes-a-healthy-node.md) Second replacement removes a healthy node
- [986](986-files-replaced-in-place-go-unnoticed.md) Files replaced in place go unnoticed
- [1016](1016-routes-stay-old-while-the-catalogue-is-down.md) Routes stay old while the catalogue is down
- [1025](1025-groups-error-names-no-partition.md) A group's error does not name the partition that is down
- [1037](1037-repeated-failed-add-replaces-a-later-value.md) The repeat of a failed `add` replaced a later value
- [1038](1038-files-from-before-growth-copied-back-save-lost-commits.md) Files from before growth copied back save lost commits
- [1043](1043-catalogue-can-never-be-backed-up-fresh.md) Catalogue can never be backed up fresh
- [1053](1053-new-partition-is-never-witnessed.md) A new partition is never witnessed
- [1064](1064-left-copy-of-an-undone-history-replaces-a-group.md) A copy that lost a reconcile later replaces the group that was `kept`
- [1069](1069-commit-is-saved-in-its-identitys-partition.md) A commit was saved in its identity's partition, not its client's
- [1097](1097-status-waits-for-a-frozen-disk.md) `status` waits for a frozen disk
- [1118](1118-plain-partition-beside-a-pool-keeps-an-abandoned-time.md) A plain partition beside a pool takes its place over before the catalogue exists (1066 by another way)
- [1153](1153-add-partition-groups-passes-a-plain-one.md) Add partition groups passes a plain one
- [1169](1169-node-says-empty-the-only-copy-after-an-abandoned-growth.md) Node says empty the only copy after an abandoned growth
- [1170](1170-growth-that-lost-both-new-nodes-blocks-every-spare.md) Growth that lost both new nodes blocks every spare
- [1175](1175-catalogues-outage-stops-a-growing-node.md) Catalogues outage stops a growing node
- [1239](1239-sole-catalogue-takes-settings.md) A catalogue's sole survivor takes settings
- [1268](1268-an-earlier-catalogue-answers-for-a-later-one.md) With a slow clock, an earlier catalogue answers for a later one
- [1283](1283-newer-disks-do-not-bring-a-partition-back.md) Newer disks that return one at a time do not bring their partition back
- [1344](1344-slow-name-lookups-end-a-partitions-lease.md) With a follower down, slow name lookups ended a partition's lease
- [1431](1431-one-copy-leaves-a-partition-waiting-for-no-catalogue.md) After a later `--one-copy`, a partition waits for a catalogue that its cluster lacks
- [1708](1708-switch-says-swapped-of-a-partition-that-stays-at-home.md) A switch said `swapped` of a partition that stayed in the old region
- [1714](1714-disk-from-before-add-catalogue-saves-lost-commits.md) A disk from before `add-catalogue` served old data beside a catalogue that was up
- [1762](1762-one-large-commit-stops-a-gateways-partition-for-good.md) One large commit with an `id` stopped all of a gateway's commits to a partition
- [1783](1783-home-stops-when-the-catalogue-is-led-beyond-a-failed-link.md) Home stopped if the link failed while the catalogue was led in the standby region
- [1784](1784-takeover-hangs-when-the-catalogue-is-led-at-home.md) A takeover could not write to a catalogue that was led at home
- [1797](1797-one-callers-id-stops-a-gateways-healthy-partition.md) One caller's `id` stopped all of a gateway's callers on a healthy partition
- [1807](1807-grow-forgets-a-catalogue-pod-that-was-replaced.md) `cluster grow` never enrols a catalogue pod, and in the end loses the catalogue
- [1845](1845-forgotten-flag-adds-a-partition-that-cannot-go.md) `add-partition` without `--groups` gives a pool a useless partition for good
- [1847](1847-add-partition-beside-a-switch-makes-two-partitions.md) `add-partition` beside a switch makes two partitions, one in the wrong region
- [1850](1850-node-judges-the-wrong-cores-if-some-are-offline.md) A node judges the wrong cores if some CPUs are offline
- [1856](1856-disk-from-before-add-catalogue-saves-lost-commits.md) A lone disk from before `add-catalogue` or a growth serves old data while all who know better are down
- [1884](1884-held-chat-that-trims-itself-stalls-its-partition.md) A held chat that trimmed itself stalled its partition
- [1893](1893-link-failure-drops-the-standbys-that-are-being-replaced.md) A failure of the link dropped healthy standbys that were being replaced
- [1895](1895-old-lone-disk-serves-beside-a-catalogue-that-is-up.md) An old lone disk served beside a catalogue that was up, if it was not the first partition's
- [1899](1899-catalogue-leader-behind-a-closed-port-never-gives-way.md) The catalogue's leader kept its lead behind a closed port
- [1922](1922-status-blames-a-sound-disk-for-a-lease.md) `cluster status` blamed a sound disk when a lease had ended
- [1930](1930-old-lone-disk-of-a-grown-partition-serves-beside-a-catalogue.md) A lone disk from before `add-catalogue` serves old data and saves a commit that is lost, beside a catalogue that is up, if its partition has since grown
- [1945](1945-catalogues-leader-gives-way-for-being-slow.md) The catalogue's leader gave way to complaints, though it could be reached
- [1985](1985-idle-partitions-change-leaders.md) Idle partitions changed leaders on crowded hosts
- [1993](1993-new-partition-is-invalid-beside-a-cut-off-seed.md) A client calls a moved group's commits invalid while its seed is cut off. New in 0.7.0
- [1996](1996-woken-members-save-before-they-hear-the-catalogue.md) Woken members of a recreated partition saved commits that were lost, though they could reach the catalogue

## Replication (67)

- [6](006-old-sole-voter-leads.md) An old disk that said "sole voter" led beside the real leader
- [48](048-full-disks-lose-the-leader.md) Three copies on full disks lost their leader for good
- [55](055-hung-follower-never-demoted.md) A follower whose disk hung was never demoted
- [56](056-hung-leader-keeps-leading.md) A leader whose reads hung kept leading
- [60](060-damaged-member-file.md) One flipped bit in `member` needed an operator
- [94](094-replay-believes-old-memberships.md) A replaying node believed each old membership
- [98](098-sole-voter-steps-back.md) A sole voter dropped a saved commit whose shard log was damaged
- [121](121-copy-of-lone-member-takes-place.md) A copy of a one-node partition took over its backups
- [139](139-leader-cannot-send-entries.md) A leader whose large packets were dropped kept leading
- [142](142-uncarried-follower-never-catches-up.md) With `--carry-limit 0`, a follower that was away never caught up
- [143](143-fetch-never-gains.md) With a low `--fetch-rate`, a node installed image after image
- [144](144-slow-learner-never-votes.md) A learner that kept pace half a second behind never voted again
- [150](150-follower-reads-stick-to-slow-copy.md) With follower reads, dumps, proofs and feeds failed while one member lagged
- [151](151-follower-reads-never-finish-large.md) With follower reads, an answer that took a second to arrive never did
- [163](163-health-serving-while-reads-fail.md) A follower that failed every read said `SERVING`
- [166](166-sole-voter-drops-answers.md) A sole voter's clean stop left commits applied and unanswered
- [168](168-replayed-commits-count-as-new.md) Replayed commits counted as new, so keys outlived their rule
- [212](212-fetch-ends-trust.md) One kill stopped a partition while a live follower fetched an image
- [242](242-elections-pass-for-progress.md) `--timeout` never ended beside a node that was elected again and again
- [258](258-replay-never-gains-under-bursts.md) A follower that replays never gains on bursts of writes
- [273](273-deposed-leader-blocks-election.md) A rightful leader gives up its trust, and two sound nodes elect nobody
- [281](281-tunnel-named-like-a-member.md) A tunnel whose address is a member's name was refused for good
- [292](292-hung-damaged-follower-keeps-its-vote.md) A follower whose disk hung and was damaged was never demoted
- [319](319-hung-voter-blocks-elections.md) A follower whose disk hung while idle blocked every election
- [321](321-bad-sector-under-runs.md) One bad sector under `runs` had a node fetch images for ever
- [326](326-slow-voter-holds-up-a-repair.md) A damaged copy was not repaired beside a slow voter
- [329](329-fenced-off-by-the-last-try.md) A try at a deposed leader let an earlier one pass a later commit
- [357](357-hung-node-with-longest-log-blocks-elections.md) A hung node with the longest log blocked every election
- [382](382-demotion-beside-a-hung-disk.md) A voter was demoted beside one whose disk had hung
- [399](399-compact-passes-a-misnamed-member.md) `compact` succeeded though a member's name led to another member
- [423](423-demotion-beside-a-hung-leader.md) A voter was demoted beside a leader whose disk had hung
- [425](425-repaired-idle-leader-is-untrusted.md) The repaired leader of a quiet partition still lost its trust
- [448](448-old-trial-lets-a-demotion-pass.md) A trial of any age let a replacement demote beside a hung disk
- [462](462-unwritten-vote-goes-to-an-old-candidate.md) A hung disk's unwritten vote was given to candidates of 0.2.0
- [463](463-returning-member-is-believed-with-no-witness.md) A returning member is believed if no other answers
- [464](464-leader-with-failing-flushes-keeps-leading.md) A leader whose flushes failed kept leading, and its partition crawled
- [465](465-leader-on-a-dead-file-system-fails-reads.md) A leader whose file system had shut down kept leading, and failed reads
- [480](480-damaged-follower-takes-all-memory.md) A follower with a damaged log kept every later write to that shard in memory
- [487](487-no-node-catches-up-on-a-full-link.md) No node catches up while commits fill the leader's link
- [503](503-verify-during-a-replicas-first-open.md) `verify` can call a sound replica damaged after its upgrade
- [555](555-trusted-member-leads-among-former-ones.md) A member that was replaced while it was cut off led among former members
- [556](556-one-quick-sync-excuses-a-slow-leader.md) One quick sync excused a slow leader
- [587](587-compact-of-a-shard-fails-beside-a-fetch.md) `compact` leaves a deleted value on sound copies while another is down
- [595](595-dead-leaders-unsynced-entry-blocks-elections.md) An entry that a dead disk never synced blocked every election
- [702](702-second-add-replicas-says-the-node-is-down.md) One of two `add-replicas` that begin together says that the grown node is down
- [780](780-a-follower-never-gains-where-appends-are-slow.md) A follower never caught up where every append is slow
- [1054](1054-sole-voter-steps-back.md) A sole voter steps back when its log's end is lost
- [1091](1091-damaged-follower-makes-a-commit-invalid.md) One damaged follower made valid commits `Invalid`
- [1317](1317-equally-full-disks-pass-the-lead-round.md) Equally full disks pass the lead round
- [1340](1340-silent-address-stalls-catch-up.md) A follower whose address had been silent took minutes to catch up
- [1410](1410-no-leader-after-a-relief-on-slow-disks.md) After a relief, three running nodes with slow syncs elect nobody
- [1751](1751-scan-at-an-old-leader-shows-half-a-commit.md) A scan at a leader of 0.5.0 shows half a commit
- [1765](1765-leader-behind-a-closed-port-never-gives-way.md) A leader whose port was closed kept its lead for ever
- [1782](1782-follower-fetches-for-ever-with-no-history.md) A follower fetches for ever when there is no history
- [1810](1810-last-old-node-never-catches-up.md) A partition's last node of 0.5.0 never catches up, and gets no spare
- [1852](1852-test-of-follower-reads-assumes-no-hedge.md) A test of follower reads assumes that none is hedged
- [1880](1880-leader-with-no-lease-cannot-be-forced.md) A leader that could get no lease could not be forced on
- [1891](1891-leader-that-only-tenants-have-lost-keeps-its-place.md) A leader that only limited certificates have lost keeps its place
- [1946](1946-lanes-are-not-listed-beside-a-damaged-leader.md) A group's lanes could not be listed while its leader had a damaged table
- [1947](1947-one-machines-processes-keep-a-lost-leader.md) A leader that most callers had lost kept its place for one machine's processes
- [1948](1948-leader-that-falls-sick-after-a-follower-keeps-its-place.md) After a follower's slow spell, a light partition's sick leader kept its place
- [1960](1960-failover-through-tunnels-takes-a-second.md) Through tunnels, a failover from a paused leader took a second
- [1961](1961-old-followers-complaint-counts-as-one-caller.md) A complaint through a follower of 0.6.0 counted as one caller
- [1983](1983-commits-wait-for-a-rationed-follower.md) After a cut that reached one follower first, commits waited for a rationed replay
- [1991](1991-leader-that-its-proxy-cannot-reach-never-gives-way.md) Behind an HTTP/2 proxy, a leader that is out of reach keeps its place, and its partition stops
- [1992](1992-outage-whose-leader-dies-sets-the-clock-back.md) An outage whose leader falls silent sets the timers' clock back
- [1998](1998-a-crowds-searches-keep-its-leader-slow.md) After a pause, the searches of 10,000 clients keep their leader slow for good

## Memory and overload (23)

- [77](077-memory-passes-its-bound.md) Memory passed `--memory` plus 128 MiB
- [90](090-overload-in-bursts.md) An overload was not shed if answers came in bursts, and was fatal to a Python read
- [249](249-burst-of-reads-fails.md) `AsyncClient` collapsed under a burst of reads
- [265](265-one-cancel-floods-the-link.md) One cancelled commit made every later one send its whole group again
- [449](449-memory-after-a-crash-on-a-full-disk.md) After a crash on a full disk, reads take a node past its memory bound
- [474](474-failing-flushes-take-all-memory.md) While flushes failed with a disk error, a node's memory grew without bound
- [648](648-default-memory-ignores-the-container.md) With no `--memory`, a node was killed in a container of 384 MiB
- [820](820-repeated-crashes-pass-the-memory-bound.md) Repeated crashes take a node past its memory bound
- [832](832-large-values-pass-a-small-budget.md) Large commits take a node past a small memory budget
- [1096](1096-largest-commits-pass-the-memory-bound.md) The largest commits take a node past its memory bound
- [1113](1113-machine-put-back-with-its-memory-keeps-its-line.md) A machine that is put back with its memory passes for its own later state
- [1199](1199-held-connections-pass-the-memory-bound.md) Thousands of connections that are held back take a node past its memory bound
- [1600](1600-small-memory-queues-at-one-lock.md) With under 512 MiB of memory, a store's threads queue at the allocator's one lock
- [1819](1819-uncounted-parts-pass-the-memory-bound.md) Parts that the node does not count pass its memory bound
- [1821](1821-single-large-values-pass-the-memory-bound.md) Commits of one large value take a leader 60 MiB past its bound
- [1822](1822-reads-of-several-large-values-pass-the-memory-bound.md) Reads of several large values pass the memory bound
- [1823](1823-reads-of-many-keys-pass-the-memory-bound.md) Reads of many keys pass the memory bound
- [1824](1824-conditions-on-large-values-pass-the-memory-bound.md) Conditions on large values pass the memory bound
- [1827](1827-unread-errors-pass-the-gateways-memory.md) A gateway's errors repeat the request, and are not counted
- [1892](1892-commits-that-wait-fill-a-gateways-memory.md) Commits that wait for a dead partition fill a gateway's memory
- [1908](1908-deleting-timed-keys-passes-the-memory-bound.md) A commit that deletes many keys with timers takes a node past its memory bound
- [1942](1942-overload-in-bursts-is-not-shed.md) An overload that came in bursts was not shed until the queue was full
- [1951](1951-idle-stream-keeps-a-closed-stores-memory.md) An idle commit stream kept a closed store's memory and deleted files

## The network (24)

- [58](058-slow-links.md) Slow links carried each batch five times, or never
- [70](070-connections-take-descriptors.md) Connections within their limit took the store's descriptors
- [140](140-slow-name-lookup.md) With TLS, a silent name server and one restart stopped a partition
- [152](152-connection-to-the-wrong-node.md) After nodes changed IP addresses, a Rust client never found the leader
- [198](198-small-commits-lose-their-connection.md) A node closes the connection of a caller whose tiny messages get ahead of it
- [222](222-other-service-ends-a-search.md) Another gRPC service at one address failed every request
- [263](263-guarded-service-ends-a-search.md) A guarded gRPC service at one address failed every request
- [282](282-upload-on-a-dead-connection.md) In Python, an upload on a dead connection held up all commits for minutes
- [291](291-former-address-is-claimed.md) A returning member closed an unrelated store at a former member's address
- [318](318-slow-link-never-carries-an-image.md) An image never arrived over a link of 4 Mbit/s
- [388](388-hung-read-holds-a-stream.md) A feed or a dump waited for ever on a node whose read hung
- [413](413-entries-link-under-100-kb.md) A link under 100 kB/s was taken for a dead one, and carried entries again
- [414](414-relayed-read-on-a-slow-link.md) Another copy's answer to a large read died on a slow link
- [525](525-a-network-thread-wrote-the-list-of-suspects.md) A network thread wrote the list of suspects
- [700](700-a-proxys-denial-calls-a-saved-commit-invalid.md) A proxy's `PERMISSION_DENIED` makes the clients call a saved commit invalid
- [850](850-a-connection-that-garbles-is-kept.md) A client kept a connection on which every commit ended with no status
- [1107](1107-copy-in-place-through-a-hard-link-goes-unnoticed.md) Copy in place through a hard link goes unnoticed
- [1208](1208-ended-streams-small-frames-close-the-connection.md) Small messages behind a stream that the node has ended still close the whole connection (the rest of 198; not a regression)
- [1247](1247-request-body-gets-no-end.md) A request's body gets no end when its connection drops
- [1482](1482-tcp-ends-a-slow-link-for-entries.md) TCP's limit ended a link for entries that was only slow (413 by another way)
- [1952](1952-first-commit-on-a-forgotten-connection-stalls.md) A first commit on an idle connection that a firewall has forgotten takes 4 s
- [1977](1977-stale-reads-behind-a-proxy-never-leave-a-silent-node.md) Behind an HTTP/2 proxy, a client with `max_stale` stays with a paused copy
- [2000](2000-a-test-races-the-end-of-its-connection.md) A test raced the end of its connection
- [2016](2016-large-commits-arrive-one-link-at-a-time.md) Large commits arrive one link at a time, and a near one waits behind all far ones

## The store and its disk (137)

- [1](001-scan-skips-live-key.md) A scan skipped saved keys, and `append` replaced one
- [3](003-sync-lies-as-ext4-fails.md) A saved commit was lost when ext4 shut down or turned read-only during its sync
- [4](004-timed-out-commit-passes-later-one.md) A commit that timed out overwrote its client's later commit
- [11](011-no-inotify-says-saved.md) With no inotify queue left, a node said saved after its commit log was removed
- [12](012-flipped-bit-steps-back.md) One flipped bit in a killed lone node's last record gave an earlier root
- [26](026-verify-passes-unservable-store.md) `verify` exited 0 on a store that a node could not serve
- [46](046-unsafe-ext4.md) ext4 with no journal got only a line in `status`, and `fast_commit` not even that
- [47](047-deletes-take-the-last-room.md) Deletes and expiries took the checkpoint's room, and the store never dug out
- [49](049-full-disk-then-crash.md) After a full disk, a delete and a crash, an empty store refused puts for ever
- [50](050-own-puts-fill-a-quota.md) Under a quota, the store's own puts filled it for good
- [51](051-steady-filler-takes-reserve.md) The reserve was given up before any delete needed it
- [53](053-image-behind-a-hidden-root.md) A voter refused its leader's image for ever
- [54](054-bad-sector-is-never-repaired.md) A bad sector was damage only to the scrub
- [59](059-first-entry-waits-for-flushes.md) A handover while all copies waited for flushes left no serving leader
- [65](065-unreturned-roots-grow-without-bound.md) Memory and the commit log grew without bound while no root was returned
- [71](071-aborts-at-thread-limit.md) A limit of 200 threads aborted the node on a valid commit
- [79](079-torn-bytes-stay.md) Bytes of a torn commit could stay in a shard's log
- [80](080-empty-commit-writes.md) An empty commit can set off a checkpoint
- [88](088-history-falls-short.md) History could be empty where values were over the carry limit
- [93](093-small-ones-in-the-disk.md) Small ones: an old write-back error, a forked child's lock, the alert on checkpoints, and `cp -al`
- [103](103-emptied-log-says-saved.md) A node whose logs were emptied in place went on saying saved
- [107](107-check-sees-later-commit.md) A commit of conditions alone was judged against its client's later commit
- [114](114-unreadable-store-counts-as-empty.md) A store that was opening, locked or unreadable counted as empty
- [133](133-verify-misses-lost-history.md) `verify` passed a store that had lost a segment of its history
- [141](141-large-image-cannot-be-fetched.md) A store whose image passed 256 MiB could never be copied
- [146](146-missing-logs-folder.md) A replica without its `logs` folder reopened for ever
- [147](147-old-store-on-a-full-disk.md) A store of 0.1.0 did not open on a full disk
- [148](148-appends-stall-all-commits.md) Each `append` could walk its whole conversation while all other commits waited
- [162](162-restart-forgets-damage.md) A restart cleared unrepaired damage from the status and the alert
- [174](174-many-scans-invalid.md) A read of many large scans was invalid, where cursors are promised
- [176](176-append-counts-a-key-it-deleted.md) An `append` was numbered after a key that its own commit deleted, which format.md did not say
- [177](177-two-appends-are-invalid.md) Two `append`s to one prefix made a commit invalid, which no page said
- [185](185-foreign-log-is-served.md) A node served another store's shard log as its own
- [188](188-one-put-flushes-other-shards.md) After reads at rest, one put makes other shards flush
- [191](191-dead-pages-fill-the-disk.md) Dead manifest pages filled the disk
- [196](196-cancelled-commit-overwrites-a-later-one.md) `AsyncClient` went on sending a cancelled commit, behind its task's later one
- [206](206-damaged-label.md) A damaged `label` failed every backup, and `verify` passed it
- [208](208-renewed-commit-passes-a-later-one.md) A commit that was sent afresh landed behind its client's later one
- [226](226-small-deletes-block-large-ones.md) On a disk that another program filled, small deletes used up the room for all deletes
- [230](230-volume-under-a-read-only-root.md) A writable volume under a read-only tree could not be used
- [231](231-raised-quota-still-refuses-puts.md) A partition that had met its quotas refused puts after they were raised
- [232](232-flipped-bit-in-a-wide-commit.md) One flipped bit still gave an earlier root if the last record named many shards
- [237](237-restart-keeps-dead-log-bytes.md) After a restart, flushed logs kept their dead bytes, uncounted
- [241](241-used-number-is-not-recorded.md) A later empty commit kept a used number out of the records
- [243](243-restart-forgets-damaged-history.md) A restart still cleared damage to history from the status
- [244](244-saved-appends-are-called-invalid.md) During an upgrade, a saved commit with two appends was answered `invalid`
- [267](267-flipped-bit-in-a-long-commit.md) One flipped bit gave an earlier root if the last commit had many operations on shard 0
- [279](279-lasting-error-lets-a-commit-pass.md) After a lasting error, a Rust client's unknown commit landed behind its later one
- [283](283-slow-upload-never-arrives.md) A node never took a commit that needed over 30 s to arrive
- [293](293-passing-read-error-ends-history.md) A read error that passed ended the feed's history on all three copies
- [313](313-damaged-pages-named-again.md) A lone node went on naming a damaged file of pages, and then did not open
- [334](334-lone-node-never-mends-its-label.md) A lone store with a damaged `label` could not be backed up
- [360](360-read-errors-in-turn-end-history.md) Read errors on one copy after another still ended all history
- [365](365-frozen-disk-freezes-the-whole-node.md) A file system that is frozen under load freezes the whole node
- [372](372-read-error-hides-other-damage.md) A read error that passed took other damage out of `status`
- [374](374-finding-out-undoes-an-unchanged-commit.md) After a crash, finding out about an `Unknown` Python commit undoes a later put that changed nothing
- [384](384-bad-inode-is-never-repaired.md) A file that could not be opened was no damage
- [385](385-bad-log-stops-all-shards.md) After a crash, one unreadable log kept a lone node from starting
- [421](421-review-rereads-large-values.md) On a full disk, reviews read large values thousands of times, and a close waited for them
- [426](426-scrub-clears-damage-that-it-did-not-read.md) The scrub took damage off the list that it had not looked at
- [435](435-bad-log-inode-stops-all-puts.md) After a crash, a bad inode on one log had the puts of all shards refused
- [436](436-bad-inode-of-a-needless-file-stops-the-start.md) A bad inode on a file that holds no saved data keeps a lone node from starting
- [444](444-two-stores-are-named-at-too-low-a-seq.md) `--recreate` named a crashed survivor at too low a `seq`, and gave advice that failed
- [446](446-appends-hold-up-named-commits.md) An `append` held up the Rust client's next commit with an identity
- [466](466-commits-into-a-short-log.md) Commits went into a log that the open had found short
- [472](472-unreturned-root-keeps-its-segment.md) History outlasts its age in the segment of a root that is not returned
- [489](489-unlisted-failure-runs-behind-a-later-commit.md) Behind many conflicts, a failed rule or `append` could still run after a later commit
- [493](493-failing-flushes-pass-for-a-hung-write.md) Beside a follower whose flushes fail, the loss of another node ends reads too
- [496](496-roots-lock-file-keeps-a-volume-full.md) After root's `--full` backup, the owner's did not give its room back
- [550](550-interrupted-commit-passes-a-later-one.md) An interrupted Python commit overwrote a later one
- [565](565-restart-beside-a-silently-dead-disk.md) A restart beside a silently dead disk stopped the partition
- [582](582-sound-store-must-take-its-place-over.md) A sound store that cannot show its descent must take its own place over
- [615](615-a-second-review-leaves-garbage-for-ever.md) A second review left a shard's garbage on disk for ever
- [616](616-a-new-reserve-takes-a-commits-room.md) A new reserve took the room that a commit had just been given
- [709](709-old-lone-disk-takes-a-group-back.md) A lone node on an old disk takes a moved group back
- [710](710-old-lone-disk-outbids-an-owner.md) A lone node on an old disk outbids a group's owner
- [712](712-old-lone-disk-takes-a-group-again.md) A lone node on an old disk takes a group a second time
- [824](824-a-checkpoint-ends-short-of-a-returned-root.md) A checkpoint ended short of a returned root
- [831](831-late-review-after-a-restart.md) A restarted store writes after it has come to rest
- [909](909-blank-log-end-steps-back.md) A lone store steps back when its log's end is blank
- [917](917-returning-node-says-delete-its-saved-commits.md) Returning node says delete its saved commits
- [924](924-grpc-commit-applies-twice-when-its-group-returns.md) A gRPC commit applies twice when its group returns
- [927](927-append-reuses-a-deleted-number.md) `append` uses a deleted key's number again
- [965](965-crash-forgets-damage.md) A crash forgets damage that `status` has shown
- [971](971-groups-commit-outlasts-its-timeout.md) A group's commit outlasts its timeout
- [983](983-append-ignores-its-own-commits-deletes.md) `append` ignores its own commit's deletes
- [984](984-checkpoint-drops-the-copies-of-a-shortened-log.md) Checkpoint drops the copies of a shortened log
- [985](985-copied-store-saves-on-unsynced-files.md) Copied store saves on unsynced files
- [987](987-hard-linked-copy-commits-into-the-original.md) Hard linked copy commits into the original
- [989](989-short-log-passes-the-open-and-takes-commits.md) Short log passes the open and takes commits
- [1004](1004-passing-read-error-leaves-a-shard-damaged.md) Passing read error leaves a shard damaged
- [1005](1005-check-passes-a-damaged-key.md) `backup check` passes a damaged key object
- [1028](1028-read-error-on-a-mark-lets-a-store-step-back.md) A read error on a mark lets a lone store step back
- [1045](1045-quiet-stores-last-returned-root-is-not-kept.md) A quiet store's last returned root is not kept
- [1051](1051-superseded-commit-runs-after-a-restart.md) A commit that was refused as superseded ran after a restart
- [1057](1057-commits-stall-while-reads-of-the-log-hang.md) Commits stall while reads of the commit log hang
- [1062](1062-source-drops-its-copy-beside-a-dead-disk.md) A move's source drops the last sound copy, though the target's disk is known to be dead
- [1082](1082-damaged-target-stops-its-healthy-source.md) A move into a damaged shard cannot be cancelled, and then stops its sound source
- [1095](1095-append-reuses-a-number-that-its-shard-forgot.md) In a pool, `append` uses a count again that its shard has forgotten
- [1109](1109-old-hole-in-history-stops-every-start.md) Old hole in history stops every start
- [1110](1110-sound-group-cannot-leave-a-damaged-shard.md) Sound group cannot leave a damaged shard
- [1116](1116-name-too-many-passes-a-later-commit.md) A commit turned away for its name applied behind a later one
- [1127](1127-copy-in-place-goes-unnoticed-without-inotify.md) With no inotify, a copy over a busy commit log can go unnoticed
- [1154](1154-hung-disk-stops-commits-and-pages-nobody.md) Hung disk stops commits and pages nobody
- [1159](1159-foreign-table-is-served.md) Foreign table is served
- [1167](1167-groups-read-that-meets-damage-is-not-passed-on.md) A group's read that meets damage is not passed on
- [1168](1168-append-reuses-a-number-that-no-seq-passes.md) `append` uses a forgotten number again where no `seq` passes it (the rest of 1095)
- [1172](1172-damage-is-hidden-while-its-repair-fails.md) Damage is hidden while its repair fails
- [1209](1209-parked-commit-is-never-woken.md) A change of a group's rule can wait for ever on a quiet store
- [1229](1229-dead-file-system-is-called-damage.md) A dead file system's read errors are called damage, with advice to restore
- [1371](1371-shed-reads-stop-commits.md) Shed reads stop a client's commits, long after the overload
- [1561](1561-small-held-deletes-make-a-huge-batch.md) Small deletes of large held values make one huge batch
- [1562](1562-put-with-a-blank-ends-a-held-value.md) A put whose key has a blank replaces a held value, and nothing preserves it
- [1580](1580-compactions-use-up-history.md) Compactions of a small group use up the history
- [1601](1601-cold-reads-fall-off-the-rings.md) A crowd of cold reads falls off the rings, and crowds out commits
- [1602](1602-large-node-stays-behind-after-a-crash.md) After a crash, a large lone node that has too many reads stays behind its commits
- [1642](1642-delete-of-a-prefix-takes-no-before-seq.md) A delete of a prefix takes no `before_seq`
- [1702](1702-keyed-commit-that-changed-nothing-applies-later.md) A keyed commit that got 200 applied later, over newer writes
- [1715](1715-two-disks-that-go-back-a-moment-lose-a-commit.md) Two disks that go back by a moment lose a commit in silence
- [1721](1721-mirror-of-more-lanes-lacks-their-keys.md) A mirror that was resumed with another lane lacked that lane's keys
- [1723](1723-appended-key-in-a-string-is-saved-as-junk.md) An appended key inside a string was saved as junk
- [1733](1733-chat-recipe-cannot-delete-an-edited-message.md) An edited message outlived its index, and could not be deleted
- [1739](1739-listing-names-a-group-after-its-last-deadline.md) The listing named a group after its last key's deadline
- [1793](1793-keyed-commits-take-a-full-disks-room-for-deletes.md) Keyed deletes used up a full disk's reserve
- [1798](1798-chat-examples-crash-on-a-balancers-error.md) The Go example took a balancer's 502 for a saved commit, and both examples crashed
- [1809](1809-uninstalled-pods-wait-a-day-to-stop.md) Under a real kubelet's hosts file, uninstalled pods do not stop
- [1816](1816-chat-recipe-cannot-delete-under-a-hold.md) Under a hold the manual's recipe could delete no message
- [1828](1828-one-callers-large-commit-fails-other-tenants-commits.md) One caller's large commit made other tenants' commits unknown
- [1831](1831-half-closed-caller-gets-no-answer.md) A caller that half-closed got no answer, though its commit was mostly saved
- [1833](1833-idempotency-key-makes-a-full-commit-invalid.md) An idempotency key made a commit of 100,000 operations invalid
- [1846](1846-no-free-inodes-stops-deletes.md) Another program that takes the last inodes stops deletes
- [1888](1888-a-test-commits-before-its-node-has-stopped.md) A test made its commits before its node had stopped
- [1894](1894-woken-nodes-that-were-named-off-save-a-commit-that-is-lost.md) Suspended nodes that were named with `--off` save commits that are lost, if all who could renew their lease wake together
- [1944](1944-one-long-store-id-crashes-a-node.md) A read with a store id of 6 MiB crashed a node
- [1955](1955-repeat-with-a-later-timed-delete-is-another-commit.md) The fix of 1900 misses a commit whose timed put is followed only by deletes with `after`
- [1981](1981-commit-writes-the-file-clock.md) Once any timer was set, a commit also rewrites the file `clock`
- [1999](1999-wide-commits-hold-up-polite-tenants.md) A flood of very large commits raises polite tenants' p99 to 60 to 125 ms
