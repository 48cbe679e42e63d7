# 709. A lone node on an old disk takes a moved group back

Status: fixed
Found by: a tester of groups

**How it shows.** A group moves between lone nodes, and the source is started on a copy of its disk from before that. Both serve the group from then on, and a
client that has written at the target reads the old value.

**Cause.** Such a store keeps its epoch, so its deed looks sound. Nothing compared two stores' deeds, and a client took whichever it heard of last.

**Fix.** A lone node that starts serves no group until each store that is listed for its ranges has shown no later copy.
A leader that finds another store serving its positions reconciles them, and the higher tenure wins. A client never takes a lower tenure than it has seen.

**Test.** `lose/an-old-lone-disk-takes-a-moved-group-back`
