package repair_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// healers are the ways to heal a pair from a clone without values.
var healers = map[string]func(*Remote){
	"maintenance":    func(r *Remote) { r.RunMaintenanceStep() },
	"repair --quick": func(r *Remote) { ExpectRepair(r.T, r.CloneLazily(), bkv.RepairOptions{Quick: true}, nil) },
	"repair":         func(r *Remote) { ExpectRepair(r.T, r.CloneLazily(), bkv.RepairOptions{}, nil) },
}

// overwriteSlice copies both ranges of source over those of target, as a push does after a pack has lost its end.
func overwriteSlice(r *Remote, index int, target, source lengthlog.Slice) {
	copyRange := func(extension string, targetOffset, sourceOffset, sourceEnd int64) {
		getPath := func(id lengthlog.ID) string { return filepath.Join(r.Roots[index], "packs", id.String()+extension) }
		sourceData := MustReturn(os.ReadFile(getPath(source.Pack)))[sourceOffset:sourceEnd]
		EditFile(getPath(target.Pack), func(data []byte) []byte {
			copy(data[targetOffset:], sourceData)
			return data
		})
	}
	copyRange(".data", target.DataOffset, source.DataOffset, source.GetLengths().Data)
	copyRange(".index", target.IndexOffset, source.IndexOffset, source.GetLengths().Index)
}

// pushEqualSlices pushes branches until two have slices of equal lengths and headers on the first server. Each has
// too many commits for its header to have a copy of them.
func pushEqualSlices(r *Remote, lab *bkv.Repository) (earlier, later lengthlog.Slice) {
	slicesByShape := map[lengthlog.Slice]lengthlog.Slice{}
	for branchIndex := range 50 {
		branch := fmt.Sprintf("run%02d", branchIndex)
		MustSucceed(SwitchTo(r.T.Context(), lab, branch, "main"))
		for commitIndex := range 8 {
			MustSucceed(lab.Update(r.T.Context(), func(batch *bkv.Batch) error {
				return batch.PutBytes("frame", fmt.Append(nil, branch, commitIndex))
			}))
			MustReturn(lab.Commit(r.T.Context(), "frame"))
		}
		ExpectPush(r.T, lab, bkv.PushSaved, nil)
		tables, _ := r.ReplayRecord(0)
		later = tables.Refs[lengthlog.BranchPrefix+branch].Slice
		shape := lengthlog.Slice{HeaderDigest: later.HeaderDigest, TableLength: later.TableLength, DataLength: later.DataLength}
		if earlier, found := slicesByShape[shape]; found {
			return earlier, later
		}
		slicesByShape[shape] = later
	}
	r.T.Fatal("no two pushes have slices of equal lengths and headers")
	return earlier, later
}

func TestHealingRestoresASliceWhoseRangesHoldAnotherPush(t *testing.T) {
	for name, healPair := range healers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := StartWithFormat(t, 2, 1).UseSmallPacks() // in format 2, no two slices have equal headers
			lab := servers.CloneFrom()
			CommitRandomValues(t, lab, "base", 1, 10)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			lost, foreign := pushEqualSlices(servers, lab)
			overwriteSlice(servers, 0, lost, foreign)
			servers.EditFiles(0, "format", ZeroMiddle) // this takes the server out of service

			healPair(servers)
			if health := servers.GetHealth(0); health != bkv.ServerHealthy {
				t.Fatalf("health = %q, expected %q", health, bkv.ServerHealthy)
			}
			servers.ReplaceDisk(1, "")
			ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Quick: true}, nil)
			servers.ExpectIntact(lab)
		})
	}
}

// An entry that follows a restore can name a slice that the restore has removed. Each push of that head would then
// flag the server again.
func TestRepairMovesARefFromAnUncommittedSlice(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	tables, _ := servers.ReplayRecord(1)
	ref := tables.Refs["heads/main"]
	uncommitted := ref.Slice
	uncommitted.Pack[0]++
	servers.AppendUpdate(1, "heads/main", ref.Head, uncommitted)

	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	if tables, _ = servers.ReplayRecord(1); tables.Refs["heads/main"].Slice != ref.Slice {
		t.Errorf("main has the slice %+v, expected %+v", tables.Refs["heads/main"].Slice, ref.Slice)
	}
}

func TestRepairReportsAHeadThatNamesNoCommit(t *testing.T) {
	for _, forgedCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("on %d servers", forgedCount), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.PushHistory("lab")
			for index := range forgedCount {
				tables, _ := servers.ReplayRecord(index)
				servers.AppendUpdate(index, "heads/main", bkv.Hash{1, 2, 3, 20: 4}, tables.Refs["heads/main"].Slice)
			}
			if _, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("verify = %v, expected ErrCorrupt", err)
			}
			ExpectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)
			ExpectRepair(t, lab, bkv.RepairOptions{AcceptLoss: true}, nil)
			servers.ExpectIntact(lab)
			expectNoRecoveredBranch(servers)
		})
	}
}

