# 983. `append` ignores its own commit's deletes

Status: fixed
Found by: the tester of the read path

**How it showed.** A commit deleted the key numbered 5000 and appended, and got 5001. The same operations in two commits got the `seq`.

**Cause.** A delete freed a number only from the next commit on. `commit.proto` said that the highest number "there" counts, and `format.md` that a key which the commit has deleted does too.

**Fix.** No delete frees a number now (bug 927), so one commit does as two do. The finder proposed the opposite: to pass over the keys that the commit has deleted.
But users take an appended key as a message's name and as a reader's place, and "clear the chat, and say so" would then put its message below every reader's place.

**Test.** `promise/append-ignores-its-own-commits-deletes` required the `seq` in both cases, and now requires that they agree. The control of `promise/append-counts-a-key-it-deleted` changed with it.
`appends::no_number_is_used_again_however_its_key_went` fails without the fix.

**Cost.** A prefix that has had a key of twenty nines takes no appends even after that is deleted.
