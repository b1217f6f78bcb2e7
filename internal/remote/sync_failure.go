package remote

import (
	"context"
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
)

var errFailedSync = fmt.Errorf("an fsync of %q has failed on the server; check and remount its disk", LengthsPath)

// ErrSyncFailureRecorded means that SyncFailureMarker exists.
var ErrSyncFailureRecorded = failure.Errorf(failure.ErrCorrupt, "%w, then run `bkv repair`", errFailedSync)

// recordSyncFailure creates SyncFailureMarker and sets the stale flag, once in a session. It opens another transport,
// because a local one refuses every write after a failed fsync. So does bkv-fileserver, until it is restarted.
func (s *Server) recordSyncFailure(ctx context.Context, cause error) {
	if s.hasSyncFailure.Swap(true) {
		return
	}
	s.Warnf("%v; then run `bkv repair`", cause)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.environment.RetryTimeout)
	defer cancel()
	session, err := NewServer(s.URL, &ServerState{}, s.environment)
	if err == nil {
		defer session.Close()
		session.hasSyncFailure.Store(true)
		session.isRepairing = true // SetStaleFlag then also replaces the flag of a repair in progress
		err = session.CreateLossMarker(ctx, SyncFailureMarker)
		if loadErr := session.Load(ctx, lengthlog.Selection{}); !IsLoss(loadErr) {
			err = errors.Join(err, loadErr)
		}
		err = errors.Join(err, session.SetStaleFlag(ctx))
	}
	if err != nil {
		s.Warnf("cannot record the failed fsync on the server: %v", err)
	}
}

// RequireNoSyncFailure returns ErrSyncFailureRecorded if SyncFailureMarker exists.
func (s *Server) RequireNoSyncFailure(ctx context.Context) error {
	if hasMarker, err := s.HasLossMarker(ctx, SyncFailureMarker); !hasMarker {
		return err
	}
	return ErrSyncFailureRecorded
}
