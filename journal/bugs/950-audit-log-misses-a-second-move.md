# 950. Audit log misses a second move

Status: fixed
Found by: the tester of retention

**How it showed.** Three moves on one connection left one entry in the audit log.

**Cause.** A call was taken for a poll if its path was that of the connection's last call.

**Fix.** Handlers log their requests, with the arguments. Only a `Move` that asks how a move stands is left out. A call that commands repeat unchanged, and a denied one, is logged each time its count doubles. Any other call of an operator is logged by name, each time.

**Test.** Its script, which CI runs.

**Cost.** More lines in the log.

**Wrong guesses.** The first attempt failed every `cluster init`: only two calls were told who their caller is.
