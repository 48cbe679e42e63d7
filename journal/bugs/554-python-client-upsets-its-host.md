# 554. The Python client's threads upset some programs

Status: fixed
Found by: the tester of the Python client on the Rust core

**How it showed.** Five small programs that worked with the client in pure Python now hang or end. None loses data.

| Program | Cause |
|---|---|
| `pool`: under gevent, the first request comes from the hub's thread pool | The greenlet that delivers answers is stranded in that thread |
| `late-patch`: gevent patches after a request | A real thread delivers to greenlets |
| `eventlet` | It removes `select.poll`, so the delivering thread dies |
| `sigwait`: a signal is blocked after the client is made | The Rust thread has not blocked it, and takes it |
| `stuck/python-finalizer-takes-a-lock` | The collector runs it on the delivering thread, for which the lock's holder waits |

**The cause of all but one** was a thread that delivered for others. Whatever held it up held up every caller.

**Fix.** An answer goes to its own request, and its own caller makes Python's values of it. A real thread parks in Rust, 20 ms at a time so that signals
are handled. Green threads cannot park, and a descriptor each would be too many, so one greenlet on each real thread wakes them while any waits. Each also
looks for itself once a second, in case a finalizer holds that greenlet. The Rust threads start with all signals blocked.

An exception in the middle of an event loop's wake-ups, as from Ctrl-C, also lost the others' answers. They now ring again.

**Test.** `python/tests/test_processes.py`, and the scripts `stuck/python-client-upsets-its-host` and `stuck/python-finalizer-takes-a-lock`.
