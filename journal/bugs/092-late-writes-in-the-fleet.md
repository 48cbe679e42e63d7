# 92. Five nodes of 900 wrote 38 s after the load

Status: open
Found by: the review of 5e87bd0

**How it showed.** The rig's check of rest failed on 900 machines of one core. Nothing recorded which files were written.

**Cause.** Not shown. The likeliest is work that was still due. In that run the last partition was healthy 24 s after the load.

**Fix.** None.

**Test.** The rig ran once more on one machine: three nodes, each held to one core, with the customer's load, a pause and an emptied disk, and a watch
on their directories. The load ended at second 86 of the watch. The two whole nodes flushed and checkpointed until 95. The emptied one fetched until
95, replayed and was promoted by 99, and then wrote tables and manifests for the logs that it had fetched until 114. Nothing was written after that,
and the check passed.

**What failed.** So a node that catches up late goes on absorbing for some 15 s, which after 24 s would reach the check. That fits, and is no proof:
four runs on one machine have not repeated the failure.

**Cost.** None.

Known issue: on overloaded nodes, background work may go on for more than 38 s after the last commit. It was seen once, on 5 of 900 machines, and its cause is not shown.

Expected to fail: promise/starved-nodes-write-at-rest (race). It makes the same check of three starved nodes, and has never been seen to fail.
