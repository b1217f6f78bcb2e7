package repair_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// appendPush moves the refs names to the head of ref, in one entry and only on the server at index.
func appendPush(servers *Remote, index int, ref lengthlog.Ref, names ...string) {
	tables, summary := servers.ReplayRecord(index)
	entry := lengthlog.Entry{
		Kind: lengthlog.KindCommit, Nonce: lengthlog.ComputeDigest(summary.LastChecksum[:]), Epoch: summary.Position.Epoch,
		Slices: []lengthlog.Slice{ref.Slice},
	}
	for _, name := range names {
		entry.Updates = append(entry.Updates, lengthlog.Update{Name: name, Expected: tables.Refs[name].Token, Head: ref.Head, Slice: ref.Slice})
	}
	EditFile(filepath.Join(servers.Roots[index], "lengths"), func(data []byte) []byte { return append(data, MustReturn(entry.Encode())...) })
}

// saveMainRefs pushes a new commit, and returns the ref of main on each server.
func saveMainRefs(servers *Remote, lab *bkv.Repository, prefix string) (refs [2]lengthlog.Ref) {
	SaveNewCommit(servers.T, lab, prefix)
	for index := range refs {
		tables, _ := servers.ReplayRecord(index)
		refs[index] = tables.Refs["heads/main"]
	}
	return refs
}

// expectAtomicMove checks that the second server is in service with all of names at head, and that it has never been
// in service with only some of them there.
func expectAtomicMove(servers *Remote, head bkv.Hash, names []string) {
	servers.T.Helper()
	var replay lengthlog.Replay
	replay.Feed(MustReturn(os.ReadFile(filepath.Join(servers.Roots[1], "lengths"))))
	tables, movedCount := lengthlog.NewTables(), 0
	for _, record := range replay.Records {
		tables.Apply(&record)
		movedCount = 0
		for _, name := range names {
			if tables.Refs[name].Head == head {
				movedCount++
			}
		}
		if movedCount%len(names) != 0 && !record.After.IsStale() {
			servers.T.Fatalf("at offset %d, %d of the %d refs of a push have moved", record.End, movedCount, len(names))
		}
	}
	if isStale := replay.GetSummary().IsStale(); movedCount != len(names) || isStale {
		servers.T.Errorf("%d of %d refs have moved, and isStale is %t", movedCount, len(names), isStale)
	}
}

func TestCatchingUpOnMoreThanOneFrameKeepsPushesAtomic(t *testing.T) {
	// A copy names each slice in full, so that of the single push exceeds a frame although the push does not.
	for pushCount, refCount := range map[int]int{3: 6000, 2: 1500, 1: 16000} {
		t.Run(fmt.Sprint(pushCount, " pushes"), func(t *testing.T) {
			servers := StartLocal(t, 2)
			lab := servers.OpenClone(false)
			ref := saveMainRefs(servers, lab, "first")[0]
			pushes := make([][]string, pushCount)
			for pushIndex := range pushes {
				for refIndex := range refCount {
					pushes[pushIndex] = append(pushes[pushIndex], fmt.Sprintf("heads/%0199d%d", refIndex, pushIndex))
				}
				appendPush(servers, 0, ref, pushes[pushIndex]...)
			}
			for _, server := range ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil).Servers {
				if fitsInFrame := pushCount*refCount <= 3000; fitsInFrame && server.Loss != "" {
					t.Errorf("%s has left service: %s", server.URL, server.Loss)
				}
			}
			for _, names := range pushes {
				expectAtomicMove(servers, ref.Head, names)
			}
		})
	}
}

func TestConcurrentMoveOfOneRefDoesNotSplitACopiedPush(t *testing.T) {
	servers := StartLocal(t, 2)
	lab, names := servers.OpenClone(false), []string{"heads/left", "heads/right"}
	older, newer := saveMainRefs(servers, lab, "older"), saveMainRefs(servers, lab, "newer")
	appendPush(servers, 0, older[0], names[0])
	appendPush(servers, 0, newer[0], names...)

	var delayedPush sync.Once
	healer := servers.WithAppendHook(1, func(path string, data []byte) error {
		if path == "lengths" && bytes.Contains(data, []byte(names[1])) {
			delayedPush.Do(func() { servers.AppendUpdate(1, names[0], older[1].Head, older[1].Slice) })
		}
		return nil
	}).OpenClone(true)
	ExpectRepair(t, healer, bkv.RepairOptions{Quick: true}, nil)
	delayedPush.Do(func() { t.Error("the repair has not appended the push") })
	expectAtomicMove(servers, newer[0].Head, names)
}

// The stale server has a push that the other could receive only out of service.
func TestLargePushOfAStaleServerLeavesTheOtherInService(t *testing.T) {
	servers := StartLocal(t, 2)
	lab := servers.OpenClone(false)
	ref, names := saveMainRefs(servers, lab, "first")[0], make([]string, 16000)
	for index := range names {
		names[index] = fmt.Sprintf("heads/%0200d", index)
	}
	appendPush(servers, 0, ref, names...)
	servers.HalveDataFiles(0)

	healer := servers.WithAppendHook(1, func(_ string, data []byte) error {
		if entries := lengthlog.DecodeEntries(data); len(entries) > 0 && entries[0].Kind == lengthlog.KindStale {
			if _, first := servers.ReplayRecord(0); first.IsStale() {
				t.Error("the repair has flagged the only server in service")
			}
		}
		return nil
	}).OpenClone(true, "main")
	ExpectRepair(t, healer, bkv.RepairOptions{Quick: true}, nil)
	ExpectRepair(t, healer, bkv.RepairOptions{Quick: true}, nil)
	expectAtomicMove(servers, ref.Head, names)
}

// One of the two commits of a partial push is corrupt on the only server that has it.
func TestLostHeadWithholdsTheOtherHeadOfItsPush(t *testing.T) {
	ctx, servers := t.Context(), StartOnHTTP(t, 2)
	lab := servers.OpenClone(false)
	SaveNewCommit(t, lab, "base")
	healer := servers.OpenClone(false)
	MustSucceed(SwitchTo(ctx, lab, "right", "main"))
	right := CommitKey(t, lab, "right", "intact value")
	MustSucceed(SwitchTo(ctx, lab, "main"))
	left := CommitKey(t, lab, "left", "corrupt value")
	servers.Servers[1].Close()
	if _, err := lab.Push(ctx, bkv.PushOptions{Branches: []string{"main", "right"}}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
	servers.RestartServer(1)
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), "corrupt value")

	MustSucceed(RunMaintenanceStep(ctx, healer))
	ExpectRepair(t, servers.OpenClone(false, "right"), bkv.RepairOptions{}, bkv.ErrCorrupt)
	if tables, _ := servers.ReplayRecord(1); tables.Refs["heads/right"].Head == right {
		t.Error("the second server has one of the two refs of a push")
	}
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	servers.ExpectHeads(1, map[string]bkv.Hash{"main": left, "right": right})
}
