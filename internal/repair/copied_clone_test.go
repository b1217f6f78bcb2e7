package repair_test

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// mkdirRecorder stores each created path that starts with prefix. A lock can be too short-lived for a listing.
type mkdirRecorder struct {
	transport.Transport
	prefix string
	paths  *sync.Map
}

func (r mkdirRecorder) Mkdir(ctx context.Context, path string) error {
	err := r.Transport.Mkdir(ctx, path)
	if err == nil && strings.HasPrefix(path, r.prefix) {
		r.paths.Store(path, true)
	}
	return err
}

// A rollback confirms its truncation by a replay from the lock's lengths and record offset. That replay must include each
// entry that has extended the pack, also that of another copy of the clone.
func TestLockOfACopiedClonePrecedesThePushesOfTheOtherCopy(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	original, directory := servers.CloneFrom(), t.TempDir()
	SaveNewCommit(t, original, "first")
	packID := strings.TrimSuffix(filepath.Base(servers.GlobFiles(0, "packs/*.data")[0]), ".data")
	MustSucceed(os.CopyFS(directory, os.DirFS(original.Directory())))
	_, before := servers.ReplayRecord(0)
	SaveNewCommit(t, original, "second")
	SaveNewCommit(t, original, "third")

	var lockPaths sync.Map
	hooked := servers.WithTransport(0, func(inner transport.Transport) transport.Transport {
		return mkdirRecorder{inner, "locks/" + packID + "-", &lockPaths}
	})
	copied := MustReturn(bkv.Open(directory, hooked.Options))
	defer func() { MustSucceed(copied.Close()) }()
	MustReturn(copied.Pull(t.Context(), bkv.PullOptions{}))
	SaveNewCommit(t, copied, "copy")

	lockCount := 0
	for path := range lockPaths.Range {
		lockCount++
		unique := strings.Split(filepath.Base(path.(string)), "-")[1]
		if offset := MustReturn(strconv.ParseInt(unique[:10], 16, 64)); offset > before.Position.Offset {
			t.Errorf("the lock has the record offset %d, expected at most %d", offset, before.Position.Offset)
		}
	}
	if lockCount == 0 {
		t.Error("the copy has taken no lock on the shared pack")
	}
}
