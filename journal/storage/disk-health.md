# Knowing that a disk is dead, without writing to it

## The problem

Four bugs had one cause: nobody knew how a disk fared unless it had just been used. They are [492](../bugs/492-drain-passes-beside-failing-flushes.md), 501, 502 and
[565](../bugs/565-restart-beside-a-silently-dead-disk.md). What was known lay in several places. The server timed hung reads for a lone node, its compactions timed hung writes, and a replica timed reads again.

An idle node must write nothing, so the usual remedy, a write every few seconds, was not open.

## What can be seen with no write

Tried on loop devices under Linux 7.3, with no Shardroot. "Yes" means that the call showed the fault.

| Fault | `access(W_OK)` | A direct read | Removing an absent attribute | The mount's options |
|---|---|---|---|---|
| ext4 aborted | No | No | Yes | Yes, `emergency_ro` |
| ext4 shut down | No | Yes | Yes | Yes, `shutdown` |
| XFS shut down | No | Yes | Yes | No |
| The device has gone | No | Yes | No | No |
| Writes to the device, in 12 s of one call a second | 0 | 0 | 2 | |

The first guess was the attribute, since the store already asks that after each sync. It is wrong twice: it misses a device that has gone, and its empty transaction makes the journal commit.
So a look is a direct read of the manifest's first block, the mount's options, and `access` of each folder, which sees a read-only mount, an immutable folder and lost permissions.

A look decides nothing. One bad sector fails the read too, and is no reason to give up a copy. It starts a *trial*, which writes 4 KiB in each folder, and only that gives a verdict.

## What cannot be seen

A device may read and yet fail every write. Then the election after a restart is the first to find out, and looking does not help.

| Option | Verdict |
|---|---|
| Have a stopping node try its peers' disks | Not built: it does nothing for a crash |
| Open a blank stand-in, as for a damaged store | Not built: a blank vote forgets what that log held, and needs a catalogue or an operator |
| Keep the failed replica open, only to vote | Chosen. It still knows where its log ends. Its vote is the unwritten one of a hung disk, which the model already checks |

## One judge

The store keeps one state, `DiskHealth`, from its failed work, its calls that do not return and its trials. Hangs are judged by whoever asks. The store's own tick would have been simpler, but its threads may be the ones that hang.

Two measures stay in replication, because they are not of the disk alone. One compares a leader's waits with its followers'. The other times the term and the log on their way to the disk, where they may also wait for memory or room.

That did not end bug 493. A follower whose logs are full takes no entries, and is demoted whatever its disk is called.
