# Mapped logs again, in a process of their own

## The problem

The fix of [bug 365](bugs/365-frozen-disk-freezes-the-whole-node.md) made each part a `statx` and a `pwrite`. At 25,000 commits a second those
were over half of a follower's CPU. Mappings are far cheaper, but a page fault that waits for the disk holds its process's memory lock.

## The design

A helper process has the mappings, and the writer sends it each batch's parts over a socket and waits for one byte in answer.

- **It only saves time.** It answers anything unusual by exiting: a `SIGBUS`, a failed `mmap`, a missing witness. The writer then kills it, waits until it
  has gone, and writes the same parts with `pwrite`, which names the error if there is one. So there is no new way to refuse a commit.
  The same goes for a helper that is silent for 250 ms. On a frozen disk its end waits for the thaw, as a `pwrite` would.
- **It copies only into padding,** which the writer has made with `pwrite`. So a full disk shows where it did.
- **It cannot write after its writer.** The kernel kills it when the writer dies, but only after the writer's locks have gone. So it holds a lock of
  its own, which the next writer waits for. It takes that lock before it can be given any order.
- **A shortened log.** A copy past the file's last page faults. One within that page does not, but the cut has zeroed the rest of the page. So each copy
  comes with a *witness*, the last earlier byte that is not zero. That misses only a cut that took nothing but zeros. The next step or checkpoint finds that one,
  while the records still have their copies.
- **It is the program itself,** started again and caught by a constructor before `main`. So the library needs no set-up and no second file.
- **It runs only under load.** It starts after 32 batches of 8 parts or more, and ends after a second or two without one.

## Options
