# 1887. A test under gevent waited for ever for a child that had ended

Status: fixed
Found by: CI, at a load of 150

**How it showed.** `test_children_may_use_or_close_an_inherited_client_while_their_parent_does` hung for 120 s under gevent, while its node still got commits. On four crowded cores, 2 of 23 runs hung with the client of 0.6.0, and 1 of 32 with this one.

**Cause.** gevent's (26.9.0), and not the client's. Its `os.fork` installs the handler for SIGCHLD only after the first fork. If that child has ended by then, `os.waitpid` never returns.

- In all three hangs the only child was a zombie, no child had been reaped, and the parent's loop was turning.
- In CI the program had written nothing to stderr. A whole run writes about 150 kB there, from its children.
- A program with no client hangs too, if its parent sleeps for a second just after the fork.

**Wrong guess.** That a child had copied a held lock, as in 823.

**Fix.** The two tests that fork under gevent install the handler first, as gevent's own `subprocess` does. So does stuck/python-greenlet-hangs-in-a-forked-child.

**Test.** That test. With the same sleep added, its old form hung with each client, and its new form passed 3 of 3.

**Cost.** None.
