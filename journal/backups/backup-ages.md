# How old a backup is

## The problem

A prune by age may trust no wall clock (bug 180), and must still remove a backup on time, since erased values are in it (1243). It went by the age of the newest backup's *commits*.
That says nothing of another line's backups, of a root that a line inherited, or of a retired partition. Each got a rule of its own, and the rule for other lines was to keep them.

## Options

| Option | Result |
|---|---|
| The plan: a stopwatch in the lease, and its reading in each record | Reasoned, and dropped. A record reads the stopwatch as of the last renewal, so the next renewal counts time from before that record. A lost lease restarts the stopwatch under old readings. It changes two formats that 0.5.0 reads, and backups by hand need a second scheme |
| One stopwatch in a note, which each copy advances | Reasoned, and dropped. Copy A reads at 0. Copy B notes a backup at 100, with the stopwatch still at 0. A adds 110 at 110, and that backup is 110 old |
| The process's monotonic clock | Exact, but a backup by hand has no earlier reading, and a machine that reboots between backups never prunes |
| **A note of ages, each of which stays true** | Chosen |

The note says only that backup N is at least so old. A copy adds to what it wrote itself the time that its store has since seen pass, and takes the greater of that and what others wrote.
A stale write, a rival or damage can then only lose time, so there is no lease or conditional write. One function serves schedules, backups by hand and retired partitions, and 0.5.0 ignores the note.

## What the first sketch missed

- A store's stopwatch is a lower bound, and the difference of two lower bounds is no bound. A reader leaves out a pause over which the wall clock jumped, and the writer counts it later. So the note keeps the upper bound of each reading.
- A replica's stopwatch leaps when it adopts its leader's ages. So the difference is also held to the wall clock's and, within a boot, the monotonic clock's.
- A clone has its original's name and may have run for longer. So a take-over counts nothing.
- A new store's first manifest had a stopwatch that was never started, so readers saw no time pass until a checkpoint. An older test found that.
- The first version read the stopwatch from the backup's paced snapshot, which sees only the manifest's. A quiet node then counted nothing after a reboot. The simulation found that.
- A date could keep a backup for as long as its clock had been ahead. One that has yet to come now counts for nothing.
- A quiet store writes no manifest, so a reboot loses the time since the last backup. The simulation's first bound on lateness did not allow for that.

## Cost

Two small requests for each backup. The note has under 600 ages for 5,000 backups, and each counts as at most 1/64 younger than it is. Backups from before the upgrade count from the first one after it.
