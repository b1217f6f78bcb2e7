package upload_test

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestPushSendsACorruptRefusedUploadAgain(t *testing.T) {
	for name, test := range map[string]struct {
		refusalCount int
		corruptSlice func(storedSlice)
	}{
		"direct dependency":     {1, storedSlice.replaceByLateAppend},
		"transitive dependency": {2, storedSlice.replaceByLateAppend},
		"bit rot in the table":  {2, storedSlice.corruptTable},
	} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 1)
			rival := servers.CloneFrom()
			SaveNewCommit(t, rival, "base")
			lab := servers.CloneFrom()
			// Each push starts a new pack, so no append detects the truncation.
			AdjustEnvironment(&GetOptions(lab).Remote, func(environment *backend.Environment) { environment.Sizes.Pack = 1 })
			SaveNewCommit(t, lab, "own")
			MustReturn(rival.Pull(t.Context(), bkv.PullOptions{}))
			var refused []storedSlice
			for _, suffix := range []string{"1", "2"}[:test.refusalCount] {
				SaveNewCommit(t, rival, "rival"+suffix)
				CommitRandomValues(t, lab, "refused"+suffix, 2, 1000)
				known := listSlices(servers)
				ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
				refused = append(refused, listSlices(servers, known...)[0])
				MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
			}
			test.corruptSlice(refused[0])
			expectIntactPush(t, servers, lab)
		})
	}
}

// interruptAfterRefUpdate returns a clone whose push of several parts has moved the ref, and has failed before its verdict.
func interruptAfterRefUpdate(t *testing.T, servers *Remote) *bkv.Repository {
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "import", 400, 3000)
	interruptPush(t, servers, lab)
	return lab
}

// expectResendingPush checks that a push of lab is saved, and that the server then returns every value of every commit.
// A repair in a clone without objects must succeed too.
func expectResendingPush(t *testing.T, servers *Remote, lab *bkv.Repository) {
	t.Helper()
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.ExpectOnEachServer(lab, "main")
	MustReturn(servers.CloneFrom().Verify(t.Context()))
	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil) // an earlier move still reaches the corrupt slice
	servers.ExpectIntact(lab)
}

func TestRepeatedPushDetectsAPartThatALateAppendHasReplaced(t *testing.T) {
	for name, hasNewCommit := range map[string]bool{"same head": false, "new commit": true} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 1)
			lab := interruptAfterRefUpdate(t, servers)
			findPart(servers, lab).replaceByLateAppend()
			MustReturn(lab.Pull(t.Context(), bkv.PullOptions{})) // it finds the head
			if hasNewCommit {
				CommitRandomValues(t, lab, "next", 2, 1000)
			}
			expectResendingPush(t, servers, lab)
		})
	}
}

// The second upload has the commit of the first, but only by a link to the same part.
func TestUploadThatResumedACorruptPartIsNoCopy(t *testing.T) {
	servers := StartLocal(t, 1).UseSmallPacks()
	lab := interruptAfterRefUpdate(t, servers)
	first, part := MustReturn(lab.Resolve(t.Context(), "main")), findPart(servers, lab)
	CommitRandomValues(t, lab, "next", 2, 1000)
	interruptPush(t, servers, lab)
	part.zeroRecords()

	config := GetBackendConfig(lab, bkv.DefaultRemote)
	config.IsExclusive = true
	exclusive := MustReturn(replica.Open(config))
	result, err := push.New(exclusive).Push(t.Context(), backend.PushRequest{Heads: []backend.Head{{Name: "heads/main", Commit: first}}})
	if exclusive.Close(); err == nil {
		t.Errorf("the push of the first commit is %q, although the branch reaches a corrupt part", result.Status)
	}
	expectResendingPush(t, servers, lab)
}

// Another clone has uploaded the commit of an interrupted push too, with a link to that push's slice for the parent.
func TestUploadThatLinksToALostSliceIsACopyOnlyIfItsParentHasOne(t *testing.T) {
	for name, isParentSaved := range map[string]bool{"parent in an intact slice": true, "parent in the lost slice": false} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 1)
			commitTime := time.Now()
			servers.Options.GetTime = func() time.Time { return commitTime } // both clones must make the same commit
			lab := servers.CloneFrom()
			parent := CommitKey(t, lab, "parent", "value")
			if isParentSaved {
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			head, known := CommitKey(t, lab, "child", "value"), listSlices(servers)
			interruptPush(t, servers, lab)
			lost := listSlices(servers, known...)[0]

			analyst := servers.CloneFrom()
			MustReturn(analyst.CreateBranch(t.Context(), "side", parent.String()))
			MustReturn(analyst.Push(t.Context(), bkv.PushOptions{Branches: []string{"side"}}))
			other := servers.OpenClone(false, "side")
			MustSucceed(SwitchTo(t.Context(), other, "side"))
			if copied := CommitKey(t, other, "child", "value"); copied != head {
				t.Fatalf("the other clone has made commit %s, expected %s", copied, head)
			}
			ExpectPush(t, other, bkv.PushSaved, nil)
			lost.replaceByLateAppend()
			expectResendingPush(t, servers, lab)
		})
	}
}

