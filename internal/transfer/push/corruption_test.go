package push_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// withWriteErrors returns a copy of servers whose clones get the error of getError for each write to the first server.
func withWriteErrors(servers *Remote, getError func(data []byte) error) *Remote {
	return servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if err := getError(request.Data); err != nil {
			return err
		}
		return send(request)
	})
}

// withRewriteCheck returns a copy of servers whose clones must have rewritten content on the first server before a witness, which
// follows the verdict. A transfer also rewrites known corruption after its verdict, and ignores a failure there.
func withRewriteCheck(t *testing.T, servers *Remote, content string) *Remote {
	var witnessCount atomic.Int64
	t.Cleanup(func() { expectEqual(t, "the append of a witness", witnessCount.Load() > 0, true) })
	var isRewritten atomic.Bool
	return servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if request.Operation == transport.OperationAppend && strings.Contains(request.Path, "/witness-") {
			witnessCount.Add(1)
			expectEqual(t, "the rewrite before the witness", isRewritten.Load(), true)
		}
		err := send(request)
		if err == nil && bytes.Contains(request.Data, []byte(content)) {
			isRewritten.Store(true)
		}
		return err
	})
}

func TestPushAfterACorruptReadIsPartialWithoutSpaceForThatObject(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	author := servers.CloneFrom()
	for _, size := range []int{30_000, 10} {
		CommitRandomValues(t, author, fmt.Sprint(size), 1, size)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, author, "main")["30000/0"][:1000])
	reader := withWriteErrors(servers, func(data []byte) error {
		if len(data) > 4<<10 {
			return transport.ErrNoSpace
		}
		return nil
	}).CloneLazily()
	MustReturn(reader.Get(t.Context(), "main", "30000/0"))
	CommitRandomValues(t, reader, "small", 1, 10)
	ExpectPush(t, reader, bkv.PushPartial, bkv.ErrPartial)
	servers.ExpectHeads(1, map[string]bkv.Hash{"main": MustReturn(reader.Resolve(t.Context(), "main"))})
}

func TestPushIsNotSavedUntilItHasRewrittenTheCorruptionThatItsCloneHasSeen(t *testing.T) {
	servers := StartLocal(t, 2)
	author, content := servers.CloneFrom(), string(generateBytes(1, 20_000))
	CommitKey(t, author, "table", content)
	ExpectPush(t, author, bkv.PushSaved, nil)
	SaveNewCommit(t, author, "later")
	var rejectsRewrite atomic.Bool
	lab := withWriteErrors(servers, func(data []byte) error {
		if rejectsRewrite.Load() && strings.Contains(string(data), content) {
			return transport.ErrRejected
		}
		return nil
	}).CloneLazily()
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), content[1000:1032])
	if _, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("verify = %v, expected ErrCorrupt", err)
	}

	CommitKey(t, lab, "unrelated", "1")
	rejectsRewrite.Store(true)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrPartial) {
		t.Errorf("sync = %v, expected ErrPartial", err)
	}
	rejectsRewrite.Store(false)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	if count := len(servers.FindCopies(0, content)); count != 2 {
		t.Errorf("the first server has %d copies of the value, expected the corrupt and a new one", count)
	}
}

func TestPushWritesAgainWhatAReadFoundCorrupt(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	expected := ReadAllValues(t, servers.PushHistory("lab"), "main")
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), expected["labbase/7"])
	var rejectsRewrite atomic.Bool
	reader := withWriteErrors(servers, func(data []byte) error {
		if rejectsRewrite.Load() && bytes.Contains(data, []byte(expected["labbase/7"])) {
			return transport.ErrRejected
		}
		return nil
	}).CloneLazily()
	MustReturn(reader.Get(t.Context(), "main", "labbase/7"))
	rejectsRewrite.Store(true)
	ExpectPush(t, reader, bkv.PushPartial, bkv.ErrPartial)
	rejectsRewrite.Store(false)
	ExpectPush(t, reader, bkv.PushUpToDate, nil)
	if !maps.Equal(ReadAllValues(t, servers.CloneFrom(servers.URLs[0]), "main"), expected) {
		t.Error("the first server alone has other values")
	}
}

// A refused push ends before the rewrite that a verdict needs.
func TestRefusedPushWritesAgainWhatAReadFoundCorrupt(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	author := servers.PushHistory("lab")
	content := ReadAllValues(t, author, "main")["labbase/7"]
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), content)
	reader := servers.CloneLazily()
	MustReturn(reader.Get(t.Context(), "main", "labbase/7"))
	CommitKey(t, reader, "refused", "value")
	SaveNewCommit(t, author, "later")
	ExpectPush(t, reader, bkv.PushRefused, bkv.ErrRefused)
	ExpectValue(t, servers.CloneFrom(servers.URLs[0]), "main", "labbase/7", content)
}

func TestWriteBackLeavesThePackOfThePushesOpen(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "corrupt")
	SaveNewCommit(t, author, "later")
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, author, "main")["corrupt/0"])
	reader := withRewriteCheck(t, servers, ReadAllValues(t, author, "main")["corrupt/0"]).CloneLazily()
	MustReturn(reader.Get(t.Context(), "main", "corrupt/0"))

	packCount := len(servers.GlobFiles(0, "packs/*.data"))
	SaveNewCommit(t, reader, "first")
	SaveNewCommit(t, reader, "second")
	expectEqual(t, "the number of packs", len(servers.GlobFiles(0, "packs/*.data")), packCount+1)
	expectEqual(t, "the copies of the value", len(servers.FindCopies(0, ReadAllValues(t, author, "main")["corrupt/0"])), 2)
}

