# 551. An inherited Python client closed a daemon's files

Status: fixed
Found by: the tester of the Python client on the Rust core

**How it showed.** A program made a client, forked, closed all descriptors and opened files. After it dropped the client, its writes went to another file.

**Cause.** The inherited mailbox closed its pipe, whose numbers were now the program's.

**Fix.** The pipe is `Unforked`, like the core's other descriptors, so a child never closes it.

**Test.** `test_a_daemon_that_drops_an_inherited_client_keeps_its_own_files`, and `lose/python-closes-a-daemons-files`.
