package losstest

import (
	"context"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestVerifyWritesNothingToAServerThatHasMissedASnapshot(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	servers.Servers[1].IsDown.Store(true)
	_, _ = lab.ConfigureRemote(t.Context(), "", "max-push-size", "1G") // It is partial.
	servers.Servers[1].IsDown.Store(false)
	hooked := servers.WithRequestHook(1, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if IsWrite(request) {
			t.Errorf("verify has written to %s", request.Path)
		}
		return send(request)
	})
	for _, isQuick := range []bool{true, false} {
		MustReturn(bkv.VerifyRemote(t.Context(), servers.URLs, bkv.VerifyRemoteOptions{Quick: isQuick}, hooked.Options.Remote))
	}
}
