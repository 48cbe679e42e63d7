# 1813. `helm rollback` after a growth deleted all three pods of the new partition

Status: fixed
Found by: [a public report](https://github.com/helm/helm/issues/11468) about Helm, tried on this chart

**How it showed.** Helm exited 0, and the pods of a partition that held a group were deleted.

**Cause.** The chart's check is a `lookup`, and a rollback applies a stored revision without rendering it.

**Fix.** Each revision stores a `pre-rollback` job that knows its number of pods. The job fails if a pod beyond that has a name in DNS, or a place in the map. It does not need the pool to answer, since a rollback may be what mends it.
A revision that the chart of 0.6.0 made has no such job, and Helm offers no way to add one.

**Also weighed.** Leaving `replicas` to an autoscaler that never scales down. The upgrade that drops the field would reset it to 1. An admission policy needs rights over the whole cluster.

**Test.** `testing/kubernetes` now has a refused rollback, and one that passes. The script first seemed to hold for a wrong reason: the stand-in for the kubelet could not start the job, and Helm timed out. So the test reads the job's log.

**Cost.** Helm leaves a refused rollback as `pending-rollback`, and takes no upgrade until a rollback to the deployed revision ends that. A rollback takes a few seconds longer.
