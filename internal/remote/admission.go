package remote

import (
	"cmp"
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
//
// The marker of an admission can arrive arbitrarily late, with any epoch. Its generation is then at most 1 above the highest
// one on the other server. The repair command adds 2, in separate requests, so no admission that began before it outranks it.

func (s *Server) getURLDigest() uint64 {
	digest := lengthlog.ComputeDigest([]byte(s.URL))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// Admissions are the markers of a server's latest admission. Concurrent repairs create several.
type Admissions []epochMarker

// selectAdmissions returns the Admissions among names of the server at index.
func selectAdmissions(names []string, index int) Admissions {
	admissions := slices.DeleteFunc(parseEpochMarkers(names, index), func(m epochMarker) bool { return !m.isAdmission() })
	generation := findLatestGeneration(admissions)
	admissions = slices.DeleteFunc(admissions, func(m epochMarker) bool { return m.generation != generation })
	return selectEpoch(admissions, findLatestEpoch(admissions))
}

func findLatestGeneration(markers []epochMarker) (generation uint64) {
	for _, marker := range markers {
		generation = max(generation, marker.generation)
	}
	return generation
}

// ReadPeerAdmissions returns the Admissions of the other server that are recorded on this one.
func (s *Server) ReadPeerAdmissions(ctx context.Context) (Admissions, error) {
	names, err := s.listEpochMarkers(ctx)
	return selectAdmissions(names, 1-s.getKnownIndex()), err
}

// IsRetired reports whether peer, the other server, has recorded the admission of another directory than the one at this
// URL.
func (s *Server) IsRetired(ctx context.Context, peer *Server) (bool, error) {
	names, err := listPeerMarkers(ctx, peer)
	if err != nil {
		return false, err
	}
	index := 1 - peer.getKnownIndex()
	if peer.view.format.IsZero() && peer.State.Format.IsZero() { // as on a new disk, which may have the marker of its own admission
		index = s.getKnownIndex()
	}
	return s.isRetiredBy(ctx, selectAdmissions(names, index))
}

// isRetiredBy reports whether admissions are those of another directory.
func (s *Server) isRetiredBy(ctx context.Context, admissions Admissions) (bool, error) {
	own, err := s.findOwnAdmission(ctx, admissions)
	return err == nil && len(admissions) > 0 && !own.isAdmission(), err
}

// findOwnAdmission returns one of admissions that has admitted this directory, or zero. A restore can remove its marker from
// the directory, so it also suffices that the URL has led there: it is that of the admission, or this clone has seen the
// marker at it.
func (s *Server) findOwnAdmission(ctx context.Context, admissions Admissions) (epochMarker, error) {
	findAmong := func(names []string) epochMarker {
		for _, m := range admissions {
			if m.urlDigest == s.getURLDigest() || slices.ContainsFunc(parseEpochMarkers(names, m.index), m.isSameEpoch) {
				return m
			}
		}
		return epochMarker{}
	}
	if own := findAmong(s.State.EpochMarkers); own.isAdmission() || len(admissions) == 0 {
		return own, nil
	}
	names, err := s.listEpochMarkers(ctx)
	return findAmong(names), err
}

// ErrRetired names no repair command, since most of its readers have only missed the change of a URL.
var ErrRetired = errors.New("a repair has replaced this directory by one at another URL; ask the remote's administrator for " +
	"the current URLs, and run `bkv remote set-url`")

// PermitReadmission lets the repair command admit this directory although it is retired.
func (s *Server) PermitReadmission() { s.permitsReadmission = true }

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
		return &LossError{Cause: ErrRetired}
	}
	s.State.AdmissionCheckEpoch = s.GetSummary().Position.Epoch
	return nil
}

