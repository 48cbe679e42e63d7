# 1930. A lone disk from before `add-catalogue` serves old data and saves a commit that is lost, beside a catalogue that is up, if its partition has since grown

Status: fixed
Found by: a tester of the fixes

**How it showed.** A cluster of one lone node gets a catalogue, and then grows to three. All three go down. The first comes back first, with its volume rolled back in place. All three nodes of the catalogue run. It gives the old value and confirms a put. Once its peers are back it exits with 78. They lack the put, and `cluster status` offers `confirm --all` or a forced recovery without it. If the partition has not grown (`control`), it serves nothing.

**Cause.** The rest of 1714 and 1895. `lone_listing::call_all` calls only partitions with `hosts.len() == 1` in the present map. A grown partition's first node is called only by its peers, or by chance gossip. The catalogue could also call the nodes of any partition that was ever lone.

**0.6.0** has the fault too.

**Fix.** A node that began alone writes its address into its partition's placement, `was_alone_at`, in the same version as the growth. The catalogue calls that address too, even once that node has been replaced.
Release 0.6.0 would drop the field, and the digests of two maps would then never agree. So it is written from level 6 on, and a partition that grew earlier gets it when the level rises.

| Not chosen, on paper | Why |
|---|---|
| Call every node | 2,700 calls a second in a pool of 300 partitions, for no disk that could need one |
| Call the partitions whose members have changed | That is a guess, and true of all of them in time |
| Call a partition whose leader has gone silent | An idle one is heard every ten seconds, and the node listens for two |

**What stays.** No address is recorded if that node was replaced before the upgrade ended, and a recreated partition has none of its forerunner's. [1856](1856-disk-from-before-add-catalogue-saves-lost-commits.md) stays too.

**Test.** `the_map_keeps_where_a_partition_was_alone_once_all_nodes_can_hold_that`. Script in CI: lose/old-lone-disk-of-a-grown-partition-serves-beside-a-catalogue

**Cost.** One small call a second from each node of the catalogue for each partition that began alone, as before it grew. A pool that began with three copies pays nothing.