func expectNoRecoveredBranch(r *Remote) {
	r.T.Helper()
	for index := range r.Roots {
		tables, _ := r.ReplayRecord(index)
		for name := range tables.Refs {
			if strings.HasPrefix(name, "heads/recovered/") {
				r.T.Errorf("server %d has %s, although no branch has diverged", index, name)
			}
		}
	}
}

// pushCorruptHead pushes two commits, and corrupts a value of the second on the first server. operator has only the
// first commit.
func pushCorruptHead(r *Remote) (author, operator *bkv.Repository) {
	author = r.CloneFrom()
	CommitRandomValues(r.T, author, "first", 2, 3000)
	ExpectPush(r.T, author, bkv.PushSaved, nil)
	operator = r.CloneFrom()
	CommitRandomValues(r.T, author, "second", 2, 3000)
	ExpectPush(r.T, author, bkv.PushSaved, nil)
	CorruptValue(r.T, r.GlobFiles(0, "packs/*.data"), ReadAllValues(r.T, author, "main")["second/1"])
	return author, operator
}

func TestRepairRestoresAnObjectAfterItsLossWasAccepted(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	author, operator := pushCorruptHead(servers)
	CommitRandomValues(t, author, "third", 1, 10)
	ExpectPush(t, author, bkv.PushSaved, nil)
	MustSucceed(os.Remove(filepath.Join(servers.Roots[0], "format"))) // the next repair sets the stale flag
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)

	ExpectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
}

func TestServerStaysOutOfServiceWithoutTheIntactServersHeads(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	pushCorruptHead(servers)
	operator := servers.CloneLazily()
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	if health := servers.GetHealth(1); health != bkv.ServerLost {
		t.Errorf("health = %q, expected %q", health, bkv.ServerLost)
	}
}

func TestScrubStartsNoEpochWithoutTheOtherServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	_, operator := pushCorruptHead(servers)
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0]))
	MustSucceed(RunMaintenanceStep(t.Context(), operator))
	if _, summary := servers.ReplayRecord(0); summary.Position.Epoch != 1 {
		t.Errorf("the first server is in epoch %d, which the second has not reserved", summary.Position.Epoch)
	}
}

// After a restore that no record shows, either head may be a saved one.
func TestDivergedServersInServiceEachKeepBothHeads(t *testing.T) {
	for name, healPair := range healers {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			author := servers.CloneFrom()
			CommitRandomValues(t, author, "base", 1, 10)
			ExpectPush(t, author, bkv.PushSaved, nil)
			expected := map[string]bkv.Hash{}
			for _, url := range servers.URLs {
				lab := servers.CloneFrom(url)
				head := CommitRandomValues(t, lab, url, 1, 10)
				ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
				expected[fmt.Sprintf("recovered/main-%.8s", head)] = head
			}
			healPair(servers)
			servers.ExpectHeads(0, expected)
			servers.ExpectHeads(1, expected)
		})
	}
}

func TestUnreadableAncestorCreatesNoRecoveredBranch(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	operator := servers.CloneFrom()
	CommitRandomValues(t, operator, "base", 1, 10)
	ExpectPush(t, operator, bkv.PushSaved, nil)
	backup, author := servers.BackUp(0), servers.CloneFrom()
	CommitRandomValues(t, author, "lost", 1, 10)
	ExpectPush(t, author, bkv.PushSaved, nil)
	servers.RestoreFiles(0, backup, "packs/*")

	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
	expectNoRecoveredBranch(servers)
}

func TestRepairInAnOutdatedCloneSendsNoRequestForEachCommit(t *testing.T) {
	const commitCount = 1500
	t.Parallel()
	servers := StartOnHTTP(t, 2)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "base", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	operator := servers.CloneLazily()
	var records strings.Builder
	for index := range commitCount {
		fmt.Fprintf(&records, "{\"key\":\"counter\",\"value\":\"%d\"}\n{\"commit\":\"%d\"}\n", index, index)
	}
	MustReturn(lab.ImportJSONLines(t.Context(), strings.NewReader(records.String()), bkv.ImportOptions{}))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "packs")))

	if result := ExpectRepair(t, operator, bkv.RepairOptions{}, nil); result.RequestCount >= commitCount {
		t.Errorf("the repair sent %d requests for %d commits, expected fewer", result.RequestCount, commitCount)
	}
	servers.ExpectIntact(lab)
}
