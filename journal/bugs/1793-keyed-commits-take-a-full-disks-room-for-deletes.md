# 1793. Keyed deletes used up a full disk's reserve

Status: fixed
Found by: the tester of the clients

**How it showed.** On a full disk of 48 MiB, users went on deleting a key that was gone, each with an idempotency key. After 65,000 to 88,000 of those, every delete was refused, even once the records were due.

**Cause.** A key's record and its timer could use the deletes' room, with no bound. To delete a record takes room too.

**Fix.** While a disk takes no puts, records and letters' stubs get only as much in eleven minutes as is then left, and none of the last quarter that deletes have. Beyond that a keyed commit is *unknown*, and says to leave the key out.
A fixed share was weighed: it would have stopped keyed deletes after a few thousand on any disk. The mark alone would have left no room to delete the records.

**Test.** `keyed::records_leave_a_full_disk_its_room_for_deletes`. The script holds: 4,318 keyed deletes were saved, and then the large values' deletes freed the disk.

**Cost.** On a full disk, keyed deletes can be unknown while others work. The count is in memory, so after a restart or an election only the mark holds it.
