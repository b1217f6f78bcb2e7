package remote

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// maxSealCount bounds one seal entry.
	maxSealCount     = 256
	maxParallelCount = 16
)

// abandonedPack is a pack with an unfinished push, or with bytes beyond its committed lengths.
type abandonedPack struct {
	id        lengthlog.ID
	lockNames []string
}

// sealedPack is an abandoned pack whose seal is durable, so that its committed lengths are final.
type sealedPack struct {
	abandonedPack
	final lengthlog.Lengths
	// truncations are the files with uncommitted bytes, each with its final length.
	truncations []fileRange
}

func (p *sealedPack) needsTruncation() bool { return len(p.truncations) > 0 }

func forEach[T any](ctx context.Context, items []T, process func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCount)
	for _, item := range items {
		group.Go(func() error { return process(ctx, item) })
	}
	return group.Wait()
}

// rollBack seals packs, truncates them to their final committed lengths (I2), and deletes their locks.
func (s *Server) rollBack(ctx context.Context, packs []abandonedPack) error {
	for batch := range slices.Chunk(packs, maxSealCount) {
		sealed, err := s.sealPacks(ctx, batch)
		if err != nil {
			return err
		}
		if err := forEach(ctx, sealed, s.planTruncations); err != nil {
			return err
		}
		if err := s.cancelUnconfirmedTruncations(ctx, sealed); err != nil {
			return err
		}
		if slices.ContainsFunc(sealed, (*sealedPack).needsTruncation) {
			isConfirmed, err := s.confirmSeals(ctx)
			if err != nil {
				return err
			}
			if !isConfirmed {
				// These packs keep their locks, so a later writer tries again.
				sealed = slices.DeleteFunc(sealed, (*sealedPack).needsTruncation)
			}
		}
		if err := forEach(ctx, sealed, s.truncatePack); err != nil {
			return err
		}
	}
	return nil
}

// sealPacks appends a seal for those of packs that have none, and returns the durably sealed ones.
func (s *Server) sealPacks(ctx context.Context, packs []abandonedPack) (sealed []*sealedPack, err error) {
	var selection lengthlog.Selection
	for _, pack := range packs {
		selection.Packs = append(selection.Packs, pack.id)
	}
	s.deleteOwnPacks(selection.Packs...)
	state, err := s.resolve(ctx, selection, true)
	if err != nil {
		return nil, err
	}
	isSealed := func(id lengthlog.ID) bool {
		return state.Packs[id].IsSealed(s.view.getDurableSummary().Position)
	}
	if unsealed := slices.DeleteFunc(slices.Clone(selection.Packs), isSealed); len(unsealed) > 0 {
		if err := s.appendSeal(ctx, unsealed, lengthlog.Position{}); err != nil {
			return nil, err
		}
		if state, err = s.resolve(ctx, selection, true); err != nil {
			return nil, err
		}
	}
	for _, pack := range packs {
		if isSealed(pack.id) { // otherwise a new epoch has voided the seal, and the next writer tries again
			sealed = append(sealed, &sealedPack{abandonedPack: pack, final: state.Packs[pack.id].Lengths})
		}
	}
	return sealed, nil
}

// appendSeal appends a seal entry, also on a full disk. peer is a durable position of the other server, or zero.
func (s *Server) appendSeal(ctx context.Context, packs []lengthlog.ID, peer lengthlog.Position) error {
	return s.useReserve(ctx, func() error {
		_, err := s.appendEntry(ctx, s.newEntry(lengthlog.Entry{Kind: lengthlog.KindSeal, Packs: packs, Peer: peer}))
		return err
	})
}

// planTruncations sets pack.truncations. It returns a *LossError if a rollback copy exceeds the final lengths.
func (s *Server) planTruncations(ctx context.Context, pack *sealedPack) error {
	epoch := s.view.getDurableSummary().Position.Epoch
	for _, name := range pack.lockNames {
		_, stored, _ := parseLockName(name, s.view.format.Server)
		if stored.epoch == epoch && !pack.final.Covers(stored.Lengths) {
			return newLossError("%q commits %d bytes of %s, and the rollback copy in %s says at least %d",
				lengthsPath, pack.final.Data, getDataPath(pack.id), getLockPath(name), stored.Data)
		}
	}
	files := []fileRange{
		{path: getDataPath(pack.id), length: pack.final.Data},
		{path: getIndexPath(pack.id), length: pack.final.Index},
	}
	for _, file := range files {
		info, err := s.Client.Stat(ctx, file.path)
		if err == nil && (file.length == 0 || info.Size > file.length) {
			pack.truncations = append(pack.truncations, file)
		}
		if err := ignoreAbsence(err); err != nil {
			return err
		}
	}
	return nil
}

// confirmSeals reports whether the packs that are sealed in the durable prefix may be truncated.
//
// A truncate may land after a restore has removed its seal. So the seal's position is first noted on
// the other server, and the seal is then read again: any later restore contradicts that note (I9).
// While the other server cannot take the note, the bytes stay, unless this server needs their space.
func (s *Server) confirmSeals(ctx context.Context) (bool, error) {
	position := s.view.getDurableSummary().Position
	if s.view.format.Count > 1 {
		isNoted := s.NoteOnPeer != nil && s.NoteOnPeer(ctx, position) == nil
		if !isNoted && !s.isDiskFull.Load() {
			return false, context.Cause(ctx)
		}
	}
	// Refresh fails if the record has lost position, unless a repair has since started another epoch.
	if err := s.Refresh(ctx); err != nil {
		return false, err
	}
	return s.GetSummary().Position.Epoch == position.Epoch, nil
}

// NotePeerPosition appends an entry that quotes position, a durable position of the other server, whose
// format is peerFormat. It reads the server's state into a view of its own, so it is safe for concurrent use.
func (s *Server) NotePeerPosition(ctx context.Context, peerFormat Format, position lengthlog.Position) error {
	session := s.forkSession(&Memory{Format: NewFormat(peerFormat.Repository, 1-peerFormat.Index, peerFormat.Count)})
	if err := session.Load(ctx, lengthlog.Selection{}); err != nil {
		return err
	}
	if err := session.appendSeal(ctx, nil, position); err != nil {
		return err
	}
	if session.GetSummary().Peer.Compare(position) < 0 {
		return errors.New("a new epoch has voided the entry")
	}
	return nil
}

// truncatePack removes the uncommitted bytes of pack, and then its locks.
func (s *Server) truncatePack(ctx context.Context, pack *sealedPack) error {
	for _, file := range pack.truncations {
		var err error
		if file.length == 0 {
			err = s.Client.Delete(ctx, file.path)
		} else {
			err = s.Client.Truncate(ctx, file.path, file.length)
		}
		if err := ignoreAbsence(err); err != nil {
			return err
		}
	}
	return forEach(ctx, pack.lockNames, s.deleteLock)
}

// useReserve runs write, and again after deleting the reserve file if the disk is full.
func (s *Server) useReserve(ctx context.Context, write func() error) error {
	if err := write(); !errors.Is(err, transport.ErrNoSpace) {
		return err
	}
	s.isDiskFull.Store(true)
	if err := s.Client.Delete(ctx, reservePath); err != nil {
		return err
	}
	return write()
}
