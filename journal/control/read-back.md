# Commands report what they have read back

**The problem.** Five bugs had one shape. A command inferred a fact, from an empty field, its own last request or an operator's file, and printed it as the cluster's.

| Fact | Was inferred from | Is now read from | Also weighed |
|---|---|---|---|
| A partition serves in the new region ([1708](../bugs/1708-switch-says-swapped-of-a-partition-that-stays-at-home.md)) | It has no standbys | Its members' zones, in its leader's log | The number of the order that forced it. A partition that was recreated there has none |
| What a takeover kept ([1742](../bugs/1742-takeover-prints-a-seq-that-it-did-not-keep.md)) | The node that was asked | The recovery's own entry | The survivor's id, which the lineage has already. It needs no new bytes, but tells a rerun nothing |
| What a recovery keeps ([1743](../bugs/1743-recovery-names-a-seq-above-commits-that-it-loses.md)) | The end of a log | The last commit that is known to be saved | |
| The catalogue has every list ([1744](../bugs/1744-check-passes-before-a-recovered-catalogue-is-filled.md)) | Nothing | The catalogue | Each leader's word. That is wrong until it has the map, and would fail `--check` for a moment after every election |
| A node's zone ([1707](../bugs/1707-restore-puts-a-partition-in-one-zone.md)) | A file, or a saved map | The node | Taking the node's word in silence. A replacement could then change its region unasked |

**A wrong first try.** Every forced recovery recorded where it went on from. A rerun of a takeover would then have printed a later recovery's `seq`, above commits that the takeover had lost. Only a takeover records it now.
