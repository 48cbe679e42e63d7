# Running a pool on Kubernetes

## The problem

A trial as a messaging platform's team found no image or chart. Three things stood in the way of a plain StatefulSet: a blank node or a spare is never ready, which stalls a roll; a retired node exits, which is a crash loop;
and somebody must run `cluster init`, `add-partition` and `spare add` with each node's zone.

## How the pods are grouped

The rule to keep is that a roll never takes two copies of a partition down. These layouts were weighed on paper, and only the last was built.

| Layout | Verdict |
|---|---|
| A set for each zone | Zones are known from the values. But the three sets roll at once. A drain in the stop hook would order them, yet all three copies would already be terminating, which cannot be undone. A broken image would then take the partition down when the grace ran out |
| A set for each partition | It rolls partitions side by side. But a spare that replaces a node is in another set, and after a few replacements the sets say nothing about partitions |
| `OnDelete`, and a job or an operator that deletes pods | The fastest safe roll, a zone at a time. It needs rights in the API and a program of our own to keep |
| **One set for all nodes and spares** | One pod at a time, whichever holds what. A broken image stops at the first pod. Its cost is the time: 900 pods take hours |

One set cannot pin a pod's number to a zone, so the scheduler spreads them, and each node is told its zone by the pod's label. That is why `serve` has `--zone`, and why the chart needs Kubernetes 1.35.

The set alone is not enough. With parallel starts, which a pool needs after an outage, it rolls past a pod with a lower number that is down. So each stop first runs `cluster drain`. The test kills one copy, starts a roll, and sees the next copy put off its stop.
An uninstall stops all pods at once, and two drains of three would then wait for a day. The hook gives up once the node's own name has gone, which it does with the chart's Service.

## What the product gained

- **`cluster grow`** states a size, and only chooses nodes for `init`, `add-partition` and `spare add`. A shell script in the chart would have had to parse the map, and to guess what an interrupted run had chosen.
  It creates a cluster only with `--create`, which the chart gives to the install alone. Otherwise a pool whose volumes were all missing would come back empty and healthy.
- **`/settledz`,** in place of a change to `/readyz`. Load balancers send callers by that one, and must not send them to a spare.
- **`--idle-when-retired`.** A wrapper that sleeps after the exit would fail the probes and the drain.

## The test

The real controllers and scheduler run, since the order of a roll is theirs, and a script that imitated it would test our own guess. Only the kubelet and DNS are stand-ins. A real kubelet needs a container runtime and images, which CI lacks.

Two guesses in the test were wrong, and the product was right both times. A node refused to start backups on its own file system, and a retirement waited five minutes for `--linger`.
