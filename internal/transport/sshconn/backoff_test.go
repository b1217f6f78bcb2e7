package sshconn

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestRejectedLoginIsNotRepeatedUntilTheKeyChanges(t *testing.T) {
	f := newFixture(t)
	proxy, err := f.StartProxy(sshtest.ProxyConfig{})
	MustSucceed(t, err)
	defer proxy.Close()
	_, f.target.Port, _ = net.SplitHostPort(proxy.Address)
	_, keyPath := mustGenerateKey(t)
	f.writeFile("id_ed25519", f.readFile(keyPath))
	options := transport.Options{KnownHostsPath: f.KnownHostsPath}
	for range 3 {
		ExpectError(t, f.connectTo(f.target, options), transport.ErrRejected, "authorized_keys")
	}
	if count := proxy.GetConnectionCount(); count != 1 {
		t.Errorf("the server received %d connections, expected 1", count)
	}
	f.writeFile("id_ed25519", f.readFile(f.KeyPath))
	MustSucceed(t, f.connectTo(f.target, options))
}

func TestLoginDelayGrowsUntilASuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backoff loginBackoff
		attempt := login{address: "first"}
		for range 2 {
			for _, seconds := range []time.Duration{10, 30, 90, 270, 810, 900, 900} {
				backoff.recordResult(attempt, transport.ErrRejected)
				time.Sleep(seconds*time.Second*3/4 - 1)
				ExpectError(t, backoff.checkLogin(attempt), transport.ErrRejected)
				MustSucceed(t, backoff.checkLogin(login{address: "second"}))
				time.Sleep(seconds*time.Second/2 + 1)
				MustSucceed(t, backoff.checkLogin(attempt))
				backoff.recordResult(attempt, io.EOF)
			}
			backoff.recordResult(attempt, nil)
		}
	})
}

func TestBlockedAddressIsNamedAndCountsAsNoResponse(t *testing.T) {
	f := newFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	MustSucceed(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = io.WriteString(connection, "Not allowed at this time\r\n") // as OpenSSH 9.8 does
			connection.Close()
		}
	}()
	_, f.target.Port, _ = net.SplitHostPort(listener.Addr().String())
	err = dialTarget(t.Context(), f.target, f.GetOptions(), func(signal transport.Signal) {
		if signal > transport.SignalConnected && signal != transport.SignalUnacknowledged {
			t.Errorf("onSignal received %d, which counts as a response", signal)
		}
	})
	ExpectError(t, err, nil, "PerSourcePenalties", "MaxStartups")
}
