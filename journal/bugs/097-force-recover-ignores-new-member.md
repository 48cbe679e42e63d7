# 97. `force-recover` passed over a new member

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Through a node that had been away, the command went on from that node's old log, while a member that had joined
meanwhile ran with every commit.

**Cause.** It asked only the nodes in its seed's map, and the node ranked only the members in its own log.

**Fix.** The command first merges the maps of the partition's nodes and of three other partitions, asks every node that any of
them takes for a member, and ranks them by last term and index. The node that is asked refuses if any peer that answers has more,
member or not.

**Test.** It fails on 5e87bd0. Script in CI: lose/force-recover-ignores-a-new-member

**Cost.** A few more calls.
