# 1165. A retirement that has given way to an operator's moves rests ever longer

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** In three storms `cluster retire` took over 300 s beside an operator's moves. Those were not run again. In the simulation, a retirement that had given way four times then rested beside idle targets.

**Cause.** The wait before an order was given again doubled each time, from 5 s up to a window, whatever had become of it. That is meant for a move that fails by itself, as on damage.

**Fix.** It starts afresh if the move gave way to an operator's, or could not begin because of another move or a silent partition.

**Not chosen.** A bound on the wait. A damaged range would be copied without end, and `retire` would take that for progress.

**Test.** `steering::a_retirement_goes_on_however_often_it_gave_way`.

**Cost.** One read for each move that ends. An operator's moves still come first, so a retirement needs gaps between them.
