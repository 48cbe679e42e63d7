# 1025. A group's error does not name the partition that is down

Status: fixed
Found by: the tester of outages of other partitions

**How it showed.** With its partition killed or paused, a new client said only that no partition served the group.

**Cause.** The partition's own error comes at the same timeout as the request's, and any other partition's answer cleared it.

**Fix.** The client notes when each partition last answered, and the error names those that have not since the request began.

**Test.** `stuck/others-trouble-reaches-a-healthy-group`, of which CI runs four of the sixteen cases. They failed for nothing else.

**Cost.** None.

**What is left.** The script looks up no commit that was really *unknown*, and CI runs it without TypeScript. It does not restart the healthy partition: a lone pooled node that restarts beside a dead partition was seen to wait for it.
