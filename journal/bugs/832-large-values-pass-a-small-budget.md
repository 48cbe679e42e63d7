# 832. Large commits take a node past a small memory budget

Status: open
Found by: a storm of real nodes, which counts peak memory and does not judge it

**How it shows.** Three copies on `--memory 16MiB` take commits of two 8 MB values, one at a time, beside two feeds and with no fault. One node peaked at 163 MiB
in both runs, where 144 are promised. With values of 500 kB it had 53. 0.3.0 reached 222. Two storms with such values reached 156 and 158.

**Cause.** Not traced. At this budget, one such commit is larger than each of the shares for requests, peers' entries and feeds, and each share admits one whole.
The script is listed as a race, since a peak depends on what overlaps.

Expected to fail: promise/large-values-pass-a-small-budget
