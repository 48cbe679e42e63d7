# 1144. `backup --durable` beside a live node lacks the last saved commits

Status: fixed
Found by: the tester of the last fixes of moves

**How it showed.** A backup that began just after a read had shown a letter lacked it.

**Cause.** A node says what it has saved only at its next tick.

**Fix.** The backup waits out the second that observers may lag.

**Test.** Script in CI: promise/durable-backup-lacks-a-saved-letter

**Cost.** It begins a second later.
