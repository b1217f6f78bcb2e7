package repair_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestSyncAfterALostEntryIsSalvaged(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	keys := []string{"first", "second", "third"}
	var ends []int64
	for _, key := range keys {
		lab := servers.CloneFrom()
		CommitKey(t, lab, key, "value")
		MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
		_, summary := servers.ReplayRecord(0)
		ends = append(ends, summary.Position.Offset)
	}
	servers.EditFiles(0, "lengths", func(data []byte) []byte {
		clear(data[ends[0]:ends[1]])
		return data
	})
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	reader := servers.CloneFrom()
	for _, key := range keys {
		ExpectValue(t, reader, "main", key, "value")
	}
}

// createLostRace saves the key second after a push of the refs names, which refusingCount servers refuse. It returns the function
// that destroys the entry of the winner.
func createLostRace(t *testing.T, servers *Remote, refusingCount int, names ...string) (lab *bkv.Repository, zeroWinner func()) {
	ctx, serverCount := t.Context(), len(servers.URLs)
	lab = servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	rival := servers.CloneFrom()
	MustSucceed(SwitchTo(ctx, rival, "rival"))
	SaveNewCommit(t, rival, "refused")
	tables, before, after := make([]lengthlog.Tables, serverCount), make([]lengthlog.Summary, serverCount), make([]lengthlog.Summary, serverCount)
	for index := range serverCount {
		tables[index], before[index] = servers.ReplayRecord(index)
	}
	SaveNewCommit(t, lab, "first")
	for index := range serverCount {
		_, after[index] = servers.ReplayRecord(index)
	}
	for index := range refusingCount {
		refs, entry := tables[index].Refs, lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{1}, Epoch: after[index].Position.Epoch}
		for _, name := range names {
			refused := refs["heads/rival"]
			entry.Updates = append(entry.Updates, lengthlog.Update{Name: name, Expected: refs[name].Token, Head: refused.Head, Slice: refused.Slice})
		}
		servers.EditFiles(index, "lengths", func(data []byte) []byte { return append(data, MustReturn(entry.Encode())...) })
	}
	CommitKey(t, lab, "second", "value")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	return lab, func() {
		for index := range serverCount {
			servers.EditFiles(index, "lengths", func(data []byte) []byte {
				clear(data[before[index].Position.Offset:after[index].Position.Offset])
				return data
			})
		}
	}
}

// readAfterLostRace repairs the servers of createLostRace, and reads the later saved key.
func readAfterLostRace(t *testing.T, serverCount, refusingCount int, names ...string) error {
	ctx, servers := t.Context(), StartWithSmallPacks(t, serverCount)
	_, zeroWinner := createLostRace(t, servers, refusingCount, names...)
	zeroWinner()
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	for index := range serverCount {
		if health := servers.GetHealth(index); health != bkv.ServerHealthy {
			t.Errorf("server %d is %s", index, health)
		}
	}
	_, err := servers.CloneFrom().Get(ctx, "main", "second")
	return err
}

func TestRefusedPushDoesNotGetTheBranchIfItsRivalsEntryIsLost(t *testing.T) {
	for name, counts := range map[string][2]int{"single server": {1, 1}, "one of a pair": {2, 1}, "both of a pair": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			if err := readAfterLostRace(t, counts[0], counts[1], "heads/main"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestRefusedPushWithATagDoesNotGetTheBranch(t *testing.T) {
	MustSucceed(readAfterLostRace(t, 1, 1, "heads/main", "tags/release"))
}

func TestRefusedPushDoesNotGetTheBranchIfTheLastSavedHeadIsIncomplete(t *testing.T) {
	for name, acceptsLoss := range map[string]bool{"second repair": false, "accepted loss": true} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab, zeroWinner := createLostRace(t, servers, 1, "heads/main")
			pushVersions(t, lab, "lost")
			corruptVersion(servers, "lost", 0, 1)
			zeroWinner()
			ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, bkv.ErrCorrupt)
			if acceptsLoss {
				lab = createEmptyClone(servers)
			}
			ExpectRepair(t, lab, bkv.RepairOptions{AcceptLoss: acceptsLoss}, nil)
			for _, url := range servers.URLs {
				ExpectValue(t, servers.CloneFrom(url), "main", "second", "value")
			}
		})
	}
}

func TestRefusedPushThatWasMergedGetsNoRecoveredBranch(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab, zeroWinner := createLostRace(t, servers, 1, "heads/main")
	MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
	MustReturn(lab.Merge(t.Context(), []string{"origin/rival"}, bkv.MergeOptions{}))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	zeroWinner()
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	if heads := listRecoveredHeads(servers); len(heads) > 0 {
		t.Errorf("the recovered branches have the heads %v, expected none", heads)
	}
}