// admitToEpoch admits this directory, whose Format.Index is index, and returns the epoch of the admission, which exceeds
// highestEpoch. It first copies the markers of peer, since a restore or a new disk has lost the admissions of peer. Without
// PermitReadmission, it returns a *LossError if those retire the directory.
func (s *Server) admitToEpoch(ctx context.Context, index int, highestEpoch int64, peer *Server, isCommand bool) (int64, error) {
	peerNames, err := listPeerMarkers(ctx, peer)
	if err != nil {
		return 0, err
	}
	previous := selectAdmissions(peerNames, index)
	marker := epochMarker{index: index, urlDigest: s.getURLDigest(), generation: findLatestGeneration(previous)}
	if isCommand {
		marker.generation++
	}
	if !s.permitsReadmission {
		if isRetired, err := s.isRetiredBy(ctx, previous); err != nil || isRetired {
			return 0, cmp.Or[error](err, &LossError{Cause: ErrRetired})
		}
	}
	names, err := s.listEpochMarkers(ctx)
	if err != nil {
		return 0, err
	}
	missing := slices.DeleteFunc(slices.Clone(peerNames), func(name string) bool { return slices.Contains(names, name) })
	if err := s.createEpochMarkers(ctx, missing...); err != nil {
		return 0, err
	}
	if peer != nil {
		if err := s.blockEarlierHealing(ctx); err != nil {
			return 0, err
		}
	}
	epoch := min(max(highestEpoch, findLatestEpoch(parseEpochMarkers(peerNames, index)))+1, s.GetSummary().GetEpochLimit())
	marker.epoch, marker.id = int32(epoch), s.GenerateUint64()
	marker.generation = max(marker.generation, findLatestGeneration(selectAdmissions(names, index))) // peer may have been restored
	return epoch, s.reserveEpoch(ctx, marker, peer)
}

// listPeerMarkers is listEpochMarkers on peer, which may be nil.
func listPeerMarkers(ctx context.Context, peer *Server) ([]string, error) {
	if peer == nil {
		return nil, nil
	}
	names, err := peer.listEpochMarkers(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", peer.URL, err)
	}
	return names, nil
}

// ConfirmAdmission increments the generation of the latest admission of this directory, if it has one. It returns a
// *LossError if peer, the other server, has recorded a later admission of another directory.
func (s *Server) ConfirmAdmission(ctx context.Context, peer *Server) error {
	peerNames, err := listPeerMarkers(ctx, peer)
	admissions := selectAdmissions(peerNames, s.getKnownIndex())
	if err != nil || len(admissions) == 0 {
		return err
	}
	marker, err := s.findOwnAdmission(ctx, admissions)
	if err != nil || !marker.isAdmission() {
		return cmp.Or[error](err, &LossError{Cause: ErrRetired})
	}
	marker.generation++
	return s.reserveEpoch(ctx, marker, peer)
}

// repairedRestoreName is the cursor file with the time of the last restore that AdmitCompleteBackup has dealt with.
const repairedRestoreName = "repaired-restore"

// AdmitCompleteBackup admits the server of pair that alone has been restored since the last call, if both are in service. No loss
// has admitted such a backup, which may have another URL than its original. The restore of both can be a rehearsal, whose
// admissions would retire a real server if they reached it in a copy.
func AdmitCompleteBackup(ctx context.Context, pair [2]*Server) error {
	var restoreTimes [2]int64
	var isRestored [2]bool
	for index, s := range pair {
		var err error
		if restoreTimes[index], isRestored[index], err = s.findUnrepairedRestore(ctx); err != nil {
			return fmt.Errorf("%s: %w", s.URL, err)
		}
	}
	for index, s := range pair {
		if !isRestored[index] {
			continue
		}
		var err error
		if peer := pair[1-index]; !isRestored[1-index] && !s.IsStale() && !peer.IsStale() {
			_, err = s.admitToEpoch(ctx, s.getKnownIndex(), s.GetSummary().Position.Epoch, peer, true)
		}
		if err == nil {
			err = s.WriteCursor(ctx, repairedRestoreName, restoreTimes[index])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", s.URL, err)
		}
	}
	return nil
}

// findUnrepairedRestore returns the time of the last restore, unless repairedRestoreName has it. A rollback may already have
// deleted restoredMarker.
func (s *Server) findUnrepairedRestore(ctx context.Context) (restoreTime int64, found bool, err error) {
	if restoreTime, found, err = s.FindUnrecordedRestore(ctx); err == nil && !found {
		found, err = s.ReadCursor(ctx, recordedRestoreName, &restoreTime)
	}
	if !found {
		return 0, false, err
	}
	var repairedTime int64
	isValid, err := s.ReadCursor(ctx, repairedRestoreName, &repairedTime)
	return restoreTime, !isValid || repairedTime != restoreTime, err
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
		peerNames, err := listPeerMarkers(ctx, peer)
		if err != nil {
			return err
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
