# 552. A request from a finalizer hung the Python client

Status: fixed
Found by: the tester of the Python client on the Rust core

**How it showed.** An object in a cycle committed in `__del__`. Every request then hung, whatever its timeout.

**Cause.** The collector ran the finalizer on the thread that delivers answers, which waited for itself.

**Fix.** A caller on that thread delivers until it has its own answer. Starting the thread takes no lock, since a finalizer could run under that too: several may start, and the first to run stays.

**Test.** `test_a_finalizer_may_commit_on_the_thread_that_delivers_answers`, and `stuck/python-finalizer-hangs-the-client`.
