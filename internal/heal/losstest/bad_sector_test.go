package losstest

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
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

func withBadSector(r *Remote, index int, path string, offset int64, err error) *Remote {
	return r.WithTransport(index, func(server transport.Transport) transport.Transport {
		return badSectorTransport{server, path, offset, err}
	})
}

func TestMaintenanceRestoresWhatABadSectorHeld(t *testing.T) {
	for _, extension := range []string{"data", "index"} {
		t.Run(extension, func(t *testing.T) {
			servers := startRemote(t, 2)
			servers.PushHistory("lab")
			path := getPackName(servers, extension)
			servers = withBadSector(servers, 0, path, 512, transport.ErrUnreadable)
			lab := servers.CloneFrom()
			if extension == "data" { // An index file only repeats parts of the data file.
				expectCorruptRemote(t, lab)
			}
			servers.RunMaintenanceStep()
			servers.ExpectIntact(lab)
		})
	}
}

func TestFailingScrubDoesNotPreventReplication(t *testing.T) {
	servers := startRemote(t, 2)
	servers.PushHistory("lab")
	author := servers.CloneFrom(servers.URLs[0])
	head := CommitRandomValues(t, author, "partial", 1, 10)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	path := getPackName(servers, "data")
	operator := withBadSector(servers, 0, path, 512, transport.ErrRejected).CloneLazily()
	if err := RunMaintenanceStep(t.Context(), operator); !errors.Is(err, transport.ErrRejected) {
		t.Errorf("maintenance = %v, expected the error of the read", err)
	}
	ExpectRevision(t, servers.CloneFrom(servers.URLs[1]), "main", head)
}

// getPackName returns the path, as a transport gets it, of the file with extension of the first server's first push.
func getPackName(r *Remote, extension string) string {
	first := MustReturn(commitlog.DecodeUpdate(readEntries(r, 0, "heads/main")[0].Payload)).GetLastMove()
	return filepath.ToSlash(MustReturn(filepath.Rel(r.Roots[0], getPackPath(r, 0, first.Slice, "."+extension))))
}
