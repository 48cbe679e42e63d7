# 432. `cluster init --accept-data-loss` started partitions empty that it had never named

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The refusal named partition 1, and with the flag partition 2 served empty too.

**Cause.** That of 419, in `init`. `--recreate` too named only its first reason.

**Fix.** All three commands gather their losses, and one function refuses them, or warns of each. Only a `--recreate` from less
than was planned is refused apart from that command's other reasons.

**Test.** `init_names_every_partition_that_its_override_would_start_empty`, which fails without the fix. The tester's script exits
0.

**Cost.** None.
