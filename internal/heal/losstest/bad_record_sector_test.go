package losstest

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// badBlockTransport cannot read the first 4 KiB of each file whose path contains substring, including what is appended there later.
type badBlockTransport struct {
	transport.Transport
	substring string
}

func (b badBlockTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	data, err := b.Transport.Read(ctx, path, offset, length)
	if strings.Contains(path, b.substring) && offset < 4096 && len(data) > 0 {
		return nil, transport.ErrUnreadable
	}
	return data, err
}

func TestRepairExtendsARecordThatEndsInABadSector(t *testing.T) {
	for _, substring := range []string{"/state", "/heads/"} {
		t.Run(substring[1:], func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				servers := NewLocal(t, 2)
				servers.Options.Remote.AllowPartial = false
				SaveNewCommit(t, servers.CloneFrom(), "first")
				servers = servers.WithTransport(0, func(server transport.Transport) transport.Transport { return badBlockTransport{server, substring} })
				lab := servers.CloneFrom()
				ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
				SaveNewCommit(t, lab, "second")
				servers.ExpectIntact(lab)
			})
		})
	}
}