// The interrupted push writes three commits in one slice. Another clone pushes the last two one by one, so that the slice of
// the head links to the corrupt one only through another.
func TestUploadThatLinksToACorruptOneIndirectlyIsNoCopy(t *testing.T) {
	servers, exchange := StartWithSmallPacks(t, 1), StartOnHTTP(t, 1)
	ctx, lab := t.Context(), servers.CloneFrom()
	root := CommitKey(t, lab, "root", generateValue(1, 4000))
	later := []bkv.Hash{CommitKey(t, lab, "parent", "1"), CommitKey(t, lab, "child", "2")}
	MustSucceed(lab.AddRemote(ctx, "exchange", exchange.URLs...))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Remote: "exchange"}))
	interruptPush(t, servers, lab)
	interrupted := listSlices(servers)[0]
	MustReturn(lab.Pull(ctx, bkv.PullOptions{}))

	analyst := servers.CloneFrom()
	MustReturn(analyst.CreateBranch(ctx, "base", root.String()))
	MustReturn(analyst.Push(ctx, bkv.PushOptions{Branches: []string{"base"}}))
	colleague := servers.OpenClone(false, "base")
	MustSucceed(colleague.AddRemote(ctx, "exchange", exchange.URLs...))
	MustReturn(colleague.Fetch(ctx, bkv.FetchOptions{Remote: "exchange"}))
	MustSucceed(SwitchTo(ctx, colleague, "review", root.String()))
	for _, commit := range later {
		MustReturn(colleague.Merge(ctx, []string{commit.String()}, bkv.MergeOptions{}))
		ExpectPush(t, colleague, bkv.PushSaved, nil)
	}
	EditFile(interrupted.path, func(data []byte) []byte { return make([]byte, len(data)) })
	expectResendingPush(t, servers, lab)
}

func TestResumedPushSendsTheObjectsOfACorruptPartAgain(t *testing.T) {
	servers := StartLocal(t, 1).UseSmallPacks()
	lab := interruptLargePush(t, servers)
	for _, record := range servers.ListRecords(0)[:10] {
		record.EditBytes(func(data []byte) { data[len(data)/2] ^= 1 })
	}
	expectIntactPush(t, servers, lab)
}

// pushOverDamage pushes lab, calls damage before its entry, and lets operator repair after it unless that is nil. The push must fail.
func pushOverDamage(t *testing.T, servers *Remote, lab, operator *bkv.Repository, damage func()) {
	var isDamaged atomic.Bool
	result, err := pushWithHook(t.Context(), servers, lab, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if !IsEntryAppend(request.Path, request.Data) || isDamaged.Swap(true) {
			return send(request)
		}
		damage()
		err := send(request)
		if operator != nil {
			_, _ = operator.Repair(t.Context(), bkv.RepairOptions{}) // it lacks the objects
		}
		return err
	})
	if !isDamaged.Load() {
		t.Fatal("the push has sent no entry")
	} else if err == nil {
		t.Errorf("the push is %q without an error, although its upload has lost objects", result.Status)
	}
}

func TestResumedPushDetectsAPartThatALateAppendHasReplaced(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab := interruptLargePush(t, servers)
	pushOverDamage(t, servers, lab, nil, findPart(servers, lab).replaceByLateAppend)
}

func TestResumedPushFailsIfAConcurrentRepairFindsItsPartShort(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	operator := servers.CloneFrom()
	lab := interruptLargePush(t, servers)
	pushOverDamage(t, servers, lab, operator, findPart(servers, lab).truncateFile)
}

func TestPushAfterARefusalFailsIfAConcurrentRepairFindsItsUploadShort(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	operator := servers.CloneFrom()
	SaveNewCommit(t, operator, "base")
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "own")
	MustReturn(operator.Pull(t.Context(), bkv.PullOptions{}))
	SaveNewCommit(t, operator, "other")
	CommitRandomValues(t, lab, "refused", 2, 1000)
	known := listSlices(servers)
	ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
	refused := listSlices(servers, known...)[0]
	MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))

	// The next push starts a new pack, so no append detects the truncation.
	AdjustEnvironment(&GetOptions(lab).Remote, func(environment *backend.Environment) { environment.Sizes.Pack = 1 })
	pushOverDamage(t, servers, lab, operator, refused.truncateFile)
}

// The clone's unsaved uploads include one of another branch, and no walk between them needs the deferred history.
func TestSelectionOfUnsavedUploadsReadsNoDeferredHistory(t *testing.T) {
	servers, ctx := StartLocal(t, 2), t.Context()
	history := PushLongHistory(t, servers.CloneFrom())
	lab := servers.OpenClone(true)
	servers.Servers[1].IsDown.Store(true)
	for _, branch := range []string{"unrelated", "uploaded"} {
		MustSucceed(SwitchTo(ctx, lab, branch, "main"))
		CommitKey(t, lab, branch, "value")
		pushDuringOutage(t, lab)
	}
	servers.Servers[1].IsDown.Store(false)
	SaveNewCommit(t, lab, "head")
	if unsaved := readPushState(lab).Unsaved; len(unsaved) != 1 || unsaved[0].Name != "heads/unrelated" || MustReturn(GetStore(lab).Has(history[0])) {
		t.Errorf("the unsaved uploads are %v, expected only the unrelated one, and no download of the first commit", unsaved)
	}
}

func TestLargePushIsSavedAlthoughTheCloneCannotStoreItsProgress(t *testing.T) {
	servers, disk := StartLocal(t, 2).UseSmallPacks(), vfs.NewMemory()
	servers.Options = WithFileSystem(servers.Options, disk)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "run", 200, 10_000)
	var failureCount atomic.Int64
	disk.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && (strings.Contains(path, "push-") || strings.Contains(path, "replica-")) {
			failureCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})
	ExpectPush(t, lab, bkv.PushSaved, nil)
	disk.SetFaultHook(nil)
	if servers.ExpectSaved(lab); failureCount.Load() == 0 {
		t.Error("no write has failed")
	}
}
