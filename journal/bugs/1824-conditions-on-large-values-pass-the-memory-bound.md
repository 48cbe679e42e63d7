# 1824. Conditions on large values pass the memory bound

Status: open
Found by: the tester of the core

**Trigger.** Plain use. One client sends 256 tiny commits at once. Each has `if_version` on one of 64 values of 8 MiB that are not cached. `transact` sends such conditions too.

**How it showed.** With `--memory 128MiB` the bound is 256 MiB. The node went from 28 to 447 and to 410 MiB, in 2 of 2 runs. With the conditions on small keys it took 113 MiB. Values that compress, in the kernel's cache, took 186 MiB. A slower disk should make it worse.

**Cause.** By reading. A ring refuses a large block, so `run_alone` in `crates/store/src/pipeline/order/warming.rs` gives each errand a thread with `Reach::Disk`. That pool has 256 threads, so up to 2 GiB are held, and nothing is charged. `Turns` limits only the shares on rings. Reads have `HEAVY_THREADS` for this.

**Fix** (not tried). Run errands with `Reach::Light` first, and give the rest a few turns.

**Elsewhere.** `skip_unchanged` and legal holds read old values the same way.

**Test.** `promise/conditions-on-large-values-pass-the-memory-bound`, which is expected to fail.
