# TS8: a lab says "Saved" while an unreachable server is out of service

**Found by** an independent tester, on the real programs.

**How it showed.** One server was replaced by an empty one, and admitted. A lab that could not reach the new one synced with the survivor, and `status` still said "Saved", with one copy of its data.

**Cause.** The clone updated its list of lost servers only for those that had answered, although the survivor's snapshot named a stale member.

**Fix.** A silent server joins that list if the snapshot has a stale member other than the one that answered. It leaves the list at its next contact, as before.
The rule uses the stale reason, and not the age of the silent server's cached snapshot, which a repair of the other server also outdates.

**Cost.** As beside any stale server, `gc --max-size` frees nothing until the lab has reached both again.

**Test.** `TestStatusIsNotSavedWhileAnUnreachableServerIsOutOfService`.

**A clone with one URL.** A second tester showed that a clone without the stale server's URL still said "Saved", since the list held only configured URLs. It now gets the entry `the other server`,
until its next contact shows no stale member. The test is `TestStatusOfACloneWithOneURLIsNotSavedWhileTheOtherServerIsOutOfService`.
