# VO1: a lost value that is written again stays lost

**Found by** the third tester of the operator's tools.

**How it showed.** After the loss of a value was accepted, a lab wrote its original bytes to the key. `push` and `sync` exited 0, and no server had the value.

**Cause.** The tree had not changed, so no upload included the value. `repair` restored it only if that completed its commit.

**Fix.** Before it exits 0, a push or sync reads back each lost value that its clone has, and sends those that a server lacks. `repair` does the same, also
from the other server, so a replacement gets them. A commit is rebuilt once nothing else of it is lost.

**Test.** `TestPushRestoresALostValueThatIsWrittenAgain` and `TestRepairRestoresOneOfTheLostValuesOfACommit` fail without the fix.

**Cost.** After an accepted loss, each push looks up the lost objects in its clone. A clone that has some reads them back once in each epoch.
