package recovery_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueHealingRestoresNoEarlierEntry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		servers := newRemote(t, 2)
		lab := servers.CloneFrom()
		var ends []int
		for index := range 4 {
			SaveNewCommit(t, lab, fmt.Sprint(index))
			EditFile(servers.GetRecordPath(1, "heads/main"), func(data []byte) []byte { ends = append(ends, len(data)); return data })
			time.Sleep(time.Minute)
		}
		revision := fmt.Sprintf("origin/main@{%s}", time.Now().Add(-150*time.Second).Format(time.RFC3339))
		EditFile(servers.GetRecordPath(1, "heads/main"), func(data []byte) []byte { clear(data[ends[0]+100 : ends[1]-100]); return data })
		expectRepair(t, lab, bkv.RepairOptions{}, nil)
		MustReturn(lab.Resolve(t.Context(), revision))
		servers.ReplaceDisk(0, t.TempDir())
		expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
		_, err := servers.CloneFrom().Resolve(t.Context(), revision)
		knownissue.ExpectFailure(t, "of an earlier entry", "is ambiguous", err)
	})
}
