# 1807. `cluster grow` never enrols a catalogue pod, and in the end loses the catalogue

Status: fixed
Found by: the tester of the operator's tools

**Trigger.** A catalogue pod's machine is lost. A node pod that was a spare takes its place. The catalogue pod starts again blank, as the manual says.

**How it showed.** With `one` such loss, `grow` exits 0, and that zone has no spare from then on (1 of 1). After all three have been lost in turn, every `grow` exits 1 with "no node gave the cluster's map", though the pool is healthy (2 of 2). Control, with three node pods lost: it grows, and each zone has a spare. The script gives the chart's arguments, and runs no Kubernetes.

**Cause.** `grow` in `crates/control/src/admin/grow.rs` asks only `args.catalogue` for the map, and enrols only `args.nodes`. `Look::assign` gives the catalogue any spare of the zone.

**Fix.** `grow` asks the other nodes for the map if the catalogue's first three have none, also before it creates anything. A blank node of `--catalogue` gets its place back. To enrol it as a spare was turned down, since it may be too small for a partition. `grow` names the node that stood in, which is a spare again once its directory is empty.

**Test.** `grow::the_catalogue_goes_back_to_a_blank_node_of_its_own_and_frees_the_one_that_stood_in` and `grow::a_pool_is_found_though_no_node_of_its_first_catalogue_answers`. The script now wipes the node that is named, and then holds, with `one` and its control.

**Cost.** The operator deletes a second claim and upgrades again.
