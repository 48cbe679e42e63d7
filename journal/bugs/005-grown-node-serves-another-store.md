# 5. A node that had grown served an old or empty store for good

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** The first node of a grown partition came back with its old command, on an empty disk or a copy from before the growth. Its peers
called it ten times a second, and it went on serving.

**Cause.** A node with no seat and no `--cluster` refused such calls, and drew no conclusion from them.

**Fix.** A store with no seat is closed as soon as partition 0 of a cluster calls its address, and the node says how to rejoin. It deletes nothing.
The process stays up, since a supervisor would start it again and it would serve until the next call.

**Test.** `fleet::seats::a_grown_node_serves_neither_an_old_directory_nor_a_new_one_with_the_command_that_it_had`: without the fix it went on serving.
Both reproductions hold.
Until a peer's first call, within about a second if the peers run, the node serves, and what it saves is lost to the partition. That is one of
the limits that have no fix: the disk is the same as that of a node which never grew, and such a node must serve.

**What failed.** Nothing was tried before this.

**Cost.** An unrelated lone store stops too, if it listens on the address of a member of partition 0. See 291 for former members.
