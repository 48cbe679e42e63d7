# 960. One letter blocks its outbox

Status: open
Found by: the tester of stress

**Promise:** P113, P112.

**Trigger:** unusual data, with no fault. The receiver has the key `undelivered/99999999999999999999`. A letter's `add` meets a value that is no number. A sound letter follows it.

**Seen:** the sound letter had not come after 15 s, in 3 of 3 runs. `cluster status --check` exits 0.

**Control:** with a low number in that key, it comes, 1 of 1.

**Cause, by reading:** `Courier::hand_over` (`groups/src/post.rs`) sets a letter aside with an `append`, which fails too if no higher number is left. The mark never moves, so it tries the same letter for as long as that key stays.

**The finder's proposal:** set letters aside with an operation that cannot fail, such as a put under the sender and id. Report an outbox that makes no progress.

**Elsewhere:** any lasting `Fault::Refused` in `hand_over` would block an outbox too.

Expected to fail: stuck/one-letter-blocks-its-outbox
