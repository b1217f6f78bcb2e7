package lazy_test

import (
	"errors"
	"maps"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/protocol"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/transport/transporttest"
	"github.com/cuvela/bkv/internal/vfs"
)

type closeObserver struct {
	transport.Transport
	onClose func()
}

func (c closeObserver) Close() error {
	c.onClose()
	return c.Transport.Close()
}

func TestChangeOfURLsClosesTheDownloadSessions(t *testing.T) {
	fileSystem := vfs.NewMemory()
	transporttest.MustSucceed(t, store.Init(fileSystem, "/store"))
	localStore, err := store.Open(fileSystem, "/store")
	transporttest.MustSucceed(t, err)
	defer localStore.Close()

	var urls []string
	isOpen := map[string]bool{}
	environment := backend.Environment{Dial: func(url string, _ func(int)) (transport.Transport, error) {
		isOpen[url] = true
		return closeObserver{local.NewUnsynced(url, transport.Options{}), func() { delete(isOpen, url) }}, nil
	}}
	objects := lazy.NewStore(localStore, lazy.Config{
		IsLazy:      func() bool { return true },
		ListRemotes: func() ([]lazy.Remote, error) { return []lazy.Remote{{Name: "origin", URLs: urls}}, nil },
		OpenSession: func(string) (backend.Session, error) {
			return protocol.Open(backend.Config{URLs: urls, Environment: environment})
		},
	})
	for range 5 {
		urls = []string{t.TempDir()}
		transporttest.MustSucceed(t, bkv.InitRemote(t.Context(), urls, bkv.RemoteOptions{}))
		if _, _, err := objects.Read(t.Context(), object.Hash{1}); !errors.Is(err, object.ErrMissing) {
			t.Fatalf("Read from an empty remote = %v, expected %v", err, object.ErrMissing)
		}
		if !maps.Equal(isOpen, map[string]bool{urls[0]: true}) {
			t.Fatalf("the open transports are %v, expected only that of %s", isOpen, urls[0])
		}
	}
	if err := objects.Disconnect(); err != nil || len(isOpen) > 0 {
		t.Errorf("Disconnect = %v, and left %v open", err, isOpen)
	}
}
