# KB25: overload sustains itself (open)

**Found by** the benchmarks of watchers and storms, and by the stress tests of 0.2.

**How it shows.** Each push reads the entries that others append meanwhile. So a backlog raises the cost of each push, and a load near the capacity of the link can stay slow.

**Test.** `TestKnownIssueOverloadRaisesTheCostOfEachPush`, an expected failure on a simulated clock. With 32 labs on one link of 2 Mbit/s, a push reads about 60 KB. The test also checks that every
push is saved, and that a push reads at most 20 KB again once the load has ended. The runs with 600 watchers in [overload.md](../overload.md) had no unsaved commit 15 s after their end. They were not repeated.

**Why it is open.** A push needs the entries before its own to learn its outcome. Reading a checkpoint instead is possible, and is listed under "Not built" in that page. No attempt was made.
