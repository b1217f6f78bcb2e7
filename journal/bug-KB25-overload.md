# KB25, KB33, KB39: overload sustains itself, and costs grow with age (open)

**Found by** the benchmarks of watchers and storms, and by the stress tests of 0.2.

**How it shows.** Each push reads the entries that others append meanwhile. So a backlog raises the cost of each push, and a load near the capacity of the link can stay slow.

**Test.** `TestKnownIssueOverloadRaisesTheCostOfEachPush`, an expected failure on a simulated clock. With 32 labs on one link of 2 Mbit/s, a push reads about 60 KB. The test also checks that every
push is saved, and that a push reads at most 20 KB again once the load has ended. The runs with 600 watchers in [overload.md](overload.md) had no unsaved commit 15 s after their end. They were not repeated.

**Why it is open.** A push needs the entries before its own to learn its outcome. Reading a checkpoint instead is possible, and is listed under "Not built" in that page. No attempt was made.

**KB33.** docs/repair.md gave 17 days or more for a scrub of 1.5 TB. It now also gives the 170 to 260 days that were measured on 0.2 at 150 ms. The rate was not measured again, and is not improved.

**KB39.** The replay of a record without a checkpoint, and a clone, still need memory in proportion to the history. By reading, a bulk download of deferred history records no progress, so an interrupted one
starts again. Neither was measured again or changed.
