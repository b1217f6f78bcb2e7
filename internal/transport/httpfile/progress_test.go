//go:build linux || darwin

package httpfile

import (
	"context"
	"errors"
	"net"
	"net/url"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

func TestUnansweredReplaceReportsItsProgress(t *testing.T) {
	// The kernel accepts the connection, and the first bytes of the body.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	transporttest.MustSucceed(t, err)
	defer listener.Close()
	client, err := New(&url.URL{Scheme: "http", Host: listener.Addr().String()}, transport.Options{})
	transporttest.MustSucceed(t, err)
	defer client.Close()

	ctx, cancel := context.WithCancel(t.Context())
	err = client.Replace(transport.WithUploadObserver(ctx, cancel), "file", make([]byte, 32<<20))
	if !errors.Is(err, context.Canceled) {
		t.Errorf("Replace = %v, expected the observer to cancel it", err)
	}
}
