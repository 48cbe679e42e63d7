# 1930. A lone disk from before `add-catalogue` serves old data and saves a commit that is lost, beside a catalogue that is up, if its partition has since grown

Status: open
Found by: a tester of the fixes

**How it shows.** A cluster of one lone node gets a catalogue, and then grows to three. All three go down. The first comes back first, with its volume rolled back in place. All three nodes of the catalogue run. It gives the old value and confirms a put. Once its peers are back it exits with 78. They lack the put, and `cluster status` offers `confirm --all` or a forced recovery without it. If the partition has not grown (`control`), it serves nothing.

**Cause.** The rest of 1714 and 1895. `lone_listing::call_all` calls only partitions with `hosts.len() == 1` in the present map. A grown partition's first node is called only by its peers, or by chance gossip. The catalogue could also call the nodes of any partition that was ever lone.

**0.6.0** has the fault too.

**Test.** `lose/old-lone-disk-of-a-grown-partition-serves-beside-a-catalogue`, which is expected to fail.
