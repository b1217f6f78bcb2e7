package remote

import (
	"context"
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

var errFailedSync = fmt.Errorf("an fsync of %q has failed on the server; check and remount its disk", LengthsPath)

// ErrSyncFailureRecorded means that SyncFailureMarker exists.
var ErrSyncFailureRecorded = failure.Errorf(failure.ErrCorrupt, "%w, then run `bkv repair`", errFailedSync)

// recordSyncFailure creates SyncFailureMarker and sets the stale flag, once in a session. The marker is written by an
// append, which a local transport and bkv-fileserver still perform after a failed fsync, although they report an error.
func (s *Server) recordSyncFailure(ctx context.Context, cause error) {
	if s.hasSyncFailure.Swap(true) {
		return
	}
	s.Warnf("%v; the server stays out of service until `bkv repair`, which must follow a remount", cause)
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
