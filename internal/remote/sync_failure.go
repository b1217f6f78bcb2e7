package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

var errFailedSync = fmt.Errorf("an fsync of %q has failed on the server; check and remount its disk", LengthsPath)

// ErrSyncFailureRecorded means that SyncFailureMarker exists.
var ErrSyncFailureRecorded = failure.Errorf(failure.ErrCorrupt, "%w, then run `bkv repair`", errFailedSync)

// TrackSyncFailure passes the stored epoch of a failed fsync that may lack SyncFailureMarker, or 0, and the function that
// replaces it. It must precede the first request.
func (s *Server) TrackSyncFailure(epoch int64, storeEpoch func(epoch int64) error) {
	s.syncFailureEpoch.Store(epoch)
	s.storeSyncFailure = storeEpoch
}

func (s *Server) setSyncFailureEpoch(epoch int64) {
	s.syncFailureEpoch.Store(epoch)
	if s.storeSyncFailure != nil {
		if err := s.storeSyncFailure(epoch); err != nil {
			s.Warnf("cannot update this clone's record of the failed fsync: %v", err)
		}
	}
}

// recordSyncFailure calls publishSyncFailure for an entry of epoch, once in a session. If that fails or is killed, a later load of
// this clone repeats it.
func (s *Server) recordSyncFailure(ctx context.Context, epoch int64, cause error) {
	if s.hasSyncFailure.Swap(true) {
		return
	}
	s.Warnf("%v; the server stays out of service until `bkv repair`, which must follow a remount", cause)
	s.setSyncFailureEpoch(max(epoch, s.GetLatestEpoch(), 1))
	s.publishSyncFailure(ctx)
}

// resumeSyncFailure reports whether syncFailureEpoch is set, and no repair command has run since. It then calls publishSyncFailure,
// unless Load must not write.
func (s *Server) resumeSyncFailure(ctx context.Context) (isUnrepaired bool, err error) {
	epoch := s.syncFailureEpoch.Load()
	if epoch == 0 {
		return false, nil
	}
	names, err := s.listEpochMarkers(ctx)
	if err != nil {
		return false, err
	}
	markers := parseEpochMarkers(names, s.view.format.Index)
	isLater := func(m epochMarker) bool { return int64(m.epoch) > epoch }
	generation := findLatestGeneration(slices.DeleteFunc(slices.Clone(markers), isLater))
	// Healing follows no remount. It admits a server of a pair without a new generation.
	isOfRepair := func(m epochMarker) bool {
		return isLater(m) && (!m.isAdmission() || m.generation > generation || s.view.format.Count == 1)
	}
	known := parseEpochMarkers(s.State.EpochMarkers, s.view.format.Index)
	followsRestore := func(m epochMarker) bool {
		return int64(m.epoch) <= s.State.MarkerEpoch && !slices.ContainsFunc(known, m.isSameEpoch)
	}
	isRemoved := func(m epochMarker) bool { return !slices.ContainsFunc(markers, m.isSameEpoch) }
	// Overlapping repairs also create unknown markers, but only a restore removes one.
	isRestored := slices.ContainsFunc(known, isRemoved) && slices.ContainsFunc(markers, followsRestore)
	isSingleRepaired := s.view.format.Count == 1 && s.GetSummary().Position.Epoch > epoch // earlier releases create no marker
	if isSingleRepaired || slices.ContainsFunc(markers, isOfRepair) || isRestored {
		s.setSyncFailureEpoch(0)
		return false, nil
	}
	if !s.State.forbidsFences {
		s.publishSyncFailure(ctx)
	}
	return true, nil
}

// publishSyncFailure creates SyncFailureMarker and sets the stale flag. The marker is written by an append, which a local
// transport and bkv-fileserver still perform after a failed fsync, although they report an error.
func (s *Server) publishSyncFailure(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.environment.RetryTimeout)
	defer cancel()
	session := s.ForkSession(&ServerState{})
	session.hasSyncFailure.Store(true)
	session.isRepairing = true // SetStaleFlag then also replaces the flag of a repair in progress
	_, err := reliable.Run(ctx, s.Client, reliable.Request{IsWrite: true}, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, s.Client.Append(ctx, string(SyncFailureMarker), []byte("\n"))
	})
	if err != nil && !errors.Is(err, transport.ErrSyncFailed) {
		s.Warnf("cannot record the failed fsync on the server: %v", err)
	} else {
		s.setSyncFailureEpoch(0)
	}
	if err := session.Load(ctx, lengthlog.Selection{}); err == nil || IsLoss(err) {
		_ = session.SetStaleFlag(ctx) // only earlier releases need it
	}
}

// RequireNoSyncFailure returns ErrSyncFailureRecorded if SyncFailureMarker exists.
func (s *Server) RequireNoSyncFailure(ctx context.Context) error {
	if hasMarker, err := s.HasLossMarker(ctx, SyncFailureMarker); !hasMarker {
		return err
	}
	return ErrSyncFailureRecorded
}
