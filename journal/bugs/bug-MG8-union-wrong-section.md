# MG8: `union` deleted a line in the wrong section

Found by the tester of merges. Sections of an INI file shared lines. A line that both sides kept was deleted, or a deletion was
lost.

**Cause.** The diff pairs equal lines across headings, and the check looked only at written lines.

**Fix.** The count of each line in its section, and of each unique name, must be the base's plus each side's change. The generator
showed one more fault, now a conflict: a setting that both sides added to one section was written twice.

In one seed of `TestUnionMatchesGit`, git keeps a line that one side may have moved and the other deleted. The test now expects a
conflict for that seed.

**Test.** `TestUnionKeepsDeletionsInTheirSections` and `TestUnionKeepsTheIdentityOfSettings`. Each fails on 0.3. The script that
first showed the bug passes.

**Cost.** Of 30,000 merges of 2 or 3 heads, 0.3 got 1,262 wrong. 1,219 of those now conflict, and 43 are right. Of its 23,746
right ones, 37 conflict and the rest keep their bytes. 108 conflicts are now right merges. 200,000 lines took 1.0 s instead of 0.4
s (best of three, on a loaded machine).
