# 1582. A takeover can lose more than its token accepted

Status: fixed
Found by: a second reader, by reading alone

**Cause.** The token names the best standby's last commit. If that node went away between the check and the takeover, the command took the best of those that still answered, and compared it only with them.

**Fix.** With a token, no node takes over from below the `seq` that was explained. The command fails, and its next run explains the greater loss. The bare flag accepts any loss, as it says.
A unit test covers the choice. The fault was not shown on real processes.
