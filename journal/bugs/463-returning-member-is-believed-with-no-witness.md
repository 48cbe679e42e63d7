# 463. A returning member is believed if no other answers

Status: fixed
Found by: a reading of the fixed entries

**How it showed.** A member that had missed a replacement came back while the partition's other nodes were paused. The replaced machine, a blank spare,
took its former seat. With a lone store on it, it closed that. With nothing paused the spare stayed blank. Nothing is lost.

**Cause.** The fix of 291 asks one more node, and goes on after a second without it.

**Why the machine alone cannot tell.** The machine cannot tell this from the case in which it is still a member, has lost its disk, and the third node is dead.
Its directory and every message are the same. There it must take the seat, or the partition stays down (P66), and a store that `--create` has made
must close, or it saves commits that are lost (5).

**Fix.** A blank node asks the [catalogue](../control/catalogue.md), which knows whose removal is saved. With no answer it takes a seat only from a caller that has
a leader, is creating or recovering the partition, or has been confirmed. Any other caller could use its vote only in a doubtful election, which waits anyway.

A lone store on that address is left open if the catalogue or a map says that the member has left. With neither it still closes, since that loses nothing.

**Test.** `stuck/returning-member-is-believed-with-no-witness`, and `fleet::catalogue::an_old_disk_among_former_members_neither_leads_nor_seats_them`.
