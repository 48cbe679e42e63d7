# 1941. A script asks before moved names take their room

Status: fixed
Found by: CI

**How it showed.** The script of bug 1777 held, where it is expected to fail. That failed a whole run of CI. It then held in 2 runs of 40.

**Cause.** Names that a move brings become traces, and so take room, only at a later commit that sheds clients. In those two runs the script's 20 new names were saved in one batch, and the very next name was refused. So the fault was there, and the script had asked one commit too soon.

**Fix.** It saves one commit with no name at the target first.

**Test.** That script.

**Cost.** None.
