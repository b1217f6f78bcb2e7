package bkv

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// healers are the ways to heal a pair from a clone without values.
var healers = map[string]func(*testRemote){
	"maintenance":    func(r *testRemote) { r.runMaintenanceStep() },
	"repair --quick": func(r *testRemote) { expectRepair(r.t, r.cloneLazily(), RepairOptions{Quick: true}, nil) },
	"repair":         func(r *testRemote) { expectRepair(r.t, r.cloneLazily(), RepairOptions{}, nil) },
}

// replayRecord returns the refs and packs that a server's length record gives, and its summary.
func (r *testRemote) replayRecord(index int) (lengthlog.Tables, lengthlog.Summary) {
	var replay lengthlog.Replay
	replay.Feed(mustReturn(os.ReadFile(filepath.Join(r.roots[index], "lengths"))))
	tables := lengthlog.NewTables()
	for index := range replay.Records {
		tables.Apply(&replay.Records[index])
	}
	return tables, replay.GetSummary()
}

// appendUpdate moves a ref on one server, without any check.
func (r *testRemote) appendUpdate(index int, name string, head Hash, slice lengthlog.Slice) {
	tables, summary := r.replayRecord(index)
	entry := lengthlog.Entry{
		Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{1}, Epoch: summary.Position.Epoch,
		Updates: []lengthlog.Update{{Name: name, Expected: tables.Refs[name].Token, Head: head, Slice: slice}},
	}
	editFile(filepath.Join(r.roots[index], "lengths"), func(data []byte) []byte { return append(data, mustReturn(entry.Encode())...) })
}

// overwriteSlice copies both ranges of source over those of target, as a push does after a pack has lost its end.
func (r *testRemote) overwriteSlice(index int, target, source lengthlog.Slice) {
	copyRange := func(extension string, targetOffset, sourceOffset, sourceEnd int64) {
		getPath := func(id lengthlog.ID) string { return filepath.Join(r.roots[index], "packs", id.String()+extension) }
		sourceData := mustReturn(os.ReadFile(getPath(source.Pack)))[sourceOffset:sourceEnd]
		editFile(getPath(target.Pack), func(data []byte) []byte {
			copy(data[targetOffset:], sourceData)
			return data
		})
	}
	copyRange(".data", target.DataOffset, source.DataOffset, source.GetLengths().Data)
	copyRange(".index", target.IndexOffset, source.IndexOffset, source.GetLengths().Index)
}

// pushEqualSlices pushes branches until two have slices of equal lengths and headers on the first server. Each has
// too many commits for its header to have a copy of them.
func (r *testRemote) pushEqualSlices(lab *Repository) (earlier, later lengthlog.Slice) {
	slicesByShape := map[lengthlog.Slice]lengthlog.Slice{}
	for branchIndex := range 50 {
		branch := fmt.Sprintf("run%02d", branchIndex)
		mustSucceed(switchTo(r.t.Context(), lab, branch, "main"))
		for commitIndex := range 8 {
			mustSucceed(lab.Update(r.t.Context(), func(batch *Batch) error {
				return batch.PutBytes("frame", fmt.Append(nil, branch, commitIndex))
			}))
			mustReturn(lab.Commit(r.t.Context(), "frame"))
		}
		expectPush(r.t, lab, PushSaved, nil)
		tables, _ := r.replayRecord(0)
		later = tables.Refs[lengthlog.BranchPrefix+branch].Slice
		shape := lengthlog.Slice{HeaderDigest: later.HeaderDigest, TableLength: later.TableLength, DataLength: later.DataLength}
		if earlier, found := slicesByShape[shape]; found {
			return earlier, later
		}
		slicesByShape[shape] = later
	}
	r.t.Fatal("no two pushes have slices of equal lengths and headers")
	return earlier, later
}

func TestHealingRestoresASliceWhoseRangesHoldAnotherPush(t *testing.T) {
	for name, healPair := range healers {
		t.Run(name, func(t *testing.T) {
			servers := startRepairRemoteWithFormat(t, 2, 1) // in format 2, no two slices have equal headers
			lab := servers.cloneFrom()
			commitRandomValues(t, lab, "base", 1, 10)
			expectPush(t, lab, PushSaved, nil)
			lost, foreign := servers.pushEqualSlices(lab)
			servers.overwriteSlice(0, lost, foreign)
			servers.editFiles(0, "format", zeroMiddle) // this takes the server out of service

			healPair(servers)
			if health := servers.getHealth(0); health != ServerHealthy {
				t.Fatalf("health = %q, expected %q", health, ServerHealthy)
			}
			servers.replaceDisk(1, "")
			expectRepair(t, servers.cloneLazily(), RepairOptions{Quick: true}, nil)
			servers.expectIntact(lab)
		})
	}
}

// An entry that follows a restore can name a slice that the restore has removed. Each push of that head would then
// flag the server again.
func TestRepairMovesARefFromAnUncommittedSlice(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	tables, _ := servers.replayRecord(1)
	ref := tables.Refs["heads/main"]
	uncommitted := ref.Slice
	uncommitted.Pack[0]++
	servers.appendUpdate(1, "heads/main", ref.Head, uncommitted)

	expectRepair(t, lab, RepairOptions{}, nil)
	if tables, _ = servers.replayRecord(1); tables.Refs["heads/main"].Slice != ref.Slice {
		t.Errorf("main has the slice %+v, expected %+v", tables.Refs["heads/main"].Slice, ref.Slice)
	}
}

