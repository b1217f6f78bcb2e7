package bkv

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
)

// failingTransport fails a read or an append with the error that its callback returns.
type failingTransport struct {
	transport.Transport
	getError func(request transport.Request) error
}

func (f failingTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if err := f.getError(transport.NewReadRequest(path, offset, length)); err != nil {
		return nil, err
	}
	return f.Transport.Read(ctx, path, offset, length)
}

func (f failingTransport) Append(ctx context.Context, path string, data []byte) error {
	if err := f.getError(transport.Request{Operation: transport.OperationAppend, Path: path, Data: data}); err != nil {
		return err
	}
	return f.Transport.Append(ctx, path, data)
}

func (r *testRemote) withRequestErrors(index int, getError func(transport.Request) error) *testRemote {
	return r.withTransport(index, func(server transport.Transport) transport.Transport {
		return failingTransport{server, getError}
	})
}

func TestPushOfAHeadThatARepairDroppedIsRefused(t *testing.T) {
	servers := startRepairRemote(t, 1)
	author := servers.cloneFrom()
	commitRandomValues(t, author, "kept", 2, 3000)
	expectPush(t, author, PushSaved, nil)
	operator := servers.cloneFrom()
	commitRandomValues(t, author, "dropped", 1, 3000)
	expectPush(t, author, PushSaved, nil)
	damageValue(t, servers.globFiles(0, "packs/*.data"), readAllValues(t, author, "main")["dropped/0"])
	expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)
	commitRandomValues(t, operator, "later", 1, 10)
	expectPush(t, operator, PushSaved, nil)

	// Without a checkpoint, the tail has the entry of the dropped head.
	mustSucceed(os.Remove(filepath.Join(servers.roots[0], "buckets", "checkpoint")))
	expectPush(t, author, PushRefused, ErrRefused)
}

func TestPushAfterACorruptReadNeedsNoSpaceForThatObject(t *testing.T) {
	servers := startRepairRemote(t, 2)
	author := servers.cloneFrom()
	for _, size := range []int{30_000, 10} {
		commitRandomValues(t, author, fmt.Sprint(size), 1, size)
		expectPush(t, author, PushSaved, nil)
	}
	damageValue(t, servers.globFiles(0, "packs/*.data"), readAllValues(t, author, "main")["30000/0"][:1000])
	reader := servers.withRequestErrors(0, func(request transport.Request) error {
		if len(request.Data) > 4<<10 {
			return transport.ErrNoSpace
		}
		return nil
	}).cloneLazily()
	mustReturn(reader.Get(t.Context(), "main", "30000/0"))
	commitRandomValues(t, reader, "small", 1, 10)
	expectPush(t, reader, PushSaved, nil)
}

// The race detector reports a step that reads the view which the other server's failed read-back restores.
func TestRefusedPushSurvivesAFailedReadBack(t *testing.T) {
	servers := startRepairRemote(t, 2)
	var isArmed, hasAppendedEntry atomic.Bool
	author := servers.withRequestErrors(0, func(request transport.Request) error {
		if request.Path == "lengths" && request.Operation == transport.OperationAppend {
			hasAppendedEntry.Store(true)
		} else if request.Path == "lengths" && isArmed.Load() && hasAppendedEntry.Load() {
			return transport.ErrRejected
		}
		return nil
	}).cloneFrom()
	rival := servers.cloneFrom()
	for index := range 10 {
		commitRandomValues(t, author, fmt.Sprint("author", index), 1, 10)
		commitRandomValues(t, rival, fmt.Sprint("rival", index), 1, 10)
		mustReturn(rival.Sync(t.Context(), SyncOptions{}))
		if index > 1 { // author has seen the other writer, and reads the tail before it appends an entry
			hasAppendedEntry.Store(false)
			isArmed.Store(true)
			expectPush(t, author, PushRefused, ErrRefused)
			isArmed.Store(false)
		}
		mustReturn(author.Sync(t.Context(), SyncOptions{}))
	}
}

func TestPushWritesNothingToAnotherRepositoryAtItsURL(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"file", "sftp"} {
		t.Run(scheme, func(t *testing.T) {
			root := filepath.Join(t.TempDir(), "remote")
			urls, options := []string{root}, RemoteOptions{StartUpkeep: func(string, string, time.Duration) error { return nil }}
			if scheme == "sftp" {
				server := sshtest.MustStart(t, sshtest.Config{})
				urls, options.SSHKeyPath, options.KnownHostsPath = []string{server.GetURL(root)}, server.KeyPath, server.KnownHostsPath
			}
			mustSucceed(InitRemote(t.Context(), urls, options))
			author, _, err := Clone(t.Context(), urls, t.TempDir(), CloneOptions{Options: Options{Remote: options}})
			mustSucceed(err)
			defer func() { mustSucceed(author.Close()) }()
			commitRandomValues(t, author, "first", 1, 100)
			expectPush(t, author, PushSaved, nil)

			mustSucceed(os.RemoveAll(root))
			mustSucceed(InitRemote(t.Context(), urls, options))
			record := mustReturn(os.ReadFile(filepath.Join(root, "lengths")))
			commitRandomValues(t, author, "private", 1, 100)
			for range 2 { // the second push starts a new pack
				expectPush(t, author, PushUnknown, ErrCorrupt)
			}
			for _, directory := range []string{"packs", "locks"} {
				if entries := mustReturn(os.ReadDir(filepath.Join(root, directory))); len(entries) > 0 {
					t.Errorf("%s of the other repository contains %v, expected nothing", directory, entries)
				}
			}
			if !bytes.Equal(mustReturn(os.ReadFile(filepath.Join(root, "lengths"))), record) {
				t.Error("the push has changed the length record of the other repository")
			}
		})
	}
}
