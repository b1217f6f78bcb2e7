package labservice

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// newLabWithLostLog returns a lab that has freed the segment of run.log, which has size bytes and of which the server has a corrupt part.
func newLabWithLostLog(t *testing.T, size int) *testLab {
	l, content := newTestLab(t, newTestRemote(t, 1), ""), generateBytes(1, size)
	GetOptions(l.repository).Remote.OnWarning = func(message string) { l.job.Logger.Warn(message) } // as the watcher does
	l.writeFile("run.log", content)
	l.saveFiles()
	l.writeFile("other", "1")
	l.saveFiles()
	MustReturn(l.repository.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}))
	largest := slices.MaxFunc(l.remote.ListRecords(0), func(a, b StoredRecord) int { return cmp.Compare(a.Length, b.Length) })
	largest.EditBytes(func(data []byte) { data[len(data)/2] ^= 1 })
	return l
}

func TestRecreatedLogGetsNoCopyOfALostSegment(t *testing.T) {
	for _, size := range []int{3000, 1_000_000} { // one blob, and chunks
		runWithOldFiles(t, func(t *testing.T) {
			l := newLabWithLostLog(t, size)
			ExpectRepair(t, l.repository, bkv.RepairOptions{AcceptLoss: true}, nil)
			MustSucceed(l.syncBranch())
			l.writeFile("run.log", "new\n")
			l.saveFiles()
			if l.expectUnsaved(); !strings.Contains(l.log.String(), "only the history") {
				t.Errorf("the log has no warning of the omitted copy:\n%s", &l.log)
			}
		})
	}
}

func TestCopyOfALogWithALostSegmentBlocksNoSync(t *testing.T) {
	for _, size := range []int{3000, 1_000_000} {
		for _, isAccepted := range []bool{false, true} {
			runWithOldFiles(t, func(t *testing.T) {
				l := newLabWithLostLog(t, size)
				l.writeFile("run.log", "new\n")
				if MustSucceed(l.scanFiles()); isAccepted {
					ExpectRepair(t, l.remote.OpenClone(true, testBranch), bkv.RepairOptions{AcceptLoss: true}, nil)
				}
				MustSucceed(l.syncBranch())
				l.writeFile("later", "1")
				l.saveFiles()
				ExpectValue(t, l.repository, "origin/"+testBranch, testPrefix+"run.log", "new\n")
				ExpectValue(t, l.repository, "origin/"+testBranch, testPrefix+"later", "1")
				if warningCount := strings.Count(l.log.String(), "only the history"); warningCount != 1 {
					t.Errorf("the log has %d warnings of the omitted copy, expected 1:\n%s", warningCount, &l.log)
				}
			})
		}
	}
}