func TestWriteBackIsRepeatedAfterAFence(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	operator, content := servers.CloneFrom(), "a value that the first server loses"
	CommitKey(t, operator, "key", content)
	ExpectPush(t, operator, bkv.PushSaved, nil)
	SaveNewCommit(t, operator, "later")
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), content)
	var hasFenced atomic.Bool
	reader := withWriteErrors(withRewriteCheck(t, servers, content), func(data []byte) error {
		if bytes.Contains(data, []byte(content)) && !hasFenced.Swap(true) {
			MustReturn(operator.Repair(t.Context(), bkv.RepairOptions{Quick: true}))
		}
		return nil
	}).CloneLazily()
	if _, err := reader.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("verify = %v, expected ErrCorrupt", err)
	}

	SaveNewCommit(t, reader, "unrelated")
	expectEqual(t, "the fence", hasFenced.Load(), true)
	ExpectValue(t, servers.CloneFrom(servers.URLs[0]), "main", "key", content)
}

func TestPartialPushRestoresTheCorruptUploadOfAnInterruptedOne(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	var isDown atomic.Bool
	servers = servers.WithRequestErrors(1, func(transport.Request) error {
		if isDown.Load() {
			return transport.ErrRejected
		}
		return nil
	})
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var isArmed, hasAppendedEntry atomic.Bool
	author := servers.WithRequestErrors(0, func(request transport.Request) error {
		if !isArmed.Load() || !strings.Contains(request.Path, "/heads/") {
			return nil
		}
		if hasAppendedEntry.Load() {
			interrupt()
			return transport.ErrRejected
		}
		hasAppendedEntry.Store(request.Operation == transport.OperationAppend && IsEntryAppend(request.Path, request.Data))
		return nil
	}).CloneFrom()
	SaveNewCommit(t, author, "base")
	isDown.Store(true)
	CommitRandomValues(t, author, "new", 1, 30_000)
	isArmed.Store(true)
	if result, _ := author.Push(ctx, bkv.PushOptions{}); result.Status != bkv.PushUnknown {
		t.Fatalf("the interrupted push is %q, expected %q", result.Status, bkv.PushUnknown)
	}
	isArmed.Store(false)
	servers.ExpectHeads(0, map[string]bkv.Hash{"main": MustReturn(author.Resolve(t.Context(), "main"))})
	expected := ReadAllValues(t, author, "main")["new/0"]
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), expected[10_000:11_000])

	_, _ = author.Fetch(t.Context(), bkv.FetchOptions{}) // it is partial, and shows the head, so that the push uploads nothing
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	reader, _, err := bkv.Clone(t.Context(), servers.URLs, t.TempDir(), bkv.CloneOptions{Options: servers.Options, Lazy: true})
	if reader == nil {
		t.Fatalf("Clone = %v, expected a clone of the reachable server", err)
	}
	defer reader.Close()
	if actual, err := reader.Get(t.Context(), "main", "new/0"); err != nil || string(actual) != expected {
		t.Errorf("the server returned %d bytes and %v, expected the pushed value", len(actual), err)
	}
}

// Each course interrupts a push after its entry, and damages one part of its upload.
func TestPushThatSendsCommitsAgainReachesNoDiscardedSlice(t *testing.T) {
	for _, course := range []string{"same head", "new commit", "collection", "kill after the second upload"} {
		t.Run(course, func(t *testing.T) {
			runOnServers(t, 1, func(t *testing.T, f *fixture) {
				writer, value := f.newLab(), generateBytes(1, 10_000)
				writer.config.Environment.Sizes.Part = 3000
				writer.save("first")
				head := writer.commitValue("key", value)
				runInterrupted := func(appliesEntry bool) {
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					f.failOnce(0, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
						if cancel(); appliesEntry {
							return loseReply(request, apply)
						}
						return transport.Reply{}, errReset
					})
					result, _, _ := writer.run(ctx, newRequest(head))
					expectEqual(t, "the status of the interrupted push", result.Status, backend.Unknown)
				}
				runInterrupted(true)
				f.expectHeads(head)
				f.corruptCopies(0, value[5000:5032])
				switch course {
				case "new commit":
					head = writer.commit("later")
				case "collection":
					f.updateSnapshot(func(next *commitlog.Snapshot) { next.CollectionCount++ })
				case "kill after the second upload":
					runInterrupted(false)
				}
				writer.expectPush(backend.Saved, head)
				f.expectHeads(head)
				expectEqual(t, "the bytes of a repetition", writer.expectPush(backend.UpToDate, head).DataBytes, 0)
			})
		})
	}
}

func TestPushChecksItsUploadIfASnapshotFollowsItsEntry(t *testing.T) {
	for name, isUploadLost := range map[string]bool{"lost upload": true, "intact upload": false} {
		t.Run(name, func(t *testing.T) {
			runOnServers(t, 1, func(t *testing.T, f *fixture) {
				writer, value := f.newLab(), generateBytes(1, 10_000)
				head := writer.commitValue("key", value)
				f.failOnce(0, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if isUploadLost {
						f.corruptCopies(0, value[5000:5032])
					}
					defer f.updateSnapshot(func(next *commitlog.Snapshot) { next.CollectionCount++ })
					return apply(request)
				})
				writer.expectPush(backend.Saved, head)
				f.expectHeads(head)
			})
		})
	}
}
