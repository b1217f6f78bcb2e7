package httpfile

import (
	"context"
	"crypto/x509"
	"io"
	"log"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpwire"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func mustOpen(t *testing.T, location string, options transport.Options) *Transport {
	t.Helper()
	parsed, err := url.Parse(location)
	MustSucceed(t, err)
	client, err := New(parsed, options)
	MustSucceed(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func mustServe(t *testing.T, handler http.HandlerFunc) (*Transport, *httptest.Server) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return mustOpen(t, server.URL, transport.Options{}), server
}

func mustStartTLSServer(t *testing.T) *httptest.Server {
	handler, err := fileserver.NewHandler(fileserver.Config{Root: t.TempDir()})
	MustSucceed(t, err)
	server := httptest.NewUnstartedServer(handler)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func TestTLSConformance(t *testing.T) {
	RunSuite(t, func(t *testing.T, onReceive func(int)) transport.Transport {
		server := mustStartTLSServer(t)
		client := mustOpen(t, server.URL+"/remote", transport.Options{OnReceive: onReceive})
		client.pool.tlsConfig.RootCAs = x509.NewCertPool()
		client.pool.tlsConfig.RootCAs.AddCert(server.Certificate())
		return client
	})
}

func TestTLSFailuresAreRejections(t *testing.T) {
	tlsServer := mustStartTLSServer(t)
	_, plainServer := mustServe(t, http.NotFound)
	for location, expectedText := range map[string]string{
		tlsServer.URL: "SSL_CERT_FILE",
		"http://" + tlsServer.Listener.Addr().String():    "scheme",
		"https://" + plainServer.Listener.Addr().String(): "does not use TLS",
	} {
		_, err := mustOpen(t, location, transport.Options{}).Stat(t.Context(), ".")
		ExpectError(t, err, transport.ErrRejected, expectedText)
	}
}

func TestRequestOnReusedConnectionIsNotRepeated(t *testing.T) {
	var requestCount atomic.Int64
	client, _ := mustServe(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1)%2 == 0 {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set(httpwire.ProtocolHeader, httpwire.ProtocolVersion)
	})
	MustSucceed(t, client.Mkdir(t.Context(), "a"))
	_, err := client.Read(t.Context(), "a", 0, 1)
	ExpectError(t, err, nil)
	MustSucceed(t, client.Mkdir(t.Context(), "a"))
	ExpectError(t, client.Append(t.Context(), "a", nil), nil)
	if requestCount.Load() != 4 {
		t.Errorf("the server received %d requests, expected 4", requestCount.Load())
	}
}

func TestConnectionClosedWhileIdleIsDetected(t *testing.T) {
	client, server := mustServe(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(httpwire.ProtocolHeader, httpwire.ProtocolVersion)
	})
	MustSucceed(t, client.Mkdir(t.Context(), "a"))
	idle := client.pool.idle[0]
	idle.idleSince = idle.idleSince.Add(-2 * livenessCheckAge)
	if !idle.isUsable() {
		t.Fatal("an open connection is considered unusable")
	}
	server.CloseClientConnections()
	// The liveness check has a short deadline, so it can miss the close on a loaded machine.
	for attemptCount := 0; idle.isUsable(); attemptCount++ {
		if attemptCount == 10_000 {
			t.Fatal("a closed connection is considered usable")
		}
	}
}

func TestOtherWebServersAreNotTrusted(t *testing.T) {
	for status, class := range map[int]error{200: transport.ErrRejected, 302: transport.ErrRejected, 404: transport.ErrRejected, 429: nil, 503: nil} {
		client, _ := mustServe(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) })
		ExpectError(t, client.Append(t.Context(), "file", []byte("x")), class)
	}
}

func TestContentLengthIsNotTrusted(t *testing.T) {
	client, _ := mustServe(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(httpwire.ProtocolHeader, httpwire.ProtocolVersion)
		writer.Header().Set("Content-Length", "1000000000000000")
		_, _ = io.WriteString(writer, "abc")
	})
	_, err := client.Read(t.Context(), "file", 0, 10)
	ExpectError(t, err, transport.ErrRejected, "Content-Length")
	data, err := client.Read(t.Context(), "file", 0, math.MaxInt64)
	if ExpectError(t, err, nil); string(data) != "abc" {
		t.Errorf("Read = %q, expected the prefix that arrived", data)
	}
}

func TestCancellationInterruptsBlockedUpload(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	client, _ := mustServe(t, func(http.ResponseWriter, *http.Request) {
		cancel()
		<-t.Context().Done()
	})
	ExpectError(t, client.Append(ctx, "file", make([]byte, 32<<20)), context.Canceled)
}

func TestBodyLimitOfReverseProxyIsNamed(t *testing.T) {
	client, _ := mustServe(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
	})
	ExpectError(t, client.Append(t.Context(), "file", []byte("x")), transport.ErrRejected, "client_max_body_size 0")
}
