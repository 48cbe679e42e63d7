# Where a first backup may go

## The problem

A volume that is not mounted leaves a plain folder behind, and a first backup there lands on the disk beneath. Release 0.5.0 looked for mount points in `/etc/fstab`, in systemd's units, behind links and bind mounts, and in a list in the user's home.
That was 300 lines and a child process, and seven bugs each found a case that it missed. It never noticed a backup on the store's own disk.

## Options

| Option | Result |
|---|---|
| More tables | Each one led to the next bug |
| Every first backup needs `--create` | Reasoned: scripts with dated folders would always give it, and a new cluster would make no backup until someone looked |
| **Only where it may be wrong** | Chosen |

An absent volume's folder is on the root file system, on the store's, or empty. The first two are also bad places for a backup. So those need the operator's word, and so does a folder that would be made in an empty one.
The temporary folder is left alone, as it is for unsafe file systems. A schedule has no flag, since one would stay in the unit for good. Its operator makes one `partition-N`, and the other partitions follow.

## What is left

A destination that is itself the mount point, on a third file system, was then not noticed. [Bug 1711](../bugs/1711-backup-goes-beneath-a-mount-point-on-a-third-disk.md) brought back two of the tables, `/etc/fstab` and the units, in 25 lines. For a volume that neither names, the manual says to name a folder inside it.
