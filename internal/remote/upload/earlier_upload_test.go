package upload_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// replaceByLateAppend truncates the data file at the start of slice, and extends it beyond its previous size.
func replaceByLateAppend(servers *Remote, slice lengthlog.Slice) {
	servers.EditFiles(0, remote.GetDataPath(slice.Pack), func(data []byte) []byte {
		return append(data[:slice.DataOffset], bytes.Repeat([]byte("late"), len(data))...)
	})
}

func getLastSlice(servers *Remote) lengthlog.Slice {
	committed := servers.ListSlices(0)
	return committed[len(committed)-1]
}

func expectPushDetectsLoss(t *testing.T, lab *bkv.Repository) {
	t.Helper()
	if result, err := lab.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("push status = %q with error %v, expected ErrCorrupt", result.Status, err)
	}
}

// corruptTableStart changes the first byte of the table of slice, which no sample of its ends includes.
func corruptTableStart(servers *Remote, slice lengthlog.Slice) {
	servers.EditFiles(0, remote.GetIndexPath(slice.Pack), func(data []byte) []byte {
		data[slice.IndexOffset+slice.HeaderLength] ^= 0xff
		return data
	})
}

// expectIntactPush checks that the push of lab is saved, and that the server then has all of its data.
func expectIntactPush(t *testing.T, servers *Remote, lab *bkv.Repository) {
	t.Helper()
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.ExpectIntact(lab)
	servers.ExpectOnEachServer(lab, "main")
}

func TestPushSendsACorruptRefusedUploadAgain(t *testing.T) {
	for name, test := range map[string]struct {
		refusalCount int
		corruptSlice func(*Remote, lengthlog.Slice)
	}{
		"direct dependency":     {1, replaceByLateAppend},
		"transitive dependency": {2, replaceByLateAppend},
		"bit rot in the table":  {2, corruptTableStart},
	} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 1)
			rival := servers.CloneFrom()
			SaveNewCommit(t, rival, "base")
			lab := servers.CloneFrom()
			// Each push starts a new pack, so no append detects the truncation.
			AdjustEnvironment(&GetOptions(lab).Remote, func(environment *remote.Environment) { environment.Sizes.Pack = 1 })
			SaveNewCommit(t, lab, "own")
			MustReturn(rival.Pull(t.Context(), bkv.PullOptions{}))
			var refused []lengthlog.Slice
			for _, suffix := range []string{"1", "2"}[:test.refusalCount] {
				SaveNewCommit(t, rival, "rival"+suffix)
				CommitRandomValues(t, lab, "refused"+suffix, 2, 1000)
				ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
				refused = append(refused, getLastSlice(servers))
				MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
			}
			test.corruptSlice(servers, refused[0])
			expectIntactPush(t, servers, lab)
		})
	}
}

// interruptAfterRefUpdate returns a clone whose push of several parts has moved the ref, and has failed before its check
// of the packs.
func interruptAfterRefUpdate(t *testing.T, servers *Remote) *bkv.Repository {
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "import", 400, 3000)
	interruptPush(t, servers, lab)
	return lab
}

// interruptPush cancels a push of lab once that has moved the ref.
func interruptPush(t *testing.T, servers *Remote, lab *bkv.Repository) {
	head := MustReturn(lab.Resolve(t.Context(), "main"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	WrapTransport(&GetOptions(lab).Remote, servers.URLs[0], func(server transport.Transport) transport.Transport {
		return statHookTransport{server, func(string) {
			if tables, _ := servers.ReplayRecord(0); tables.Refs["heads/main"].Head == head {
				cancel()
			}
		}}
	})
	if _, err := lab.Push(ctx, bkv.PushOptions{}); err == nil {
		t.Fatal("the push was not interrupted")
	}
}

func TestRepeatedPushDetectsAPartThatALateAppendHasReplaced(t *testing.T) {
	for name, hasNewCommit := range map[string]bool{"same head": false, "new commit": true} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 1)
			lab := interruptAfterRefUpdate(t, servers)
			replaceByLateAppend(servers, servers.ListSlices(0)[0])
			MustReturn(lab.Pull(t.Context(), bkv.PullOptions{})) // it finds the head, so the next push resumes no upload
			if hasNewCommit {
				CommitRandomValues(t, lab, "next", 2, 1000)
			}
			expectPushDetectsLoss(t, lab)
		})
	}
}

// appendHookTransport calls beforeAppend and afterAppend around the append of each entry that names heads/main.
type appendHookTransport struct {
	transport.Transport
	beforeAppend, afterAppend func()
}

func (a appendHookTransport) Append(ctx context.Context, path string, data []byte) error {
	if path == remote.LengthsPath && bytes.Contains(data, []byte("heads/main")) {
		a.beforeAppend()
		defer a.afterAppend()
	}
	return a.Transport.Append(ctx, path, data)
}

func TestPushChecksItsUploadIfAFenceFollowsItsEntry(t *testing.T) {
	for name, isUploadLost := range map[string]bool{"lost upload": true, "intact upload": false} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithFormat(t, 1, 1)
			operator, lab := servers.CloneFrom(), servers.CloneFrom()
			CommitRandomValues(t, lab, "first", 2, 1000)
			loseUpload := func() {
				if isUploadLost {
					servers.EditFiles(0, "packs/*.data", func(data []byte) []byte { return append(make([]byte, 100), data[100:]...) })
				}
			}
			appendFence := func() { MustSucceed(operator.UpgradeRemote(t.Context(), "")) }
			WrapTransport(&GetOptions(lab).Remote, servers.URLs[0], func(server transport.Transport) transport.Transport {
				return appendHookTransport{server, loseUpload, appendFence}
			})
			if isUploadLost {
				expectPushDetectsLoss(t, lab)
			} else {
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
		})
	}
}
