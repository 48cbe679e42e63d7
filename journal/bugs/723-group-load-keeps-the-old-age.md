# 723. A load into a group keeps a key's old age

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A key is loaded into a group with a rule of 12 s. After 8 s its source writes it again, and a new dump is loaded. It goes 4 s later.

**Cause.** The group's loader skips every key that has its value. The plain one stopped doing so after 118, 278 and 289.

**Fix.** It puts equal keys too, on the condition that they have not changed.

**Test.** `lose/group-load-keeps-the-old-age`
