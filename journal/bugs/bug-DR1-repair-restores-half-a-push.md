# DR1: `repair` restores half of a push

**Found by** the review of the design.

**How it showed.** It restored a head that the clone had seen only through a push, without the other branch of that entry.

**Cause.** It took heads from `ServerState`, which a push updates one at a time.

**Fix.** It restores only tracking refs, pending heads and tags. Its final fetch keeps any other head under `kept/`, with a warning.

**Test.** `TestRepairRestoresNoHeadThatOnlyAPushHasSeen` fails on 0.3. The script passes.

**Cost.** Such a head needs a manual merge, as after a fetch.