func TestRepairReportsAHeadThatNamesNoCommit(t *testing.T) {
	for _, forgedCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("on %d servers", forgedCount), func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			lab := servers.pushHistory("lab")
			for index := range forgedCount {
				tables, _ := servers.replayRecord(index)
				servers.appendUpdate(index, "heads/main", Hash{1, 2, 3, 20: 4}, tables.Refs["heads/main"].Slice)
			}
			if _, err := lab.VerifyRemote(t.Context(), "", VerifyRemoteOptions{}); !errors.Is(err, ErrCorrupt) {
				t.Errorf("verify = %v, expected ErrCorrupt", err)
			}
			expectRepair(t, lab, RepairOptions{}, ErrCorrupt)
			expectRepair(t, lab, RepairOptions{AcceptLoss: true}, nil)
			servers.expectIntact(lab)
			servers.expectNoRecoveredBranch()
		})
	}
}

func (r *testRemote) expectNoRecoveredBranch() {
	r.t.Helper()
	for index := range r.roots {
		tables, _ := r.replayRecord(index)
		for name := range tables.Refs {
			if strings.HasPrefix(name, "heads/recovered/") {
				r.t.Errorf("server %d has %s, although no branch has diverged", index, name)
			}
		}
	}
}

// pushCorruptHead pushes two commits, and corrupts a value of the second on the first server. operator has only the
// first commit.
func (r *testRemote) pushCorruptHead() (author, operator *Repository) {
	author = r.cloneFrom()
	commitRandomValues(r.t, author, "first", 2, 3000)
	expectPush(r.t, author, PushSaved, nil)
	operator = r.cloneFrom()
	commitRandomValues(r.t, author, "second", 2, 3000)
	expectPush(r.t, author, PushSaved, nil)
	damageValue(r.t, r.globFiles(0, "packs/*.data"), readAllValues(r.t, author, "main")["second/1"])
	return author, operator
}

func TestRepairRestoresAnObjectAfterItsLossWasAccepted(t *testing.T) {
	servers := startRepairRemote(t, 1)
	author, operator := servers.pushCorruptHead()
	commitRandomValues(t, author, "third", 1, 10)
	expectPush(t, author, PushSaved, nil)
	mustSucceed(os.Remove(filepath.Join(servers.roots[0], "format"))) // the next repair sets the stale flag
	expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
	expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)

	expectRepair(t, author, RepairOptions{}, nil)
	servers.expectIntact(author)
}

func TestServerStaysOutOfServiceWithoutTheIntactServersHeads(t *testing.T) {
	servers := startRepairRemote(t, 2)
	servers.pushCorruptHead()
	operator := servers.cloneLazily()
	servers.replaceDisk(1, "")
	expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
	if health := servers.getHealth(1); health != ServerLost {
		t.Errorf("health = %q, expected %q", health, ServerLost)
	}
}

func TestScrubStartsNoEpochWithoutTheOtherServer(t *testing.T) {
	servers := startRepairRemote(t, 2)
	_, operator := servers.pushCorruptHead()
	mustSucceed(operator.SetRemoteURLs(t.Context(), DefaultRemote, servers.urls[0]))
	mustSucceed(operator.MaintainStep(t.Context(), ""))
	if _, summary := servers.replayRecord(0); summary.Position.Epoch != 1 {
		t.Errorf("the first server is in epoch %d, which the second has not reserved", summary.Position.Epoch)
	}
}

// After a restore that no record shows, either head may be a saved one.
func TestDivergedServersInServiceEachKeepBothHeads(t *testing.T) {
	for name, healPair := range healers {
		t.Run(name, func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			author := servers.cloneFrom()
			commitRandomValues(t, author, "base", 1, 10)
			expectPush(t, author, PushSaved, nil)
			expected := map[string]Hash{}
			for _, url := range servers.urls {
				lab := servers.cloneFrom(url)
				head := commitRandomValues(t, lab, url, 1, 10)
				expectPush(t, lab, PushPartial, ErrPartial)
				expected[fmt.Sprintf("recovered/main-%.8s", head)] = head
			}
			healPair(servers)
			servers.expectHeads(0, expected)
			servers.expectHeads(1, expected)
		})
	}
}

func TestUnreadableAncestorCreatesNoRecoveredBranch(t *testing.T) {
	servers := startRepairRemote(t, 1)
	operator := servers.cloneFrom()
	commitRandomValues(t, operator, "base", 1, 10)
	expectPush(t, operator, PushSaved, nil)
	backup, author := servers.backUp(0), servers.cloneFrom()
	commitRandomValues(t, author, "lost", 1, 10)
	expectPush(t, author, PushSaved, nil)
	servers.restoreFiles(0, backup, "packs/*")

	expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
	expectRepair(t, author, RepairOptions{}, nil)
	servers.expectIntact(author)
	servers.expectNoRecoveredBranch()
}

func TestRepairInAnOutdatedCloneSendsNoRequestForEachCommit(t *testing.T) {
	const commitCount = 1500
	t.Parallel()
	servers := startTestRemote(t, 2)
	lab := servers.cloneFrom()
	commitRandomValues(t, lab, "base", 1, 10)
	expectPush(t, lab, PushSaved, nil)
	operator := servers.cloneLazily()
	var records strings.Builder
	for index := range commitCount {
		fmt.Fprintf(&records, "{\"key\":\"counter\",\"value\":\"%d\"}\n{\"commit\":\"%d\"}\n", index, index)
	}
	mustReturn(lab.ImportJSONLines(t.Context(), strings.NewReader(records.String()), ImportOptions{}))
	expectPush(t, lab, PushSaved, nil)
	mustSucceed(os.RemoveAll(filepath.Join(servers.roots[0], "packs")))

	if result := expectRepair(t, operator, RepairOptions{}, nil); result.RequestCount >= commitCount {
		t.Errorf("the repair sent %d requests for %d commits, expected fewer", result.RequestCount, commitCount)
	}
	servers.expectIntact(lab)
}
