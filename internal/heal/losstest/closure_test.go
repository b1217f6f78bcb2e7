package losstest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// healers are the ways to heal a pair from a clone without values.
var healers = map[string]func(*Remote){
	"maintenance":    func(r *Remote) { r.RunMaintenanceStep() },
	"repair --quick": func(r *Remote) { expectRepair(r.T, r.CloneLazily(), bkv.RepairOptions{Quick: true}, nil) },
	"repair":         func(r *Remote) { expectRepair(r.T, r.CloneLazily(), bkv.RepairOptions{}, nil) },
}

func TestHealingRestoresASliceWhoseRangesHoldAnotherPush(t *testing.T) {
	for name, healPair := range healers {
		t.Run(name, func(t *testing.T) {
			servers := startRemote(t, 2)
			lab := servers.CloneFrom()
			// The last push has the length of the one before, and lands at its offset, as after a pack has lost its end.
			lost, foreign := pushEqualSlices(servers, lab)
			source := MustReturn(os.ReadFile(getPackPath(servers, 0, foreign, ".data")))[foreign.Offset:foreign.GetEnd()]
			EditFile(getPackPath(servers, 0, lost, ".data"), func(data []byte) []byte {
				return append(data[:lost.Offset], source...)
			})
			servers.EditFiles(0, "format", ZeroMiddle)

			healPair(servers)
			expectFirstServerRestoresTheSecond(servers, lab)
		})
	}
}

// The server is out of service, and the data file has its length.
func TestHealingRestoresASliceThatAnotherHasOverwritten(t *testing.T) {
	for name, healPair := range healers {
		t.Run(name, func(t *testing.T) {
			servers := startRemote(t, 2)
			lab := servers.CloneFrom()
			lost, foreign := pushEqualSlices(servers, lab)
			source := MustReturn(os.ReadFile(getPackPath(servers, 0, foreign, ".data")))[foreign.Offset:foreign.GetEnd()]
			EditFile(getPackPath(servers, 0, lost, ".data"), func(data []byte) []byte {
				copy(data[lost.Offset:], source)
				return data
			})
			servers.ReplaceDisk(0, servers.BackUp(0))
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Start: true}, nil)

			healPair(servers)
			expectFirstServerRestoresTheSecond(servers, lab)
		})
	}
}

// pushEqualSlices pushes until two consecutive slices have one length.
func pushEqualSlices(r *Remote, lab *bkv.Repository) (earlier, later slice.Address) {
	for index := 0; index < 3 || earlier.Length != later.Length; index++ {
		CommitKey(r.T, lab, "frame", getVersion(fmt.Sprint(index)))
		ExpectPush(r.T, lab, bkv.PushSaved, nil)
		earlier, later = later, readLastMove(r, 0, "heads/main").Slice
	}
	return earlier, later
}

func expectFirstServerRestoresTheSecond(r *Remote, lab *bkv.Repository) {
	if health := r.GetHealth(0); health != bkv.ServerHealthy {
		r.T.Fatalf("health = %q, expected %q", health, bkv.ServerHealthy)
	}
	r.ReplaceDisk(1, "")
	expectRepair(r.T, r.CloneLazily(), bkv.RepairOptions{Quick: true}, nil)
	r.ExpectIntact(lab)
}

// An entry that follows a restore can name a slice that the restore has removed. Each push of that head would then
// flag the server again.
func TestRepairMovesARefFromAnUncommittedSlice(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.PushHistory("lab")
	appendMove(servers, 1, "heads/main", func(move *commitlog.Move) { move.Slice.Pack[0]++ })
	uncommitted := readLastMove(servers, 1, "heads/main").Slice

	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	if readLastMove(servers, 1, "heads/main").Slice == uncommitted {
		t.Errorf("main still has %s, which does not exist", uncommitted)
	}
	ExpectPush(t, lab, bkv.PushUpToDate, nil)
	servers.ExpectIntact(lab)
}

func TestRepairReportsAHeadThatNamesNoCommit(t *testing.T) {
	for _, forgedCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("on %d servers", forgedCount), func(t *testing.T) {
			servers := startRemote(t, 2)
			lab := servers.PushHistory("lab")
			for index := range forgedCount {
				servers.AppendDanglingHead(index, "heads/main")
			}
			if _, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("verify = %v, expected ErrCorrupt", err)
			}
			expectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)
			expectRepair(t, lab, bkv.RepairOptions{AcceptLoss: true}, nil)
			servers.ExpectIntact(lab)
			expectNoRecoveredBranch(servers)
		})
	}
}

