# 291. A returning member closed an unrelated store at a former member's address

Status: fixed
Found by: the tester of the membership's fixes, from reading

**How it showed.** A node that had missed a replacement came back, and called its old peers. A lone store on the replaced machine took that for the
call of bug 5, and stopped serving.

**Cause.** A node with no seat believed any caller about who it was.

**Fix.** It first reads the caller's map, and that of one more of the partition's nodes. If the later of the two says that the seat's holder has left,
it refuses the call. An old copy of the partition's own store still closes at once.

**Test.** `fleet::seats::a_node_that_missed_a_replacement_leaves_the_former_members_machine_alone`. Without the fix it failed at its first half, which
is bug 294. The second half was run by hand on the code before the fix, and the lone store refused its put.

**What failed.** Nothing was tried before this.

**Cost.** An emptied node rejoins a second later if the partition's third node is silent, and the new store of bug 5 serves for that second too. If no
node that knows of the replacement answers in that second, or all are of 0.2.0, the caller is believed as before (463).
