# Frozen shapes, and versions in records

## The problem

Release 0.3.0 kept format 2, so its fixes hid their data: skips in an empty range, a date in a trailing varint, a disk's name behind a
trailer. Which release had written a store was guessed from which files it had (bug 503). The next fixes needed a dozen new fields.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Convert each old format straight to the current types | Each new field needs one edit for each format |
| A version in the segment's name | An upgraded store goes on in its segment, and a full disk cannot make another |
| **Freeze each format, convert it to the next, and put the version in each record** | Chosen |

An old record's body began with the tag of an option, so 0 or 1, and a new one begins with 3. An old batch began with its `seq`, which is
not 0 if it has commits, and a new one begins with 0 and the version. So one backup's history can have both.

Recovery writes a record again under its old checksum. Format 2 made its encoder able to write format 1 for that. Now an old record keeps its
bytes, and there is one encoder.

## What would have gone wrong

- Raising the version alone would have ignored every lease in silence, and stopped reading format 2.
- The upgrade copied a manifest without its list of unsynced logs, since format 1 had none.
- On three full disks whose reserves another program had taken, an upgraded partition could not be read, where 0.3.0 could. An election needs a
  record, and that needed every page written again. Only a run of the real programs showed it. Now the manifest can go first, out of the ballast.
  Earlier releases have none, so their partitions wait for room.

Bugs 89 and 245 stay. Format 1 never stored what they need, so no conversion can supply it.
