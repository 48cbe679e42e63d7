# 554. The Python client's threads upset some programs

Status: open
Found by: the tester of the Python client on the Rust core

**How it showed.** Five small programs that worked with the client in pure Python now hang or end. None loses data.

| Program | Cause |
|---|---|
| `pool`: under gevent, the first request comes from the hub's thread pool | The greenlet that delivers answers is stranded in that thread |
| `late-patch`: gevent patches after a request | A real thread delivers to greenlets |
| `eventlet` | It removes `select.poll`, so the delivering thread dies |
| `sigwait`: a signal is blocked after the client is made | The Rust thread has not blocked it, and takes it |
| `stuck/python-finalizer-takes-a-lock` | The collector runs it on the delivering thread, for which the lock's holder waits |

**A fix.** Not built: each blocking caller would wait for its own answer, and the Rust thread would block all signals.

**Test.** `stuck/python-client-upsets-its-host` takes a program's name. `pool` is an expected failure.
