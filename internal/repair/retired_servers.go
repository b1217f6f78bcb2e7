package repair

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// excludeRetiredServers makes a server that has lost data unusable for maintenance if another directory has replaced it.
// The repair command admits it again instead. That is also needed if it is still in service, as after an interrupted
// admission of the other directory, since every client would find it retired in the command's new epoch.
func (s *step) excludeRetiredServers(ctx context.Context, servers []mirror.LoadedServer) error {
	for index, loaded := range servers {
		peer := servers[len(servers)-1-index]
		if remote.IsLoss(loaded.Err) == s.mode.isCommand() || !s.mayUse(loaded) || peer.Server == loaded.Server || !s.mayUse(peer) {
			continue
		}
		isRetired, err := loaded.Server.IsRetired(ctx, peer.Server)
		if err != nil {
			return fmt.Errorf("%s: %w", loaded.Server.URL, err)
		}
		if isRetired && s.mode.isCommand() {
			servers[index].Err = remote.NewLossError("a repair has begun to replace it by another directory")
		} else if isRetired {
			servers[index].Err = failure.Errorf(failure.ErrCorrupt, "a repair has replaced this server under another URL; "+
				"run `bkv remote set-url`, or `bkv repair` if the URL is right")
			loaded.Server.Warnf("%v", servers[index].Err)
		}
	}
	return nil
}
