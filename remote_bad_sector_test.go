package bkv

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
)

// badSectorTransport fails with err to read the byte at badOffset of the file at badPath.
type badSectorTransport struct {
	transport.Transport
	badPath   string
	badOffset int64
	err       error
}

func (b badSectorTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	data, err := b.Transport.Read(ctx, path, offset, length)
	if path == b.badPath && offset <= b.badOffset && b.badOffset < offset+int64(len(data)) {
		return data[:b.badOffset-offset], b.err
	}
	return data, err
}

func (r *testRemote) withBadSector(index int, path string, offset int64, err error) *testRemote {
	return r.withTransport(index, func(server transport.Transport) transport.Transport {
		return badSectorTransport{server, path, offset, err}
	})
}

func TestMaintenanceRestoresWhatABadSectorHeld(t *testing.T) {
	for _, extension := range []string{"data", "index"} {
		t.Run(extension, func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			servers.pushHistory("lab")
			path := fmt.Sprintf("packs/%s.%s", servers.listSlices(0)[0].Pack, extension)
			servers = servers.withBadSector(0, path, 512, transport.ErrUnreadable)
			lab := servers.cloneFrom()
			if _, err := lab.VerifyRemote(t.Context(), "", VerifyRemoteOptions{}); !errors.Is(err, ErrCorrupt) {
				t.Errorf("verify = %v, expected ErrCorrupt", err)
			}
			servers.runMaintenanceStep()
			servers.expectIntact(lab)
		})
	}
}

func TestFailingScrubDoesNotPreventReplication(t *testing.T) {
	servers := startRepairRemote(t, 2)
	servers.pushHistory("lab")
	author := servers.cloneFrom(servers.urls[0])
	head := commitRandomValues(t, author, "partial", 1, 10)
	expectPush(t, author, PushPartial, ErrPartial)
	path := fmt.Sprintf("packs/%s.data", servers.listSlices(0)[0].Pack)
	operator := servers.withBadSector(0, path, 512, transport.ErrRejected).cloneLazily()
	if err := operator.MaintainStep(t.Context(), ""); !errors.Is(err, transport.ErrRejected) {
		t.Errorf("maintenance = %v, expected the error of the read", err)
	}
	expectRevision(t, servers.cloneFrom(servers.urls[1]), "main", head)
}
