package remote

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// An epoch that follows a loss admits one directory as its server, and retires every other one with that Format. If
// maintenance healed a retired directory, some clients would save their pushes there, and not on its replacement.

func (s *Server) getURLDigest() uint64 {
	digest := lengthlog.ComputeDigest([]byte(s.URL))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// readAdmissions returns the markers with which the other server's latest admission is recorded on this server. Concurrent
// repairs create several.
func (s *Server) readAdmissions(ctx context.Context) ([]epochMarker, error) {
	names, err := s.listEpochMarkers(ctx)
	admissions := slices.DeleteFunc(parseEpochMarkers(names, 1-s.getKnownIndex()), func(m epochMarker) bool { return !m.isAdmission() })
	return selectEpoch(admissions, findLatestEpoch(admissions)), err
}

// IsRetired reports whether peer, the other server, has recorded the admission of another directory than the one at this
// URL. A restore can remove that marker from the admitted directory, so it also suffices that the URL has led there: it
// is that of the admission, or this clone has seen the marker at it.
func (s *Server) IsRetired(ctx context.Context, peer *Server) (bool, error) {
	admissions, err := peer.readAdmissions(ctx)
	if err != nil {
		return false, fmt.Errorf("%s: %w", peer.URL, err)
	}
	if len(admissions) == 0 || slices.ContainsFunc(admissions, func(m epochMarker) bool { return m.urlDigest == s.getURLDigest() }) {
		return false, nil
	}
	names, err := s.listEpochMarkers(ctx)
	seen := parseEpochMarkers(slices.Concat(names, s.State.EpochMarkers), admissions[0].index)
	return err == nil && !hasCommonMarker(admissions, seen), err
}

// admitToEpoch creates the marker that admits this directory, whose Format.Index is index, with epoch. It first copies
// peerNames, the markers of peer, since a restore or a new disk has lost the admissions of peer.
func (s *Server) admitToEpoch(ctx context.Context, index int, epoch int64, peer *Server, peerNames []string) error {
	names, err := s.listEpochMarkers(ctx)
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc(slices.Clone(peerNames), func(name string) bool { return slices.Contains(names, name) })
	if err := s.createEpochMarkers(ctx, missing...); err != nil {
		return err
	}
	return s.reserveEpoch(ctx, epochMarker{index: index, epoch: int32(epoch), id: s.GenerateUint64(), urlDigest: s.getURLDigest()}, peer)
}

// healingBlockPath is the cursor file that releases 0.2 and 0.3 must read before they heal the other server. They know no
// admissions, so it is replaced by a directory.
const healingBlockPath = cursorsDirectory + "/reserved-epoch"

// RestoreHealingBlock creates healingBlockPath if the other server has been admitted. BucketsDirectory may have been
// deleted, or this disk replaced.
func (s *Server) RestoreHealingBlock(ctx context.Context) error {
	if s.GetSummary().Peer.Epoch <= 1 {
		return nil
	}
	if admissions, err := s.readAdmissions(ctx); err != nil || len(admissions) == 0 {
		return err
	}
	return s.blockEarlierHealing(ctx)
}

func (s *Server) blockEarlierHealing(ctx context.Context) error {
	info, err := s.Client.Stat(ctx, healingBlockPath)
	if err == nil && !info.IsDir {
		err = s.Client.Delete(ctx, healingBlockPath)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := IgnoreAbsence(err); err != nil {
		return err
	}
	return s.useReserve(ctx, func() error {
		for _, path := range []string{BucketsDirectory, cursorsDirectory, healingBlockPath} {
			if err := s.makeDirectory(ctx, path); err != nil {
				return err
			}
		}
		return nil
	})
}
