package remote

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// After a data loss, the bytes beyond the committed lengths of a pack may be saved pushes whose entries are lost. Such a
// pack gets a marker, the directory packs/ID.retained, and no rollback truncates or deletes it.

const retainedExtension = "retained"

// restoredMarker is created by the administrator who restores a backup. Its packs may be newer than its length record,
// and no other file need show that.
const restoredMarker LossMarker = PacksDirectory + "/restored"

func getRetainedMarker(pack lengthlog.ID) LossMarker {
	return LossMarker(PacksDirectory + "/" + pack.String() + "." + retainedExtension)
}

// RetainUncommittedPacks creates the marker of each pack that has uncommitted bytes, and then deletes restoredMarker.
// It must precede ClearStaleFlag, as rollbacks skip only a stale server.
func (s *Server) RetainUncommittedPacks(ctx context.Context) error {
	packInfos, _, err := s.ListPackFiles(ctx, true)
	if err != nil {
		return err
	}
	state, err := s.Resolve(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return err
	}
	packInfos = slices.DeleteFunc(packInfos, func(packInfo *PackFileInfo) bool {
		pack := state.Packs[packInfo.Pack]
		isNewerThanLoss := s.IsStale() && pack.Epoch == state.position.Epoch
		return packInfo.isRetained || pack.Covers(packInfo.Sizes) || isNewerThanLoss
	})
	err = s.useReserve(ctx, func() error {
		return ForEach(ctx, packInfos, func(ctx context.Context, packInfo *PackFileInfo) error {
			return s.CreateLossMarker(ctx, getRetainedMarker(packInfo.Pack))
		})
	})
	if err != nil {
		return err
	}
	return s.DeleteLossMarker(ctx, restoredMarker)
}

// RetainRestoredPacks calls RecordRestore and RetainUncommittedPacks if restoredMarker exists.
func (s *Server) RetainRestoredPacks(ctx context.Context) error {
	if isRestored, err := s.HasLossMarker(ctx, restoredMarker); !isRestored {
		return err
	}
	if _, err := s.RecordRestore(ctx); err != nil {
		return err
	}
	return s.RetainUncommittedPacks(ctx)
}

// cancelRetainedTruncations cancels the truncations of each pack in sealed that has the marker.
func (s *Server) cancelRetainedTruncations(ctx context.Context, sealed []*sealedPack) error {
	truncated := slices.DeleteFunc(slices.Clone(sealed), func(pack *sealedPack) bool { return !pack.needsTruncation() })
	if len(truncated) == 0 {
		return nil
	}
	if err := s.RetainRestoredPacks(ctx); err != nil {
		return err
	}
	return ForEach(ctx, truncated, func(ctx context.Context, pack *sealedPack) error {
		isRetained, err := s.HasLossMarker(ctx, getRetainedMarker(pack.ID))
		if isRetained {
			pack.truncations = nil
		}
		return err
	})
}
