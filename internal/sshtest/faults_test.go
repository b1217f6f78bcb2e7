package sshtest

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// sendThroughFault sends "request" through a proxy that applies fault, and returns both ends.
func sendThroughFault(t *testing.T, fault Fault) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	MustSucceed(t, err)
	defer listener.Close()
	endpoint := Endpoint{Address: listener.Addr().String(), KnownHostsPath: filepath.Join(t.TempDir(), "known_hosts")}
	hostKey, err := WriteKey(filepath.Join(t.TempDir(), "key"))
	MustSucceed(t, err)
	config := ProxyConfig{Faults: []Fault{fault}, FaultRate: 1, HoldDuration: 50 * time.Millisecond}
	proxy, err := (&Server{Endpoint: endpoint, HostKey: hostKey}).StartProxy(config)
	MustSucceed(t, err)
	t.Cleanup(func() { proxy.Close() })
	client, err = net.Dial("tcp", proxy.Address)
	MustSucceed(t, err)
	t.Cleanup(func() { client.Close() })
	server, err = listener.Accept()
	MustSucceed(t, err)
	t.Cleanup(func() { server.Close() })
	_, err = io.WriteString(client, "request")
	MustSucceed(t, err)
	return client, server
}

func TestResetDeliversAPrefix(t *testing.T) {
	client, server := sendThroughFault(t, FaultReset)
	received, _ := io.ReadAll(server)
	if _, err := io.ReadAll(client); !errors.Is(err, syscall.ECONNRESET) || len(received) >= len("request") {
		t.Errorf("the server received %q and the client %v; expected a prefix and a reset", received, err)
	}
}

func TestHalfCloseEndsOneDirection(t *testing.T) {
	client, server := sendThroughFault(t, FaultHalfClose)
	if received, err := io.ReadAll(server); err != nil || len(received) > 0 {
		t.Errorf("the server received %q, %v; expected the end of the stream", received, err)
	}
	expectOpenAndIdle(t, client)
}

func TestHeldDataOutlivesItsSender(t *testing.T) {
	client, server := sendThroughFault(t, FaultHold)
	client.Close()
	if received, err := io.ReadAll(server); string(received) != "request" {
		t.Errorf("the server received %q, %v; expected the request", received, err)
	}
}

func TestBlackHoleKeepsBothEndsOpen(t *testing.T) {
	client, server := sendThroughFault(t, FaultBlackHole)
	expectOpenAndIdle(t, server)
	expectOpenAndIdle(t, client)
}

func expectOpenAndIdle(t *testing.T, connection net.Conn) {
	t.Helper()
	MustSucceed(t, connection.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read returned %v, expected a timeout", err)
	}
}
