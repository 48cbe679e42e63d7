# 1807. `cluster grow` never enrols a catalogue pod, and in the end loses the catalogue

Status: open
Found by: the tester of the operator's tools

**Trigger.** A catalogue pod's machine is lost. A node pod that was a spare takes its place. The catalogue pod starts again blank, as the manual says.

**How it showed.** With `one` such loss, `grow` exits 0, and that zone has no spare from then on (1 of 1). After all three have been lost in turn, every `grow` exits 1 with "no node gave the cluster's map", though the pool is healthy (2 of 2). Control, with three node pods lost: it grows, and each zone has a spare. The script gives the chart's arguments, and runs no Kubernetes.

**Cause.** `grow` in `crates/control/src/admin/grow.rs` asks only `args.catalogue` for the map, and enrols only `args.nodes`. `Look::assign` gives the catalogue any spare of the zone.

**Fix** (not tried). Ask the nodes for the map too. Move the catalogue back onto a blank catalogue pod, and enrol the freed node.

**Elsewhere.** `found` asks the same three. The chart's `seeds` assume them too.

**Test.** `stuck/grow-forgets-a-catalogue-pod-that-was-replaced`, which is expected to fail.
