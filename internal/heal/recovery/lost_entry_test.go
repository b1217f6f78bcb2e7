package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestHealingRestoresEarlierEntries(t *testing.T) {
	// Each round zeroes the entries of some pushes on the second server, and is then healed.
	for name, rounds := range map[string][][]int{"one": {{1}}, "first": {{0}}, "several": {{1, 2, 4}}, "growing backwards": {{2}, {1}}, "growing forwards": {{1}, {2}}} {
		for _, usesRepair := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, repair %t", name, usesRepair), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { checkRestoredEntries(t, rounds, usesRepair) })
			})
		}
	}
}

func checkRestoredEntries(t *testing.T, rounds [][]int, usesRepair bool) {
	servers := newRemote(t, 2)
	lab, ends, heads := servers.CloneFrom(), []int{0}, map[string]bkv.Hash{}
	for index := range 6 {
		SaveNewCommit(t, lab, fmt.Sprint(index))
		time.Sleep(30 * time.Second)
		EditFile(servers.GetRecordPath(1, "heads/main"), func(data []byte) []byte { ends = append(ends, len(data)); return data })
		heads[fmt.Sprintf("origin/main@{%s}", time.Now().Format(time.RFC3339))] = MustReturn(lab.Resolve(t.Context(), "HEAD"))
		time.Sleep(30 * time.Second)
	}
	expected := MustReturn(lab.ReadReflog(t.Context(), ""))
	for _, indexes := range rounds {
		for _, index := range indexes {
			EditFile(servers.GetRecordPath(1, "heads/main"), func(data []byte) []byte { clear(data[ends[index]+100 : ends[index+1]-100]); return data })
		}
		if time.Sleep(time.Minute); usesRepair {
			expectRepair(t, lab, bkv.RepairOptions{}, nil)
		} else {
			servers.RunMaintenanceStep()
		}
	}
	// The second replacement leaves only what the first has copied.
	for index := range 2 {
		servers.ReplaceDisk(index, t.TempDir())
		expectRepair(t, lab, bkv.RepairOptions{Admit: true, Quick: true}, nil)
		clone := servers.CloneFrom()
		for revision, head := range heads {
			if actual, err := clone.Resolve(t.Context(), revision); actual != head {
				t.Errorf("after the replacement of server %d, %s is %.8s, %v; expected %.8s", index, revision, actual, err, head)
			}
		}
		actual := MustReturn(clone.ReadReflog(t.Context(), ""))
		if !slices.EqualFunc(actual, expected, func(a, b bkv.ReflogEntry) bool { return a.Commit == b.Commit && a.Time.Equal(b.Time) && !a.FollowsGap }) {
			t.Errorf("after the replacement of server %d, the reflog is %+v, expected %+v", index, actual, expected)
		}
	}
}
