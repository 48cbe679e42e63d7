# 556. One quick sync excused a slow leader

Status: fixed
Found by: a story of the cluster simulation, once its seed's timing had moved

**How it showed.** A leader whose jobs started up to 30 ms late took more than 3 s to hand over in 23 of 300 seeds, and 6 s at worst.

**Cause.** It needed a whole second of slow syncs, and any quick one began the count again.

**Fix.** A quick sync halves the count. All 300 then took 2.5 s or less, and the median fell from 1.3 s to 1.1 s.

**Test.** `pace::a_leader_whose_disk_is_unevenly_slow_gives_way_as_soon`.
