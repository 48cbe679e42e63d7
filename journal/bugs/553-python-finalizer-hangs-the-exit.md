# 553. A request at the interpreter's exit hung the process

Status: fixed
Found by: the tester of the Python client on the Rust core

**How it showed.** A global object committed in `__del__`, and the program never ended.

**Cause.** Daemon threads no longer run by then, so nobody delivered the answer.

**Fix.** The caller delivers, as in [552](552-python-finalizer-hangs-the-client.md). The answers' classes are found when a client is made, since nothing can be imported at exit.

**Test.** `test_a_finalizer_may_commit_as_the_interpreter_exits`, and `stuck/python-finalizer-hangs-the-client` with `exit`.
