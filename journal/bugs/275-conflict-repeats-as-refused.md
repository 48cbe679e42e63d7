# 275. After a restart, the retry of a conflict is refused

Status: open
Found by: the review of 5e87bd0, as W15 of its list of promises

**How it showed.** A commit ended as a conflict, and its client's next one was saved. After a restart, its retry was refused as `superseded`. With no
restart it got the conflict again.

**Cause.** A commit that changes nothing may write nothing, so its answer is only in memory. The next record says only that its number is used (137).
The refusal is true: nothing was applied, and nothing will be.

**What was weighed.** Nothing was built. To judge the commit again would be wrong, since a later commit of its client has been applied. The next record
could carry the answer itself. That needs a new format, in which a record lists each conflict's condition and version, and the table of receipts would
have to keep them. Releases before it could not follow such a leader. A caller must handle a refusal in any case, and does the same for both: it reads, and
sends a new commit.

**Weighed again, on paper.** Two ways need no new format, and neither was built.

| Way | Trouble |
|---|---|
| Check the retry's conditions again, and call it a conflict if they fail | It would mend the script, and no case in which the key has changed. It would also call commits conflicts that were never judged |
| List each client's last conflict under a reserved second name | It covers one conflict of each client, with no digest and no text. It takes twice the room in the table of clients, and so pushes out receipts |

No way helps if the restart comes before any record. The disk is then that of a run in which the commit never came, where only *refused* is true.

**Built, and taken out.** The first of those ways: a retry with no receipt and no verdict was resolved again, and given its conflict if it failed. After a power loss, a conflict on a key that had not changed repeated.
One whose key had been deleted since was still refused. And a commit that was never judged was called a conflict with its own client's *later* commit, with no restart at all, which no order of that client's commits explains.
`unchanged::a_failed_rule_or_append_is_listed_by_the_first_change_that_is_ordered_behind_it` failed too. That trades a true answer for a false one.

Known issue: if a restart or an election comes before the answer to a commit that changed nothing, and a later commit was saved, it can end as refused (`superseded`) in place of its conflict or its empty receipt. Nothing was applied, so send it as a new commit.

Expected to fail: promise/conflict-repeats-as-refused
