# 297. On a disk that had long been full, a large expiry freed nothing for about as long

Status: fixed
Found by: the tester of the store's fixes, from reading

**How it showed.** In the simulator, a full disk had a small expiry each minute for 40 minutes, and then one of nearly all its keys. Puts were still refused 90 s later.
It was not tried on the real programs.

**Cause.** An expiry's space comes back once a root is returned, so the gate takes one put that it would refuse. The gaps between those doubled for as long as they freed nothing, with no cap.

**Fix.** A gap is at most 30 s, if the last such put did return a root, and the next leaves all the room that retention and deletes may use. A cap without those two
conditions would let callers who never wait fill the memory, and puts take the room of deletes.

**Test.** `full_disk::last_room::a_large_expiry_frees_its_room_soon_however_many_small_ones_came_before_it` failed without the fix.

**Cost.** A full disk with a rule takes up to two more puts a minute. Once they, or another program, have used that room, the gaps double as before.
