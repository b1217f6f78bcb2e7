package fetch_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

func TestLazyReadUsesAServerThatHasReturned(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	author := servers.CloneFrom()
	for _, prefix := range []string{"old", "middle"} {
		CommitRandomValues(t, author, prefix, 1, 30_000)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	reader := servers.CloneLazily()
	servers.Servers[1].Close()
	for _, prefix := range []string{"outage1", "outage2"} {
		CommitRandomValues(t, author, prefix, 1, 3000)
		ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	}
	if _, err := reader.Pull(ctx, bkv.PullOptions{}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("pull = %v, expected ErrPartial", err)
	}
	servers.RestartServer(1)
	ExpectPush(t, author, bkv.PushSaved, nil)
	MustReturn(reader.Pull(ctx, bkv.PullOptions{}))

	servers.Servers[0].Close()
	if _, err := reader.Get(ctx, "main", "old/0"); err != nil {
		t.Errorf("lazy read = %v, although server 1 is running and has the value", err)
	}
}

func TestUnfinishedCloneIsOnTheRequestedBranch(t *testing.T) {
	directory := t.TempDir()
	var checkCount atomic.Int64
	servers := StartWithSmallPacks(t, 1).WithReadHook(0, func(string) error {
		unfinished := MustReturn(bkv.Open(directory, bkv.Options{}))
		if branch := MustReturn(unfinished.GetCurrentBranch()); branch.Name != "lab/9" {
			t.Errorf("the unfinished clone is on branch %s, expected lab/9", branch.Name)
		}
		checkCount.Add(1)
		return unfinished.Close()
	})
	clone, _, err := bkv.Clone(t.Context(), servers.URLs, directory, bkv.CloneOptions{Options: servers.Options, Branches: []string{"lab/9"}})
	MustSucceed(err)
	MustSucceed(clone.Close())
	if checkCount.Load() == 0 {
		t.Error("the clone sent no read")
	}
}

// The earlier bases of a delta are abbreviated hashes. They are optional, so none counts as missing after the failure.
func TestDownloadReturnsTheErrorOfARequestIfNoRequiredObjectIsMissing(t *testing.T) {
	servers := StartLocal(t, 1)
	source := servers.CloneFrom()
	SaveNewCommit(t, source, "key")
	var isFailing atomic.Bool
	clone := servers.WithReadHook(0, func(string) error {
		if isFailing.Load() {
			return transport.ErrRejected
		}
		return nil
	}).CloneLazily()
	session := MustReturn(OpenBackend(clone, ""))
	defer session.Close()
	isFailing.Store(true)
	base := object.ComputeHash(object.KindBlob, []byte("base")).Abbreviate()
	err := session.NewDownloader(GetStore(clone).Local).Prefetch(t.Context(), []object.Hash{base})
	if !errors.Is(err, transport.ErrRejected) {
		t.Errorf("Prefetch = %v, expected %v", err, transport.ErrRejected)
	}
}

// Later uploads still link to a slice that a repair has replaced.
func TestCloneWarnsOnlyOfCorruptUploadsThatItNeeds(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "corrupt")
	head := SaveNewCommit(t, author, "later")
	corruptHeader := func(data []byte) []byte {
		data[slice.MarkerSize] ^= 1
		return data
	}
	var warningCount atomic.Int64
	servers.Options.Remote.OnWarning = func(message string) {
		if strings.Contains(message, "corrupt") {
			warningCount.Add(1)
		}
	}
	servers.EditFiles(0, "packs/*.data", corruptHeader)
	if servers.CloneFrom(); warningCount.Swap(0) == 0 {
		t.Error("the clone has not warned of a corrupt upload in the history of main")
	}

	servers.EditFiles(0, "packs/*.index", corruptHeader)
	MustReturn(author.Repair(t.Context(), bkv.RepairOptions{}))
	if absent := MustReturn(os.ReadFile(servers.GlobFiles(0, "store-*/absent")[0])); !strings.Contains(string(absent), "replaced ") {
		t.Fatalf("the repair has listed %q, expected a replaced slice", absent)
	}
	ExpectRevision(t, servers.CloneFrom(), "main", head)
	if count := warningCount.Load(); count != 0 {
		t.Errorf("the clone has warned %d times of an upload that no ref needs, expected 0", count)
	}
}
