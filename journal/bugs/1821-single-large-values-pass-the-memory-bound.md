# 1821. Commits of one large value take a leader 60 MiB past its bound

Status: open
Found by: a tester of 0.6.0

**Trigger.** Twelve clients each put one value at a time, of up to 7 MiB, beside three feeds. There are three copies with `--memory 32MiB`, no backups and no fault.

**How it showed.** 2 of 2. The leader peaked at 224 and 218 MiB, against 160. The control, with values of 70 kB, peaked at 76. In two storms with `--memory 16MiB`, leaders that made no backups reached 153 and 159 MiB, against 144.

**Cause.** Not traced. It is probably that of 1096, so that issue is wider than it says. One guess: `Service::take` in `crates/server/src/service/commits.rs` charges a message only after it has been read whole, so each connection holds one beyond the budget.

**Fix.** Not tried. Charge a message's length before reading its body, and charge the feeds' copies too. Add this load to the test of 1096.

**Elsewhere.** Single gRPC calls, and the pages of a move.

**Test.** `promise/single-large-values-pass-the-memory-bound`, which is expected to fail.
