# 1821. Commits of one large value take a leader 60 MiB past its bound

Status: fixed
Found by: a tester of 0.6.0

**Trigger.** Twelve clients each put one value at a time, of up to 7 MiB, beside three feeds. There are three copies with `--memory 32MiB`, no backups and no fault.

**How it showed.** 2 of 2. The leader peaked at 224 and 218 MiB, against 160. The control, with values of 70 kB, peaked at 76. In two storms with `--memory 16MiB`, leaders that made no backups reached 153 and 159 MiB, against 144.

**Cause.** A trace of the leader's heap showed four holders.

- A stream's `Usher` kept its last client's name as a slice, and so that whole message, for as long as the stream was open.
- Each stream read its next message whole before it waited for its turn.
- Each feed decoded a large record for itself, copied its values out, and copied them again into its message.
- A leader kept a batch beside its entry until the trees had it.

**Fix.** The name is copied. A commit of over 2 MiB stays with its sender until it has room among the arrivals. Feeds decode a record once, and share its large values with their messages. The entry takes the batch's place. A small budget's observer has smaller caches. See [room before bytes](../storage/room.md).
Slow senders, single calls and messages of up to 2 MiB are still bounded only by the 136 MiB for messages that are being received, which is bug 1199's ground.

**Test.** `each_kind_of_request_at_its_limit_keeps_a_node_within_its_bound` in `crates/cli/tests/cli/memory.rs` has the puts, and `it_has_the_bytes_of_a_frame_and_shares_the_large_values` the feeds' messages. The script's leader peaked at 143, 135 and 141 MiB of 160. With the arrivals and the shared decoding alone it had 209, and with the name and the batch too, 159.

**Cost.** On a budget of 64 MiB or less, about one such commit is received at a time.
