# Telling a garbled record from a torn one

**Problem.** Nothing vouches for a crashed store's last records, so a bad checksum there was taken for a tear. With two wrong bits, a killed node that
had returned seq 3 opened at 2, and `verify` passed (bug 12). The record is on the hottest path, and a true tear must never need an operator.

**Decision.** Each 512-byte sector of a record ends in an 8-byte stamp, which names its segment's number and its own place. A record that fails its
checksums is torn if one of its sectors ends blank, or with a stamp from the file's earlier use. Otherwise all of it was written, and it is damage.

| Option | Outcome |
|---|---|
| A whole header and a bad body is damage | Wrong: any subset of sectors may reach the disk |
| A table of sectors' checksums in the header | The body stays in one piece. But an old sector of a reused segment matches nothing, as garbage does |
| The same, and blank each segment before reuse | Writes the log twice, or makes holes, whose filling costs each sync a journal commit |
| A checksum in each sector | The first plan. A short write leaves a sector half new and half old, which fails it, so a kill could close the store. And it is a second checksum over all bytes |
| Move the bytes under each stamp to a trailer, as NTFS does | No pass at all, but a carried copy could not be read without its record's trailer |
| **A stamp at each sector's end** | A short write never reaches it. It does not depend on the contents, so it costs one 4-byte checksum for a whole record |

Only the last was built. The record's own checksum already says *whether* it is whole, so a stamp need only say whether its sector was written.

**Cost.** 1.6% more bytes, and one `memmove` of the record in its buffer. Copying, summing and framing a record took this long, as the best of seven runs at `opt-level = 1` on a shared machine:

| Record | Without stamps | With |
|---|---|---|
| 1.2 kB | 66 ns | 111 ns |
| 30 kB | 1.28 µs | 1.53 µs |
| 1 MB | 54 µs | 78 µs |

A writer that serialized around the stamps would save that move, and needs no new format.

**What the rule rests on.** Free space must be blank or stamped. So an upgrade blanks every spare, and a segment that begins with an earlier format's record is never reused.
The padding is stamped too: when the header is gone, all eight sectors of its block must look written, so a wrong sector in free space refuses nothing. A whole garbled block just where the next record would go
is refused, since it is what a garbled record looks like.

**The override** is a command, `salvage`, and no flag of `serve`, which would stay in a unit file and accept the next loss too. It installs a new commit log as a restore does, so one
durable decision drops the commits and starts the epoch. It therefore also serves for damage in the middle of the log, and for a short or missing segment, which had no way out but a backup.

**Wrong guesses.** The simulator's search for traces of dropped commits raised a false alarm when a stamp split one of its tags; it now takes the stamps out first. And the first test of reused segments found none,
since a store with no history reuses nothing.

**Left.** A saved sector whose end reads as blank or old is still a tear: see the proof in bug 12. So is a garbled last record of an earlier format. A sole voter has no peer to repair from, and `salvage` refuses replicas, so it needs a backup.
