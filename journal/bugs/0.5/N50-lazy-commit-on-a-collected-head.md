# N50, second part: a lazy clone cannot save a commit on a collected head

**Found by** seed 9000103000352.

**How it showed.** A lazy clone pulled the entry of a killed push, and committed on it. A power loss removed the entry, and `remote gc` its upload. Each later sync of that branch exited 8.

**Cause.** The clone's branch depended on values that only an upload without a durable move had.

| option | outcome |
|---|---|
| Download the values of a provisional head | It needs no write, but a lazy clone would fetch up to 5 GiB because it has met a running push. |
| A barrier behind every provisional head | [Rejected before](../../provisional-entries.md): barriers use up the windows of a busy branch. |
| The same only for an entry that is some seconds old | A kernel writes the entry back within about 30 s, so that would leave much of the risk. |
| **A barrier if a second read still shows the entry as provisional** | Chosen. That read follows the download and the check of the slices, by when a running push has usually ended. |

**Fix.** `Session.SyncNewHeads`, in the fetch of a lazy clone. It skips an entry that is two minutes old, so a clone of an offsite copy writes nothing. It gives up after 2 s, and ignores a failed write, since a read must work beside a hung or full disk.

**Cost.** None for a confirmed head. One read of the record for a running push, and a barrier with its fsync for a killed or slow one.

**If the barrier fails.** On a pair, that head is on one server only, so a lazy clone already downloads its values before a local ref builds on it. On a single server, the fetch now stores the head, and the same download covers the commits of its slice, and of the linked ones that no move names.
A clone that only fetches downloads nothing.
Wrong guess: that the cached entry could replace that stored fact. The entries of an offsite copy look provisional for good, so each merge in its clones would have needed the network.

**Tests.** `TestLazyCloneSavesACommitOnAKilledPushAfterAPowerLossAndACollection`, `TestLazyPullSucceedsIfItsBarrierGetsNoReply`, `TestLazyPullOfARunningPushWritesNothing`, `TestLazyCloneSavesACommitOnACollectedHeadThatItCouldNotSync`.
