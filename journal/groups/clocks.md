# Deleting by age when the clock may be wrong

## The problem

Three things deleted by date: the manual's expiry recipe through `seq_at`, the hour of history, and a backup prune.
All three believed the wall clock. A review showed the worst case in the simulator. A machine boots a year back, takes one
commit, and then hears from NTP. The timeline took the step back for a correction, and re-dated every earlier commit
to that year. The 30-day recipe then deleted all ten days of messages. In a partition one such leader did it to all three copies.

That was one of four cases. The clock can be ahead or behind, and wrong when a commit is made or when it is judged.
Behind at the commit and ahead at the judgement both make data look old, and the dates alone show nothing amiss.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Never let a record's date fall below the one before | It mends one case. One commit dated a year ahead then stops all expiry for a year |
| Let a record's date rise no faster than the monotonic clock | After each reboot the feed's dates would be behind for good |
| Put the leader's elapsed time in each record | Sound, but it changes every record and backup run, and makes all copies trust one machine |
| Believe a long pause if most replicas agree on the date | A lone node has no one to ask, and machines share their NTP server |
| **Each copy counts the time that it has seen pass** | Chosen |

## The design

`Stopwatch` is elapsed time that can be saved. `Ages` maps its readings to `seq`s, in the manifest, from the store's tick.
Nothing is added to a commit's path or its record. Followers keep their own, so a change of leader loses nothing.

The hard part is the pause between two runs. `CLOCK_BOOTTIME` measures it if the machine stayed up. My first plan was
to save the kernel's boot id to know that. But containers can shift that clock under one boot id, and every `Clock` would
have needed another method. The pause now counts if the monotonic and wall clocks agree on it to a second. After a reboot or a move
they do not, and it counts as nothing. No data arrives in such a pause, so the disk does not grow by it.

The price is delay. A reboot loses the time since the last checkpoint, which for an idle store is all of its idle time, since
an idle store must write nothing. A store that is only ever open on a laptop ages only while that is up.

Format 1 has no ages. Counting all its commits as new would be safest for each one, but a store that relies on expiry would then keep
twice its data. So the upgrade believes the old dates once.

Dates are still needed, for `restore --at` and `watch --since`. There a step back is believed only after it has lasted
longer than the dates that it contradicts. `Store::seq_at` takes the earlier of the answers by date and by age, so programs that follow the old recipe
are safe too, unless the caller's own clock is ahead of the node's. No server can tell that from a wish to delete everything.

## What a second reading found

- **The prune was still by date.** One backup that was dated a year back took all earlier ones with it, and a prune whose own
  clock was ahead kept only the newest. A stopwatch in the records would stand still whenever backups alternate between
  machines. The newest backup's image already has the store's ages, so a backup now goes only if those agree with its date.
- **Clients could only name a date.** The gap above was open to every program on the network, the Python example included.
  `SeqAt` now takes an age. An older node ignores it and answers 0, which deletes nothing.
- **`restore --at` believed a backup that was dated ahead**, and gave its root for times after it, without the later commits.
  Such a date is now ignored if it is after the present or after a later backup's.

## What the first release saved

Its commits have dates and no ages. Believing the dates kept the first release's fault alive in upgraded stores: one commit dated a year
back had re-dated all before it. Counting them all as new is safe, but the customer's 2 TB would then stop expiring for two and a half days,
and fill the disk. So the upgrade adds up the gaps between dates, and leaves out any that is wider than a store in use would have. A clock that
was put right leaves such a gap. So does an idle spell, whose commits then expire late. A jump hides only within 10 s, or 3% of its age.

That too was a guess, and is gone: see bugs [45](../bugs/045-small-clock-jumps-of-0-1-0.md), [516](../bugs/516-bare-date-deletes-early.md) and [517](../bugs/517-clones-uptime-ages-a-copy.md).
