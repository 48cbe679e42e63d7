# Admitted faults

The journal and manual of 0.4.0 admitted these stalls and shortfalls outside the known issues. Each was judged against the promises, by reading unless its row says that it was run.

| Id | Fault | Verdict |
|---|---|---|
| 733 | On a full disk, `retention set --group` is refused as `disk_full` | Broke P54. Already fixed: `a_full_disk_takes_a_groups_rule_but_no_key_or_letter` |
| 384 | A bad inode on an old segment keeps later history from expiring | History broke P39, and is already fixed. The rest breaks none as stated: P73 holds (an error that names the file), P74's repair waits and names `compact`, and a purge that cannot remove a dead file must fail (P79). By reading |
| 51 | Another program keeps taking a full disk's last space, and deletes stop | Broke P54. Already fixed by 51 and 1077. A program that takes every freed block for ever has its proof in limits.md |
| K46 | A sole voter's commit log is damaged | None breaks. P73 holds: it refuses by name and shows no earlier root. P268 gives `salvage` only to lone stores, and P65 and P74 need a second copy. A salvage for sole voters would be a feature. Its refusal now names the backup. By reading |
| K47 | A whole garbled block in free space, just where the next record would go, keeps a store from opening, though no saved byte is damaged | None breaks. The file was changed, so P73 allows the error, and P265 demands it: the bytes are those of a garbled last record. `salvage` then loses nothing. By reading |
| K50 | A partition of an earlier release is upgraded on three full disks whose reserves another program has taken | Would break P54, but did not reproduce: partitions of 0.3.0 and of 0.4.0, upgraded on three full tmpfs with their reserves taken, were read by address and by `--dir`, and took puts once there was room. One run each, with no program that goes on filling |
| K56 | A child from a bare `clone` call keeps an embedded store's directory locked until it calls `exec` or ends | None breaks for a program's own bare `clone`: that child has the writer's descriptors, and P75 allows one writer. But the store's own helper starts that way, which gave `Locked` after a kill: 1157, fixed |
| 780 | On a btrfs of under a gigabyte, under load, requests still fail two seconds after all nodes are healthy | None breaks. The partition saved less than was offered, and shed the rest as P28 says. A miss of speed. Not rerun |
| K57 | A disk error leaves a commit *unknown*, not *refused*, if its record cannot be erased or has gone to the other copies | Breaks the letter of P12, and no fix is possible: "A disk error that leaves a commit unknown" in limits.md. P18 holds |
| K58 | The table of receipts is bounded | Breaks the letter of P19, and no fix is possible: "Retries older than the table of receipts" in limits.md. It never runs again (P21) |
| K64 | Keys also expire late by a machine's downtime, a backup's wait, or a rare due key's search | P77 holds. Lateness by downtime breaks the old P78, with the proof "Idle time before a machine goes down"; a backup's wait and a `chown` are the same uncounted pause. A rare key's search is speed. Ages in a damaged log are not there to go by, and the damage is named (P73). By reading |
| K65 | After a crash, an expiry or a caller's hang-up on a quiet store, observers stay stale until the next commit, and `dump --dir` and `backup --dir` can fail | Staleness is what P4 and P6 demand. The refused root was 966 and 1045; the rest has its proof in "The last returned root, after a delete". `--pin-cap` is P48 |
| K66 | The memory bound leaves out a backup's 100 MiB, held connections' buffers, bookkeeping over half of the budget, and an embedding program without `Options::resident` | Held connections pass the bound: bug 1199, open, no plainly safe fix. 4,000 sending connections took 514, 546 and 539 MiB against 144 (20 connections: 78 to 81). Scheduled backups to a folder added about 30 to 45 MiB. On `--memory 16MiB`, eight runs peaked at 109 to 129 MiB and ONE at 147 against the old bound of 144 (384 MB of 8 MB values, beside 16 kB writes; control 114). Two repeats of that load gave 129 and 128, so it has no script and no number. On 128MiB: 208 and 237 against 256. All are within the manual's extra 100 MiB, which must stay. S3, encryption and stores over 600 MB were not measured. Bookkeeping cannot be dropped, and an embedding program's memory is not the store's |
| K67 | A commit's record may carry copies of the shards' entries, and is then not the brief's "small record" | Departs from the letter of P91, by design (weaker-promises.md, W7). Naming 4,096 roots would break P11, and the global root commits to them all (P38). `--carry-limit 0` gives the small record. P8 and P9 hold either way |
| K68 | With `--carry-limit 0` and 250 KB values back to back, history held 3 MB of an 8 MiB cap | None breaks. P39's size is a cap on bytes of disk, and segments that ended early do take them. A feed beyond it gets `too_old` (P34). By reading |
| 515 | A full list of loaded ages, 16 MiB, takes about three times that in memory | Breaks P58, and by far more than was admitted: 542 MiB on `--memory 16MiB`, against 73 with no ages. Bug 1187, fixed |
| 188 | Reads take the logs past their limit of memory | None breaks. The commit's own writes keep P9. The shards that are flushed have unflushed changes of their own (P10), and P58 needs that memory. By reading |
| 381 | On a nearly full disk, deletes wait behind puts (6 s was seen) | Breaks only P54's old wording; the manual states both. The wait keeps P22's order, and ends. A delete needs blocks before it frees any, so a finite reserve must refuse some (limits.md). It is *refused*, never half applied (P12). By reading |
| 413 | A link of about 256 kbit/s or less carries large entries twice or more, so a follower barely catches up | Broke P65. Already fixed (its second fix, with two scripts). Not rerun |
| K37 | `ranges` hangs after a refused `add-partition` | Broke P123 and P90. Run: 0.4.0 waits 30 s and fails after a refused plain store, and its successor still did after a creation that failed on the disk. Bug 1186, fixed |
| K39 | With no catalogue, or with it down, a partition waits for `cluster confirm` after a sole voter restarts, or when an election needs an empty or damaged disk's vote | None breaks. P157 promises no `confirm` only with a catalogue, P159 requires the wait while that is down, and it stays where there is none. P65 as first worded is not met without a catalogue. Storm seed 1 was not rerun |
| K40 | While the catalogue is down, promotions, `replace`, `add-replicas`, `add-partition` and a lone node's start wait | P156 holds: none of these is a commit, read or ordinary election. A lone node's start does miss P72 as first worded, but without that wait an old disk would serve (P158, P60), and a fault may cost time (P59). No number |
| K41 | A move's target goes down after the seal | None breaks: P125 states the wait. The source cannot tell a dead target from one that took the range and is cut off, so serving would break P118 |
| K42 | While there are two voters, a hung disk of either stops commits, and the loss of either needs an operator | None breaks. Each needs a second fault beside a missing node. P163 forbids going to one voter, and P165 states the wait, without which a saved commit could be lost |
| K43 | A second node restarts within 5 s of the first going away | None breaks. P66 covers a machine dead for over 5 s. Sooner, the restarted node may be on an old disk and the absent one the only holder of a commit (P60). Time only (P59) |
| 565 | A node with a dead disk is restarted before its demotion | The bug is fixed. Its rest is K43: a node with no store is an absent node, and a second must restart before it is demoted. None breaks |
| K44 | No spare replaces a node that answers on a dead disk, a lone node, or one of a partition with no leader | None breaks: P151 promises exactly this, and the manual leaves a stalled spare to the operator. The neighbouring 1170 is fixed |
| K45 | Over 5% of nodes, and more than two, are gone for good | None breaks: P152 promises exactly this, and `cluster status` warns |
| K48 | A group's read that meets damage is not passed to another copy | Group reads broke P74. Run: with one node down and other shards damaged on the other two, a group timed out. Bug 1167, fixed. A dump that discovers damage still fails by name (P73), and a rerun is passed on. That is a stated exception to P74, with no number or fix |
| K49 | A node that can read neither `map` nor `map.spare` exits | None breaks. P274 promises that one of the two files is enough. With both gone the node cannot know that it was superseded (320, 459), so it must not serve |
| K51 | With 10,000 clients on four cores, waits stayed high for over 8 s after a kill or a drain, and never came back after a pause | It was the clients: bug 1998, fixed |
| K54 | A node takes up to 128 more threads to sync and flush, whatever its cores | None breaks as seen: no promise bounds threads, and the machine had run out of pids. A refused thread in the store's pools is bug 71, fixed, with a script in CI. Other threads at that limit were not tried |
| K55 | A new feed of all groups with no snapshot waits while any partition is down | The fetch: none breaks, P315 states 1 Mbit/s. The feed: a stated exception to P198. Its start must be a `seq` of each partition, and one fixed later would skip commits saved after it opened (P192). No number |
| 256 | An *unknown* large commit with your own identity holds up that client's later commits until it has arrived | The bug is fixed. Its rest is required by P22: a later commit may not pass one that can still apply, and the client may not spend the caller's own number on an empty one |
| 493 | A follower's logs are full because its flushes fail | Still open, and no new fix was built. It is two faults, and refuses with a reason (P69 holds). Its journal file's argument stands for a loaded partition. An idle one could serve reads, which is not built |
| L3 | Two storms failed P70 (drains, replacements and growth), with replacements of 146 s and seven minutes on a loaded machine | Not traced, and not rerun. P70 promises no loss and no time. The journal's one account (images of 30 MB in 30 to 85 s on an overloaded machine, overtaken by 48 MiB of history) did end. The fetch's own pace is at least 128 MiB/s by default, so that was not the limit |
| K59 | In a pool, a client's order and an identity's uniqueness hold only within one group | None breaks beyond a stated limit: order, and an identity's uniqueness, hold within a group. |
| K60 | Light groups on the same streams as a flooding group wait about 300 ms, and a third of their commits are refused | Doubtful against P298, and not reproduced. No loss or wrong answer: a client whose backlog grows sheds commits of any group as refused (P302), and P301 promises only that the flood is refused, with no bound on the others' wait. It counts as a miss of speed under overload. Its cause is still untraced. |
| K61 | Shares have gaps | None breaks. P301 says that own identities are never refused, and P299 that a small commit may wait for one large message. P297's equal shares name no unit of cost, so reads are a matter of speed. |
| K62 | One pair of groups gets 110 to 190 letters a second, as the manual says | None breaks. The manual gives the rate and says that letters queue up; each still applies once, in order. The rate is speed, and a metric is a feature. |
| K63 | `load --group` keeps no ages, so restored or imported keys expire late | None breaks. P80's section of cli.md is about plain partitions, and `load --group` refuses a line with `age_s` by name, so no given age is dropped in silence. A load is a write (P208) and only delays expiry (P77). A rerun changes no value. Ages in groups would be a feature. |
| K69 | A receipt's `appended` is `null` if several appends were numbered above its `seq` | None breaks. P185 states the `null`. It is never a wrong key, and a scan finds the keys. |
| K70 | Spares and `cluster auto` settings are in no backup, and go with the catalogue | None breaks. They are settings and no commit, no promise puts them in a backup, and restore.md and failures.md say to give them again. |
| K71 | A small pool is not kept within 10% of the mean | None breaks. P132 says when groups move, and the next sentence of pool.md counts 250 MB for each partition in that size. No data or answer is affected. |
| K73 | `put` on a pool with no `--group` asks for `--shard` | None breaks. Both commands fail, as they should, and the second names the revocation. Only the advice is poor. Not changed. |
