package labservice

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// newLabWithLostLog returns a lab that has freed the segment of run.log, which has size bytes and of which the server has a corrupt part.
func newLabWithLostLog(t *testing.T, size int) *testLab {
	l, content := newTestLab(t, newTestRemote(t, 1), ""), generateBytes(1, size)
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

func TestKnownIssueCopyOfALogBlocksSyncsAfterALaterLoss(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newLabWithLostLog(t, 3000)
		l.writeFile("run.log", "new\n")
		MustSucceed(l.scanFiles())
		ExpectRepair(t, l.remote.OpenClone(true, testBranch), bkv.RepairOptions{AcceptLoss: true}, nil)
		knownissue.ExpectFailure(t, "RL5", "its loss has been accepted", l.syncBranch())
		MustReturn(l.repository.ResetTo(t.Context(), "HEAD~1", bkv.ResetOptions{}))
		l.saveFiles()
		l.expectValue("run.log", "new\n")
	})
}
