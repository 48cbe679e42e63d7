# 421. On a full disk, reviews read large values thousands of times, and a close waited for them

Status: fixed
Found by: the tester of the core, by tracing a storm's long healings

**How it showed.** A node with 200 MB in values of 8 MB read 72 to 85 GB in 30 s once its disk was full. A replica took up to 39 s to close its store. 5e87bd0 does so too.

**Cause.** On a tight disk a survey takes up to 576 samples. Each read its whole block, and then the current value of its key. A survey also never noticed a close.

**Fix.** The same samples are taken in the order of their offsets, so those in one block share a read, and each key is looked up once. A survey ends at the next sample once the store is closing.

**Test.** `full_disk::reviews` in the simulator's `store` suite read 2,308 values without the fix, and 50 with it. `tree::tests::a_survey_finds_garbage_of_every_kind` checks that a cancelled one
ends. In the tester's script the node read 1.5 GB, and SIGTERM took under 0.1 s.

**Cost.** A survey holds one block and up to 576 keys. A shard with many hundreds of large values still has one read for each sample.
