package fileserver

import (
	"net/url"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpfile"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

func TestIdleConnectionsMakeRoomForWaitingClients(t *testing.T) {
	server, err := Start(Config{Root: t.TempDir(), MaxConnectionCount: 4})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	location, _ := url.Parse(server.URL)
	var group errgroup.Group
	for range 40 {
		client, err := httpfile.New(location, transport.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close() // each client keeps its connection until the test ends
		group.Go(func() error {
			for {
				if _, err := client.Stat(t.Context(), "."); !tcp.IsReset(err) {
					return err
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}
