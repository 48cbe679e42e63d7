# 1285. After a lone receiver's rollback was accepted, its dump lacked a letter

Status: fixed
Found by: the second reader of the changed tests

**How it showed.** After `force-recover` on an old disk, `dump --addr` of the receiver exited 0 without a letter that its healthy sender held, for about two seconds. Release 0.5.0 waited, and had it.

**Cause.** With [the notes](../control/notes.md), only a disk of 0.5.0 made a recall. An accepted rollback has its letters come again, but nothing made a dump wait for them.

**Fix.** A lone node makes one recall in each epoch after its first, also in one that begins while it runs. The record of its end names the epoch, so a restart before that end asks again.

**Test.** crates/cli/tests/cli/groups/letters.rs::a_lone_receiver_on_an_old_disk_is_dumped_only_once_its_letters_have_come_again

**Cost.** After a rollback or a restore, dumps and erasures of a lone node's groups wait until every pooled partition has answered, as in 0.5.0.
