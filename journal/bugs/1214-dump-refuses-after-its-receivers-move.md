# 1214. A quiet group's dump is refused after its receivers move (a regression of 1194, 20c99f1f)

Status: fixed
Found by: the tester of the fixes of fixes

**How it showed.** Letters had arrived, and were kept. Their receivers moved. With a slow disk or many receivers, the next `dump --group` exited 1 with "there are letters on their way".

**Cause.** Such a letter counted as waiting until a courier had rewritten its record, for which the dump gave 500 ms.

**Fix.** The dump finds the receivers' present copies, and reads their marks. It waits for no write.

**Test.** The script.

Script in CI: promise/dump-refuses-after-its-receivers-move

**Cost.** If a receiver is not where it was, the dump asks every partition once, and waits up to 2 s for a silent one.
