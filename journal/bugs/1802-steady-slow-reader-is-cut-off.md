# 1802. A gateway cut off a reader that never paused

Status: fixed
Found by: reading the code against its libraries

**How it showed.** A caller read a snapshot at a steady 20 kB a second, and was cut off after a quarter of it.

**Cause.** The gateway timed how long a write was pending. Linux queues up to 4 MiB, and reports room only once a third is free.

**Fix.** `TCP_NOTSENT_LOWAT` keeps that queue to 32 KiB, so a write ends whenever the caller's window opens. Asking the socket for its acknowledged bytes each second would have needed unsafe code, and left 4 MiB uncounted for each slow reader.

**Test.** `test_so_little_is_queued_for_a_reader_that_its_progress_shows`, and stuck/steady-slow-reader-is-cut-off.

**Cost.** The gateway still sees only what the caller's own system takes, which is in steps of up to about 100 kB.
