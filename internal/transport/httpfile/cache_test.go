package httpfile

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpwire"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestCachedConnectionsAreReusedUntilOneStalls(t *testing.T) {
	const connectionCount = 4
	var (
		cache         Cache
		firstRequests sync.WaitGroup
		oldAddresses  sync.Map
	)
	defer cache.Close()
	firstRequests.Add(connectionCount)
	_, server := mustServe(t, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set(httpwire.ProtocolHeader, httpwire.ProtocolVersion)
		_, isOld := oldAddresses.Load(request.RemoteAddr)
		switch path := request.URL.Path; {
		case path == "/first":
			oldAddresses.Store(request.RemoteAddr, true)
			firstRequests.Done()
			firstRequests.Wait()
		case path == "/stall":
			<-request.Context().Done()
		case isOld != (path == "/old"):
			t.Errorf("the request for %s used a cached connection: %t", path, isOld)
		}
	})
	openClient := func() *Transport {
		client := mustOpen(t, server.URL, transport.Options{})
		client.SetCache(&cache)
		return client
	}

	client := openClient()
	var requests sync.WaitGroup
	for range connectionCount {
		requests.Go(func() {
			if err := client.Mkdir(t.Context(), "first"); err != nil {
				t.Error(err)
			}
		})
	}
	requests.Wait()
	client.Close()

	client = openClient()
	MustSucceed(t, client.Mkdir(t.Context(), "old"))
	client.Close()

	client = openClient()
	ctx, cancel := context.WithTimeout(t.Context(), 5*trialDuration)
	defer cancel()
	ExpectError(t, client.Mkdir(ctx, "stall"), context.DeadlineExceeded)
	MustSucceed(t, client.Mkdir(t.Context(), "new"))
	client.Close()
	if count := len(cache.connections[server.URL]); count != 1 {
		t.Errorf("the cache has %d connections, expected only the new one", count)
	}
}

func TestCachedConnectionEndsWithItsAddressOrItsMaximumAge(t *testing.T) {
	var cache Cache
	defer cache.Close()
	clientAddresses := make(chan string, 1)
	_, server := mustServe(t, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set(httpwire.ProtocolHeader, httpwire.ProtocolVersion)
		clientAddresses <- request.RemoteAddr
	})
	movedServer := httptest.NewUnstartedServer(nil)
	defer movedServer.Close()
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skipf("127.0.0.2 is no address of this machine: %v", err)
	}
	MustSucceed(t, movedServer.Listener.Close())
	movedServer.Listener, movedServer.Config.Handler = listener, server.Config.Handler
	movedServer.Start()
	// sendRequest returns the client's end of the connection that a new transport uses, if the URL resolves to target.
	sendRequest := func(target *httptest.Server) string {
		client := mustOpen(t, server.URL, transport.Options{})
		defer client.Close()
		client.SetCache(&cache)
		client.pool.address = target.Listener.Addr().String()
		MustSucceed(t, client.Mkdir(t.Context(), "directory"))
		return <-clientAddresses
	}

	first := sendRequest(server)
	if sendRequest(server) != first {
		t.Error("the cached connection was not reused")
	}
	moved := sendRequest(movedServer)
	if moved == first {
		t.Error("the connection to the earlier address was reused")
	}
	cache.connections[server.URL][0].openTime = time.Now().Add(-maxConnectionAge - time.Second)
	if sendRequest(movedServer) == moved {
		t.Error("a connection was reused after maxConnectionAge")
	}
}