func expectNoRecoveredBranch(r *Remote) {
	r.T.Helper()
	for index := range r.Roots {
		for name := range r.ReadHeads(index) {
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
	servers := startRemote(t, 1)
	author, operator := pushCorruptHead(servers)
	CommitRandomValues(t, author, "third", 1, 10)
	ExpectPush(t, author, bkv.PushSaved, nil)
	MustSucceed(os.Remove(filepath.Join(servers.Roots[0], "format")))
	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)

	expectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
}

func TestServerStaysOutOfServiceWithoutTheIntactServersHeads(t *testing.T) {
	servers := startRemote(t, 2)
	pushCorruptHead(servers)
	operator := servers.CloneLazily()
	servers.ReplaceDisk(1, "")
	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	if health := servers.GetHealth(1); health != bkv.ServerLost {
		t.Errorf("health = %q, expected %q", health, bkv.ServerLost)
	}
}

func TestScrubStartsNoEpochWithoutTheOtherServer(t *testing.T) {
	servers := startRemote(t, 2)
	_, operator := pushCorruptHead(servers)
	state := MustReturn(os.ReadFile(getStorePath(servers, 0, "state")))
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0]))
	MustSucceed(RunMaintenanceStep(t.Context(), operator))
	if !bytes.Equal(MustReturn(os.ReadFile(getStorePath(servers, 0, "state"))), state) {
		t.Error("the first server has a new snapshot, which the second has not seen")
	}
}

// After a restore that no record shows, either head may be a saved one.
func TestDivergedServersInServiceEachKeepBothHeads(t *testing.T) {
	for name, healPair := range healers {
		t.Run(name, func(t *testing.T) {
			servers := startRemote(t, 2)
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
	servers := startRemote(t, 1)
	operator := servers.CloneFrom()
	CommitRandomValues(t, operator, "base", 1, 10)
	ExpectPush(t, operator, bkv.PushSaved, nil)
	backup, author := servers.BackUp(0), servers.CloneFrom()
	CommitRandomValues(t, author, "lost", 1, 10)
	ExpectPush(t, author, bkv.PushSaved, nil)
	restoreFiles(servers, backup, "packs/*/*")

	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
	expectNoRecoveredBranch(servers)
}

func TestRepairInAnOutdatedCloneSendsNoRequestForEachCommit(t *testing.T) {
	const commitCount = 1500
	t.Parallel()
	servers := newRemote(t, 2)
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
	removeFiles(t, servers.GlobFiles(0, replica.StorePrefix+"*/packs"))

	if result := expectRepair(t, operator, bkv.RepairOptions{}, nil); result.RequestCount >= commitCount {
		t.Errorf("the repair sent %d requests for %d commits, expected fewer", result.RequestCount, commitCount)
	}
	servers.ExpectIntact(lab)
}

// The upload of the child links to that of its parent, and a much later upload has both commits. Each of those two seems
// to be a substitute for the corrupt upload on which the other depends.
func TestScrubListsACommitWhoseSubstituteIsCorruptToo(t *testing.T) {
	servers := startRemote(t, 1)
	lab := servers.CloneFrom()
	heads := pushVersions(t, lab, "parent", "child")
	PushCommits(t, servers.CloneFrom(), "filler", 10, 50)
	last := readLastMove(servers, 0, "heads/main")
	appendUpload(servers, last.Head, last.Generation, append(listAddedRecords(t, lab, heads["parent"]), listAddedRecords(t, lab, heads["child"])...))
	corruptVersion(servers, "parent", 0)

	operator := createEmptyClone(servers)
	if _, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("verify = %v, expected corrupt data", err)
	}
	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	if statuses, err := operator.GetRemoteStatus(t.Context(), ""); statuses[0].MissingCommitCount == 0 {
		t.Errorf("status = %+v with error %v, expected a missing commit", statuses[0], err)
	}
	acceptLoss(servers)
	expectNoRecoveredBranch(servers)
}

func TestCloneOfOneBranchReadsNoOtherBranchAfterASalvage(t *testing.T) {
	const valueSize = 200_000
	servers := startRemote(t, 1)
	lab := servers.CloneFrom()
	pushVersions(t, lab, "lost", "later")
	for index := range 10 {
		MustSucceed(SwitchTo(t.Context(), lab, fmt.Sprint("lab", index), "main"))
		CommitRandomValues(t, lab, fmt.Sprint("run", index), 1, valueSize)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	corruptVersion(servers, "lost", 0)
	acceptLoss(servers)
	if _, byteCount := servers.CountReads(func() { servers.OpenClone(false, "lab3") }); byteCount > 2*valueSize {
		t.Errorf("the clone has read %d bytes, expected at most %d", byteCount, 2*valueSize)
	}
}
