# 1197. Operators move seals before a bursts backlog

Status: open
Found by: the tester of the fixes of moves

See balancing-move-seals-before-a-bursts-backlog.md. It is the same bug.

Expected to fail: stuck/operators-move-seals-before-a-bursts-backlog
