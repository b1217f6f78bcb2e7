package replica_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func create(clone *replicatest.Clone) error { return clone.Open().Create(clone.T.Context()) }

func TestCreateContinuesAfterACrashAtAnyWrite(t *testing.T) {
	t.Parallel()
	for writeLimit, isComplete := int64(0), false; !isComplete; writeLimit++ {
		synctest.Test(t, func(t *testing.T) {
			remote := replicatest.NewEmpty(t, 2)
			var writeCount atomic.Int64
			for _, server := range remote.Servers {
				server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if (request.Operation.IsWrite() || request.Operation == replicatest.OperationReplace) && writeCount.Add(1) > writeLimit {
						return transport.Reply{}, transport.ErrRejected
					}
					return apply(request)
				})
			}
			isComplete = create(remote.NewClone()) == nil
			for _, server := range remote.Servers {
				server.SetHook(nil)
			}
			if !isComplete {
				MustSucceed(t, create(remote.NewClone()))
			}
			ExpectError(t, create(remote.NewClone()), failure.ErrExists)
			MustSucceed(t, push(remote.NewClone(), mainName, 1))
		})
	}
}

func TestConcurrentCreationsMakeOneRemote(t *testing.T) {
	t.Parallel()
	for range 10 {
		remote := replicatest.NewEmpty(t, 2)
		clones := []*replicatest.Clone{remote.NewClone(), remote.NewClone()}
		slices.Reverse(clones[1].Config.URLs)
		var group sync.WaitGroup
		for _, clone := range clones {
			group.Go(func() { _ = create(clone) })
		}
		group.Wait()
		if err := create(remote.NewClone()); !errors.Is(err, failure.ErrExists) {
			MustSucceed(t, err)
		}
		MustSucceed(t, push(clones[0], mainName, 1))
		expectHeads(t, clones[1], "*", map[string]int{mainName: 1})
	}
}

func TestCreateRefusesUnsuitableDirectories(t *testing.T) {
	t.Parallel()
	remote := replicatest.NewEmpty(t, 2)
	clone, dial := remote.NewClone(), remote.Environment.Dial
	clone.Config.Environment.Dial = func(_ string, onReceive func(int)) (transport.Transport, error) {
		return dial(remote.URLs[0], onReceive)
	}
	ExpectError(t, create(clone), failure.ErrInvalid, "same directory")

	clone = remote.NewClone()
	clone.Config.Environment.GetProbe = func(string) backend.Probe {
		return func(context.Context, *reliable.Client, string) error { return transport.ErrRejected }
	}
	ExpectError(t, create(clone), transport.ErrRejected)
	if !remote.NewClone().Open().IsEmpty(t.Context()) {
		t.Error("a refused creation has left a store")
	}

	foreignPath := filepath.Join(remote.URLs[1], "notes.txt")
	MustSucceed(t, os.WriteFile(foreignPath, nil, 0o666))
	ExpectError(t, create(remote.NewClone()), failure.ErrInvalid, "notes.txt")
	MustSucceed(t, os.Remove(foreignPath))

	// A store whose format file is lost, and a pair with one empty disk, are remotes.
	MustSucceed(t, errors.Join(create(remote.NewClone()), push(remote.NewClone(), mainName, 1), os.Remove(filepath.Join(remote.URLs[1], "format"))))
	ExpectError(t, create(remote.NewClone()), failure.ErrExists)
	remote.Servers[1].Wipe()
	ExpectError(t, create(remote.NewClone()), failure.ErrExists)

	orphan := replicatest.NewEmpty(t, 1)
	MustSucceed(t, os.RemoveAll(filepath.Dir(orphan.URLs[0])))
	ExpectError(t, create(orphan.NewClone()), fs.ErrNotExist)
}
