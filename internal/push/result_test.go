package push_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestPushOfAHeadThatARepairDroppedIsRefused(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	author := servers.CloneFrom()
	CommitRandomValues(t, author, "kept", 2, 3000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	operator := servers.CloneFrom()
	CommitRandomValues(t, author, "dropped", 1, 3000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, author, "main")["dropped/0"])
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	CommitRandomValues(t, operator, "later", 1, 10)
	ExpectPush(t, operator, bkv.PushSaved, nil)

	// Without a checkpoint, the tail has the entry of the dropped head.
	MustSucceed(os.Remove(filepath.Join(servers.Roots[0], "buckets", "checkpoint")))
	ExpectPush(t, author, bkv.PushRefused, bkv.ErrRefused)
}

func TestPushAfterACorruptReadIsPartialWithoutSpaceForThatObject(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	author := servers.CloneFrom()
	for _, size := range []int{30_000, 10} {
		CommitRandomValues(t, author, fmt.Sprint(size), 1, size)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, author, "main")["30000/0"][:1000])
	reader := servers.WithRequestErrors(0, func(request transport.Request) error {
		if len(request.Data) > 4<<10 {
			return transport.ErrNoSpace
		}
		return nil
	}).CloneLazily()
	MustReturn(reader.Get(t.Context(), "main", "30000/0"))
	CommitRandomValues(t, reader, "small", 1, 10)
	ExpectPush(t, reader, bkv.PushPartial, bkv.ErrPartial)
	servers.ExpectHeads(1, map[string]bkv.Hash{"main": MustReturn(reader.Resolve(t.Context(), "main"))})
}

// The race detector reports a step that reads the view which the other server's failed read-back restores.
func TestRefusedPushSurvivesAFailedReadBack(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	var isArmed, hasAppendedEntry atomic.Bool
	author := servers.WithRequestErrors(0, func(request transport.Request) error {
		if request.Path == "lengths" && request.Operation == transport.OperationAppend {
			hasAppendedEntry.Store(true)
		} else if request.Path == "lengths" && isArmed.Load() && hasAppendedEntry.Load() {
			return transport.ErrRejected
		}
		return nil
	}).CloneFrom()
	rival := servers.CloneFrom()
	for index := range 10 {
		CommitRandomValues(t, author, fmt.Sprint("author", index), 1, 10)
		CommitRandomValues(t, rival, fmt.Sprint("rival", index), 1, 10)
		MustReturn(rival.Sync(t.Context(), bkv.SyncOptions{}))
		if index > 1 { // author has seen the other writer, and reads the tail before it appends an entry
			hasAppendedEntry.Store(false)
			isArmed.Store(true)
			ExpectPush(t, author, bkv.PushRefused, bkv.ErrRefused)
			isArmed.Store(false)
		}
		MustReturn(author.Sync(t.Context(), bkv.SyncOptions{}))
	}
}

func TestPushWritesNothingToAnotherRepositoryAtItsURL(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"file", "sftp"} {
		t.Run(scheme, func(t *testing.T) {
			root := filepath.Join(t.TempDir(), "remote")
			urls, options := []string{root}, bkv.RemoteOptions{StartUpkeep: func(string, string, time.Duration) error { return nil }}
			if scheme == "sftp" {
				server := sshtest.MustStart(t, sshtest.Config{})
				urls, options.SSHKeyPath, options.KnownHostsPath = []string{server.GetURL(root)}, server.KeyPath, server.KnownHostsPath
			}
			MustSucceed(bkv.InitRemote(t.Context(), urls, options))
			author, _, err := bkv.Clone(t.Context(), urls, t.TempDir(), bkv.CloneOptions{Options: bkv.Options{Remote: options}})
			MustSucceed(err)
			defer func() { MustSucceed(author.Close()) }()
			CommitRandomValues(t, author, "first", 1, 100)
			ExpectPush(t, author, bkv.PushSaved, nil)

			MustSucceed(os.RemoveAll(root))
			MustSucceed(bkv.InitRemote(t.Context(), urls, options))
			record := MustReturn(os.ReadFile(filepath.Join(root, "lengths")))
			CommitRandomValues(t, author, "private", 1, 100)
			for range 2 { // the second push starts a new pack
				ExpectPush(t, author, bkv.PushUnknown, bkv.ErrCorrupt)
			}
			for _, directory := range []string{"packs", "locks"} {
				if entries := MustReturn(os.ReadDir(filepath.Join(root, directory))); len(entries) > 0 {
					t.Errorf("%s of the other repository contains %v, expected nothing", directory, entries)
				}
			}
			if !bytes.Equal(MustReturn(os.ReadFile(filepath.Join(root, "lengths"))), record) {
				t.Error("the push has changed the length record of the other repository")
			}
		})
	}
}
