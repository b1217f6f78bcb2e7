package replica_test

import (
	"context"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// probedStorage is the storage of a single server. Its fields change only between operations.
type probedStorage struct {
	identity    string
	isDefective bool
	probeCount  int
}

type identifiedTransport struct {
	transport.Transport
	storage *probedStorage
}

func (t identifiedTransport) IdentifyStorage(context.Context, string) (string, error) {
	return t.storage.identity, nil
}

func newProbedRemote(t *testing.T, storage *probedStorage) *replicatest.Remote {
	remote := replicatest.NewEmpty(t, 1)
	dial := remote.Environment.Dial
	remote.Environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
		server, err := dial(url, onReceive)
		return identifiedTransport{server, storage}, err
	}
	remote.Environment.GetProbe = func(string) backend.Probe {
		return func(context.Context, *reliable.Client, string) error {
			if storage.probeCount++; storage.isDefective {
				return transport.ErrRejected
			}
			return nil
		}
	}
	MustSucceed(t, create(remote.NewClone()))
	return remote
}

func TestFirstPushProbesOnlyStorageThatHasNotPassed(t *testing.T) {
	t.Parallel()
	storage := &probedStorage{identity: "first"}
	remote := newProbedRemote(t, storage)
	for index, test := range []struct {
		storage       probedStorage
		expectedCount int
	}{
		{probedStorage{identity: "first"}, 0},
		{probedStorage{identity: "defective", isDefective: true}, 1},
		{probedStorage{identity: "defective", isDefective: true}, 1},
		{probedStorage{identity: "second"}, 1},
		{probedStorage{identity: "second"}, 0},
		{probedStorage{}, 1},
		{probedStorage{}, 1},
	} {
		*storage = test.storage
		if err := push(remote.NewClone(), mainName, index+1); (err != nil) != storage.isDefective || storage.probeCount != test.expectedCount {
			t.Errorf("push %d to %+v returned %v, expected %d probes and an error only if it is defective", index, *storage, err, test.expectedCount)
		}
	}
}
