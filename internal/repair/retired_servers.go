package repair

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// excludeRetiredServers keeps the step from healing a server that another directory has replaced, and from healing from it.
// With Options.Admits it admits that server again instead. That is also needed if it is still in service, as after an interrupted
// admission of the other directory, since every client would find it retired in the command's new epoch.
func (s *step) excludeRetiredServers(ctx context.Context, servers []mirror.LoadedServer) error {
	for index, loaded := range servers {
		peer := servers[len(servers)-1-index]
		admits := s.admits || (s.mode == Start && remote.IsEmptyDirectory(loaded.Err))
		needsCheck := remote.IsLoss(loaded.Err) || !isIntact(peer) || s.mode.isCommand()
		if admits {
			loaded.Server.PermitReadmission()
			needsCheck = !remote.IsLoss(loaded.Err)
		}
		if !needsCheck || !s.mayUse(loaded) || peer.Server == loaded.Server || !s.mayUse(peer) {
			continue
		}
		isRetired, err := loaded.Server.IsRetired(ctx, peer.Server)
		if err != nil {
			return fmt.Errorf("%s: %w", loaded.Server.URL, err)
		}
		if isRetired && admits {
			servers[index].Err = remote.NewLossError("a repair has begun to replace it by another directory")
		} else if isRetired {
			servers[index].Err = failure.Errorf(failure.ErrCorrupt, "%w", remote.ErrRetired)
			loaded.Server.Warnf("%v", servers[index].Err)
		}
	}
	return nil
}

// confirmAdmissions makes the directories that the repair command uses outrank every admission that is still in transit.
func (s *step) confirmAdmissions(ctx context.Context, servers []mirror.LoadedServer) error {
	if !s.mode.isCommand() || len(servers) < 2 || servers[0].Err != nil || servers[1].Err != nil {
		return nil
	}
	if err := ignoreFullDisk(remote.AdmitCompleteBackup(ctx, [2]*remote.Server{servers[0].Server, servers[1].Server})); err != nil {
		return fmt.Errorf("repair %w", err)
	}
	for index, loaded := range servers {
		if err := ignoreFullDisk(loaded.Server.ConfirmAdmission(ctx, servers[1-index].Server)); err != nil {
			return fmt.Errorf("repair %s: %w", loaded.Server.URL, err)
		}
	}
	return nil
}
