package repair

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// A replacement has the identity of the server that it replaces, so a retired server that starts again looks like a
// restored backup. If maintenance healed it, some clients would save their pushes there, and not on the replacement.

// admissionName is the cursor file with the other server's latest admission.
const admissionName = "admission"

// admission says under which URL the repair command has started an epoch on a server.
type admission struct {
	Epoch     int64
	URLDigest lengthlog.ID
}

func getURLDigest(server *remote.Server) lengthlog.ID {
	return lengthlog.ComputeDigest([]byte(server.URL))
}

// recordAdmission stores on peer that the repair command has started the current epoch of server.
func recordAdmission(ctx context.Context, server, peer *remote.Server) error {
	if peer.GetFormat().IsZero() {
		return nil
	}
	return ignoreFullDisk(peer.WriteCursor(ctx, admissionName, admission{server.GetSummary().Position.Epoch, getURLDigest(server)}))
}

// excludeRetiredServers makes a server unusable for maintenance if its record is older than the latest admission, and its
// URL is another.
func (s *step) excludeRetiredServers(ctx context.Context, servers []mirror.LoadedServer) error {
	for index, loaded := range servers {
		peer := servers[len(servers)-1-index]
		if s.mode.isCommand() || !remote.IsLoss(loaded.Err) || peer.Server == loaded.Server || !s.mayUse(peer) {
			continue
		}
		var latest admission
		if _, err := peer.Server.ReadCursor(ctx, admissionName, &latest); err != nil {
			return fmt.Errorf("%s: %w", peer.Server.URL, err)
		}
		if loaded.Server.GetSummary().Position.Epoch < latest.Epoch && getURLDigest(loaded.Server) != latest.URLDigest {
			servers[index].Err = failure.Errorf(failure.ErrCorrupt, "a repair has replaced this server under another URL; "+
				"run `bkv remote set-url`, or `bkv repair` if the URL is right")
			loaded.Server.Warnf("%v", servers[index].Err)
		}
	}
	return nil
}
