package upload_test

import (
	"bytes"
	"context"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// statHookTransport calls beforeStat with the path of each size check.
type statHookTransport struct {
	transport.Transport
	beforeStat func(path string)
}

func (s statHookTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	s.beforeStat(path)
	return s.Transport.Stat(ctx, path)
}

// interruptLargePush returns a clone whose push has failed after it committed parts, and the data file of one of them.
// A later push calls beforeUpdate with that file before it appends the entry that moves its branch.
func interruptLargePush(t *testing.T, servers *Remote, beforeUpdate func(dataPath string)) (lab *bkv.Repository, dataPath string) {
	var isInterrupting atomic.Bool
	lab = servers.WithAppendHook(0, func(path string, data []byte) error {
		if path == remote.LengthsPath && bytes.Contains(data, []byte("heads/main")) {
			beforeUpdate(dataPath)
		}
		if isInterrupting.Load() && strings.HasSuffix(path, ".data") && len(servers.ListSlices(0)) >= 16 {
			return transport.ErrRejected
		}
		return nil
	}).CloneFrom()
	CommitRandomValues(t, lab, "import", 400, 3000)
	isInterrupting.Store(true)
	if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil {
		t.Fatal("the first push was not interrupted")
	}
	isInterrupting.Store(false)
	return lab, remote.GetDataPath(servers.ListSlices(0)[0].Pack)
}

// pushDuringRepair pushes lab. Its first size check of dataPath after the commit entry waits for a whole repair.
func pushDuringRepair(t *testing.T, servers *Remote, lab, operator *bkv.Repository, dataPath string) {
	head := MustReturn(lab.Resolve(t.Context(), "main"))
	runRepair := sync.OnceFunc(func() { _, _ = operator.Repair(t.Context(), bkv.RepairOptions{}) })
	WrapTransport(&GetOptions(lab).Remote, servers.URLs[0], func(server transport.Transport) transport.Transport {
		return statHookTransport{server, func(path string) {
			if tables, _ := servers.ReplayRecord(0); path == dataPath && tables.Refs["heads/main"].Head == head {
				runRepair()
			}
		}}
	})
	if result, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil {
		t.Errorf("push status = %q without an error, although %s lacks its objects", result.Status, dataPath)
	}
	if len(servers.GlobFiles(0, "packs/*.short-*")) == 0 {
		t.Error("no repair has written a short-pack marker during the push")
	}
}

func TestResumedPushIgnoresTheShortPackMarkerOfAConcurrentRepair(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	operator := servers.CloneFrom()
	lab, dataPath := interruptLargePush(t, servers, func(dataPath string) {
		MustSucceed(os.Truncate(servers.GlobFiles(0, dataPath)[0], 100))
	})
	pushDuringRepair(t, servers, lab, operator, dataPath)
}

func TestPushAfterARefusalIgnoresTheShortPackMarkerOfAConcurrentRepair(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	operator := servers.CloneFrom()
	SaveNewCommit(t, operator, "base")
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "own")
	MustReturn(operator.Pull(t.Context(), bkv.PullOptions{}))
	SaveNewCommit(t, operator, "other")
	CommitRandomValues(t, lab, "refused", 2, 1000)
	ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
	committed := servers.ListSlices(0)
	refused := committed[len(committed)-1]
	MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))

	// The next push starts a new pack, so no append detects the truncation.
	AdjustEnvironment(&GetOptions(lab).Remote, func(environment *remote.Environment) { environment.Sizes.Pack = 1 })
	dataPath := remote.GetDataPath(refused.Pack)
	truncateUpload := func() { MustSucceed(os.Truncate(servers.GlobFiles(0, dataPath)[0], refused.DataOffset)) }
	WrapTransport(&GetOptions(lab).Remote, servers.URLs[0], func(server transport.Transport) transport.Transport {
		return appendHookTransport{server, truncateUpload, func() {}}
	})
	pushDuringRepair(t, servers, lab, operator, dataPath)
}

func TestResumedPushDetectsAPartThatALateAppendHasReplaced(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab, dataPath := interruptLargePush(t, servers, func(dataPath string) {
		servers.EditFiles(0, dataPath, func(data []byte) []byte {
			return append(data[:100], bytes.Repeat([]byte("late"), len(data))...)
		})
	})
	if result, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil {
		t.Errorf("push status = %q without an error, although %s lacks its objects", result.Status, dataPath)
	}
}
