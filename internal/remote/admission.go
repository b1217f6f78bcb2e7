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

// Admissions are the markers of a server's latest admission. Concurrent repairs create several.
type Admissions []epochMarker

// selectAdmissions returns the Admissions among names of the server at index.
func selectAdmissions(names []string, index int) Admissions {
	admissions := slices.DeleteFunc(parseEpochMarkers(names, index), func(m epochMarker) bool { return !m.isAdmission() })
	return selectEpoch(admissions, findLatestEpoch(admissions))
}

// ReadPeerAdmissions returns the Admissions of the other server that are recorded on this one.
func (s *Server) ReadPeerAdmissions(ctx context.Context) (Admissions, error) {
	names, err := s.listEpochMarkers(ctx)
	return selectAdmissions(names, 1-s.getKnownIndex()), err
}

// IsRetired reports whether peer, the other server, has recorded the admission of another directory than the one at this
// URL.
func (s *Server) IsRetired(ctx context.Context, peer *Server) (bool, error) {
	names, err := peer.listEpochMarkers(ctx)
	if err != nil {
		return false, fmt.Errorf("%s: %w", peer.URL, err)
	}
	index := 1 - peer.getKnownIndex()
	if peer.view.format.IsZero() && peer.State.Format.IsZero() { // as on a new disk, which may have the marker of its own admission
		index = s.getKnownIndex()
	}
	return s.isRetiredBy(ctx, selectAdmissions(names, index))
}

// isRetiredBy reports whether admissions are those of another directory. A restore can remove their marker from the
// admitted directory, so it also suffices that the URL has led there: it is that of the admission, or this clone has seen
// the marker at it.
func (s *Server) isRetiredBy(ctx context.Context, admissions Admissions) (bool, error) {
	isKnown := func(m epochMarker) bool {
		return m.urlDigest == s.getURLDigest() || slices.Contains(s.State.EpochMarkers, m.String())
	}
	if len(admissions) == 0 || slices.ContainsFunc(admissions, isKnown) {
		return false, nil
	}
	names, err := s.listEpochMarkers(ctx)
	return err == nil && !hasCommonMarker(admissions, parseEpochMarkers(names, admissions[0].index)), err
}

var errRetired = errors.New("another directory has replaced it")

// NeedsAdmissionCheck reports whether CheckAdmission has yet to pass in the loaded epoch. An earlier release may have
// started that epoch to heal a retired directory.
func (s *Server) NeedsAdmissionCheck() bool {
	epoch := s.GetSummary().Position.Epoch
	return epoch > 1 && epoch != s.State.AdmissionCheckEpoch
}

// CheckAdmission returns a *LossError if admissions, which were read from the other server after Load, retire this one.
func (s *Server) CheckAdmission(ctx context.Context, admissions Admissions) error {
	if isRetired, err := s.isRetiredBy(ctx, admissions); err != nil {
		return err
	} else if isRetired {
		return &LossError{Cause: errRetired}
	}
	s.State.AdmissionCheckEpoch = s.GetSummary().Position.Epoch
	return nil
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
	if peer != nil {
		if err := s.blockEarlierHealing(ctx); err != nil {
			return err
		}
	}
	return s.reserveEpoch(ctx, epochMarker{index: index, epoch: int32(epoch), id: s.GenerateUint64(), urlDigest: s.getURLDigest()}, peer)
}

// healingBlockPath is the cursor file that releases 0.2 and 0.3 must read before they heal the other server. They neither
// check nor copy admissions, so it is replaced by a directory on each server that has the marker of one.
const healingBlockPath = cursorsDirectory + "/reserved-epoch"

// RestoreAdmissions copies the Admissions of peer, the other server or nil, which are missing if an earlier release has
// healed this server. peer must not be retired. It also creates healingBlockPath, as BucketsDirectory may have been deleted.
func (s *Server) RestoreAdmissions(ctx context.Context, peer *Server) error {
	if summary := s.GetSummary(); max(summary.Position.Epoch, summary.Peer.Epoch) <= 1 || s.view.format.Count < 2 {
		return nil
	}
	names, err := s.listEpochMarkers(ctx)
	if err != nil {
		return err
	}
	if peer != nil {
		peerNames, err := peer.listEpochMarkers(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", peer.URL, err)
		}
		for _, marker := range selectAdmissions(peerNames, peer.getKnownIndex()) {
			if name := marker.String(); !slices.Contains(names, name) {
				if err := s.createEpochMarkers(ctx, name); err != nil {
					return err
				}
				names = append(names, name)
			}
		}
	}
	if len(selectAdmissions(names, 0))+len(selectAdmissions(names, 1)) == 0 {
		return nil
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