func TestRefusedPushDoesNotGetTheBranchIfTheWinnerIsIncomplete(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, zeroWinner := createLostRace(t, servers, 1, "heads/main")
	winner := MustReturn(object.ReadCommit(t.Context(), GetStore(lab), MustReturn(lab.Resolve(t.Context(), "main~1"))))
	corruptObject(servers, winner.Tree, 0, 1)
	zeroWinner()
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	_, err := servers.CloneFrom().Get(t.Context(), "main", "second")
	MustSucceed(err)
}

func TestRefusedPushDoesNotGetTheBranchAfterAnEarlierRepair(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab, zeroWinner := createLostRace(t, servers, 1, "heads/main")
	servers.EditFiles(0, "format", func([]byte) []byte { return nil })
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	zeroWinner()
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	_, err := servers.CloneFrom().Get(t.Context(), "main", "second")
	MustSucceed(err)
}

func TestSecondRepairDoesNotReplaceASavedHeadByAnOlderPartialPush(t *testing.T) {
	servers := StartOnHTTP(t, 2)
	cloneWithout := func(index int) *bkv.Repository {
		clone := servers.CloneFrom()
		return reopenClone(servers.WithRequestErrors(index, func(transport.Request) error { return transport.ErrRejected }), clone)
	}
	// markEntries returns the function that zeroes the entries which run appends.
	markEntries := func(run func()) (zeroEntries func()) {
		readOffsets := func() (offsets [2]int64) {
			for index := range offsets {
				_, summary := servers.ReplayRecord(index)
				offsets[index] = summary.Position.Offset
			}
			return offsets
		}
		starts := readOffsets()
		run()
		ends := readOffsets()
		return func() {
			for index := range ends {
				servers.EditFiles(index, "lengths", func(data []byte) []byte {
					clear(data[starts[index]:ends[index]])
					return data
				})
			}
		}
	}
	SaveNewCommit(t, servers.CloneFrom(), "base")
	partial, lab, operator := cloneWithout(1), cloneWithout(0), servers.CloneFrom()
	zeroEntries := markEntries(func() { PushPartially(t, partial, "first") })
	PushPartially(t, partial, "second")
	PushPartially(t, partial, "third")
	zeroEntries()
	saved := PushPartially(t, lab, "saved")
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustReturn(reopenClone(servers, lab).Push(t.Context(), bkv.PushOptions{}))
	other := servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), other, "other"))
	zeroEntries = markEntries(func() { SaveNewCommit(t, other, "lost") })
	SaveNewCommit(t, other, "later")
	zeroEntries()

	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	for index := range servers.URLs {
		servers.ExpectHeads(index, map[string]bkv.Hash{"main": saved})
	}
}

func TestRepairKeepsAHeadThatAnEarlierRepairHasPublished(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	_, zeroWinner := createLostRace(t, servers, 1, "heads/main")
	tables, _ := servers.ReplayRecord(0)
	saved := tables.Refs["heads/main"]
	servers.AppendUpdate(0, remote.GetRecoveredName(remote.Head{Name: "heads/main", Commit: saved.Head}), saved.Head, saved.Slice)
	zeroWinner()
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	servers.ExpectHeads(0, map[string]bkv.Hash{"main": tables.Refs["heads/rival"].Head})
}

// The first disk has sealed the winner's pack, so its tables would void its entry in the record of the second disk.
func TestReplayDoesNotCombineTwoDisksOfItsSource(t *testing.T) {
	for readNumber := range int64(20) {
		t.Run(fmt.Sprint("read ", readNumber), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			_, zeroWinner := createLostRace(t, servers, 1, "heads/main")
			tables, _ := servers.ReplayRecord(0)
			servers.AppendEmptyEntries(0, 100)
			laterDisk := servers.BackUp(0)
			zeroWinner()
			seal := lengthlog.Entry{Kind: lengthlog.KindSeal, Nonce: lengthlog.ID{2}, Epoch: 1, Packs: slices.Collect(maps.Keys(tables.Packs))}
			servers.EditFiles(0, "lengths", func(data []byte) []byte { return append(data[:bytes.IndexByte(data, 0)], MustReturn(seal.Encode())...) })
			MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "buckets")))
			servers.AppendEmptyEntries(0, 50)
			servers.ReplaceDisk(1, "")
			var readCount atomic.Int64
			operator := createEmptyClone(servers.WithReadHook(0, func(path string) error {
				if path == "lengths" && readCount.Add(1) == readNumber+1 {
					servers.ReplaceDisk(0, laterDisk)
				}
				return nil
			}))
			_, _ = operator.Repair(t.Context(), bkv.RepairOptions{Quick: true}) // It may report the change.
			var replay lengthlog.Replay
			copied, _ := os.ReadFile(filepath.Join(servers.Roots[1], "lengths")) // the repair may not have created it
			replay.Feed(copied)
			for _, record := range replay.Records {
				for _, update := range record.Updates {
					if update.Name == "heads/main" && update.Head == tables.Refs["heads/rival"].Head {
						t.Error("the second server has got a head that neither disk of the first has accepted")
					}
				}
			}
		})
	}
}
