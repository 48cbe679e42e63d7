# 936. A retry after a recreation sends a letter twice

Status: fixed
Found by: the tester of backups

**How it showed.** A commit's letter arrived, its sender was recreated from an earlier backup, and the caller retried under the same identity. The receiver's counter was 2.

**Cause.** A letter was known only by its commit's `seq` and the sender's `revived`, and a revival changes both.

**Fix.** A letter of a commit with the caller's own identity has a hash of that, and leaves a stub at its receiver. One whose stub is from another revival only moves the mark. See [the design](../groups/kept-letters.md).

**Test.** `a_retry_after_its_sender_went_back_sends_no_second_letter`.

**Cost.** A key of about 90 bytes for each such letter, for a week and until that pair's next letter.
