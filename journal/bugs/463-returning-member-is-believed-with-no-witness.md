# 463. A returning member is believed if no other answers

Status: open
Found by: a reading of the fixed entries

**How it showed.** A member that had missed a replacement came back while the partition's other nodes were paused. The replaced machine, a blank spare,
took its former seat. With a lone store on it, it closed that. With nothing paused the spare stayed blank. Nothing is lost.

**Cause.** The fix of 291 asks one more node, and goes on after a second without it.

**Why it stays.** Nothing was built. The machine cannot tell this from the case in which it is still a member, has lost its disk, and the third node is dead.
Its directory and every message are the same. There it must take the seat, or the partition stays down (P66), and a store that `--create` has made
must close, or it saves commits that are lost (5). Left to try: give up such a seat, or open such a store again, once a later map shows that the caller
was wrong. A node holds its seat for the life of its process, so that is a wide change, for a fault that a restart ends.

Known issue: If a node that missed a `replace` comes back while the partition's other nodes do not answer, it can give the replaced machine its former seat, or close a lone store that now listens on that address. Nothing is lost. Restart that store, or empty that spare's directory before you use it.

Expected to fail: stuck/returning-member-is-believed-with-no-witness
