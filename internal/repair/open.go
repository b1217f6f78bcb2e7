package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

var errNoIntactPeer = errors.New("a server of a pair is restored only from the other")

// openReplicas reads the servers and sets s.replicas. It first starts an epoch on each server that has
// lost data, if the step may repair it.
func (s *step) openReplicas(ctx context.Context) error {
	selection := lengthlog.Selection{AllRefs: true, AllPacks: true}
	servers, err := s.session.LoadServers(ctx, selection)
	if err != nil {
		return err
	}
	if err := s.checkSyncFailures(ctx, servers); err != nil {
		return err
	}
	for index, loaded := range servers {
		if loaded.Err == nil {
			servers[index].Err = s.checkState(ctx, loaded.Server, selection)
			if err := servers[index].Err; err != nil && !remote.IsLoss(err) {
				return fmt.Errorf("%s: %w", loaded.Server.URL, err)
			}
		}
	}
	if err := s.excludeRetiredServers(ctx, servers); err != nil {
		return err
	}
	if err := s.checkSources(ctx, servers); err != nil {
		return err
	}
	for index, loaded := range servers {
		if remote.IsLoss(loaded.Err) && s.mayRestore(servers, loaded) {
			if err := s.startEpoch(ctx, loaded, servers[len(servers)-1-index].Server); err != nil {
				return fmt.Errorf("repair %s: %w", loaded.Server.URL, err)
			}
			return loaded.Err // the step restarts, and compares the servers again
		}
	}

	if err := s.confirmAdmissions(ctx, servers); err != nil {
		return err
	}

	s.local = s.session.Local
	s.local.Reader = fetch.NewQuietDownloader(s.session, checkedCache{s.local.Store})
	if s.mode == Full {
		s.deltaChecker = fetch.NewDeltaChecker(s.session, s.local.Store)
		s.deltaChecker.OnLostBase = s.baselessTargets.addTarget
	}
	s.servers, s.replicas = servers, nil
	for _, loaded := range servers {
		if loaded.Err != nil || (loaded.Server.IsStale() && !s.mayRestore(servers, loaded)) {
			continue
		}
		if err := s.addReplica(ctx, loaded.Server); err != nil {
			return fmt.Errorf("%s: %w", loaded.Server.URL, err)
		}
	}
	if len(s.replicas) == 2 {
		s.replicas[0].peer, s.replicas[1].peer = s.replicas[1], s.replicas[0]
	}
	// The closure check must give the same result in every clone. A lost tree node can hide objects whose loss nobody has listed.
	s.metadata, s.acceptedLosses = newMetadataReader(filteredReader{s.local.Store, s.local.Graph.GetLosses().IsLost}, s.replicas), nil
	// Set the peer stale flag on the intact server. A push that reached only the lost disk can then no longer end as
	// saved, so the intact server's heads, read after this entry, include every saved head.
	for _, r := range s.replicas {
		if r.server.IsStale() && r.peer != nil && r.peer.summary.PeerStaleEpoch < r.summary.Position.Epoch-1 {
			if err := r.reportEpochToPeer(ctx); err != nil {
				return err
			}
		}
	}
	if len(s.replicas) == 2 && !s.replicas[0].wasStale {
		for _, r := range s.replicas {
			if err := r.confirmCompleteBackup(ctx); err != nil {
				return fmt.Errorf("repair %s: %w", r.server.URL, err)
			}
		}
	}
	return s.recordRestoresOfStaleServers(ctx)
}

// recordRestoresOfStaleServers records the time of each restore if no server is intact. The stale flag does not show that time,
// since any number of pushes can have come in between.
func (s *step) recordRestoresOfStaleServers(ctx context.Context) error {
	for _, r := range s.replicas {
		if !r.wasStale || r.hasIntactPeer() {
			continue
		}
		hasAppended, err := r.server.AppendRestoreMarkers(ctx)
		if err == nil && hasAppended {
			err = r.updateTables(ctx)
		}
		if err != nil {
			return fmt.Errorf("repair %s: %w", r.server.URL, err)
		}
	}
	return nil
}

// checkSyncFailures fails if one of servers has remote.SyncFailureMarker. The repair command requires a remounted disk,
// so its first attempt instead deletes the marker, and sets the error of that server to a loss.
func (s *step) checkSyncFailures(ctx context.Context, servers []mirror.LoadedServer) error {
	deletesMarker := s.mode.isCommand() && !s.hasCheckedSyncFailures
	s.hasCheckedSyncFailures = true
	for index, loaded := range servers {
		if loaded.Err != nil && !remote.IsLoss(loaded.Err) {
			continue
		}
		err := loaded.Server.RequireNoSyncFailure(ctx)
		if errors.Is(err, remote.ErrSyncFailureRecorded) {
			// The client that created the marker may have been killed before it set the stale flag.
			if flagErr := loaded.Server.SetStaleFlag(ctx); flagErr != nil {
				err = errors.Join(err, flagErr)
			} else if deletesMarker {
				servers[index].Err = cmp.Or[error](loaded.Err, remote.NewLossError("an fsync of %q has failed", remote.LengthsPath))
				err = loaded.Server.DeleteLossMarker(ctx, remote.SyncFailureMarker)
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", loaded.Server.URL, err)
		}
	}
	return nil
}

// checkState returns a *remote.LossError for the losses that a successful Load of server has not shown.
func (s *step) checkState(ctx context.Context, server *remote.Server, selection lengthlog.Selection) error {
	// If a checkpoint bucket is unusable, this replays the record before the checkpoint, which may be corrupt.
	if _, err := server.Resolve(ctx, selection); err != nil {
		return err
	}
	// For maintenance, the sweep of abandoned pushes checks the sizes.
	if !s.mode.isCommand() || server.IsStale() {
		return nil
	}
	return server.CheckPackSizes(ctx)
}

func (s *step) addReplica(ctx context.Context, server *remote.Server) error {
	r, err := s.openReplica(ctx, server)
	if err != nil {
		return err
	}
	r.report.IsInService = !server.IsStale()
	if r.report.IsInService {
		s.replicas = append(s.replicas, r)
		return nil
	}
	r.report.Loss = cmp.Or(r.report.Loss, "its repair had not finished")
	s.hasNewEpoch[server.URL] = true
	s.replicas = slices.Insert(s.replicas, 0, r)
	return nil
}

func isIntact(loaded mirror.LoadedServer) bool { return loaded.Err == nil && !loaded.Server.IsStale() }

// mayUse reports whether the step can work with loaded, if necessary after starting an epoch. An empty
// directory may be an unmounted volume, so only the repair command fills it.
func (s *step) mayUse(loaded mirror.LoadedServer) bool {
	return loaded.Err == nil || (remote.IsLoss(loaded.Err) && (s.mode.isCommand() || !remote.IsEmptyDirectory(loaded.Err)))
}

// mayRestore reports whether the step may repair lost, one of servers. In a pair that needs the other server, which
// shows what is missing. For a single server only the clones know that, so only the repair command restores it.
func (s *step) mayRestore(servers []mirror.LoadedServer, lost mirror.LoadedServer) bool {
	if len(servers) == 1 {
		return s.mode.isCommand() && getKnownFormat(lost.Server).Count != 2
	}
	return s.mayUse(servers[0]) && s.mayUse(servers[1])
}

// checkSources fails if a server needs a repair for which the other server is unavailable.
func (s *step) checkSources(ctx context.Context, servers []mirror.LoadedServer) error {
	hasIntactServer := slices.ContainsFunc(servers, isIntact)
	if hasIntactServer {
		s.hadIntactServer = true
		return nil
	}
	var causes []error
	for _, loaded := range servers {
		causes = append(causes, loaded.Err)
	}
	cause := cmp.Or(errors.Join(causes...), errors.New("its repair has not finished"))
	switch {
	case s.hadIntactServer && len(servers) == 2:
		s.session.FlagLosses(ctx)
		return failure.Errorf(failure.ErrCorrupt, "%w, which failed during the repair; if its disk cannot be brought back, "+
			"run `bkv repair` again to restore what remains: %s", errNoIntactPeer, cause.Error())
	case s.mode.isCommand() && !s.mayRestore(servers, servers[0]):
		s.session.FlagLosses(ctx)
		return failure.Errorf(failure.ErrCorrupt, "%w, which must be reachable, and named by `bkv remote set-url`: %s",
			errNoIntactPeer, cause.Error())
	}
	return nil
}

// startEpoch begins the repair of lost. peer is the other server, or the same one if there is no other.
func (s *step) startEpoch(ctx context.Context, lost mirror.LoadedServer, peer *remote.Server) error {
	server := lost.Server
	var loss *remote.LossError
	errors.As(lost.Err, &loss)
	format := getKnownFormat(server)
	if peer == server {
		peer = nil
	} else {
		peerFormat := getKnownFormat(peer)
		expected := peerFormat.GetPeerFormat()
		if !peerFormat.IsZero() {
			if format.IsZero() || server.HasAssumedIndex() {
				format = expected
			}
			if peerFormat.Count != 2 || !format.IsSameServer(expected) {
				return failure.Errorf(failure.ErrInvalid,
					"this and %s are not the two servers of one pair; check the remote's URLs", peer.URL)
			}
			format = format.WithVersion(max(format.Version, peerFormat.Version))
		}
	}
	if format.IsZero() {
		return failure.Errorf(failure.ErrCorrupt,
			"%s, and this clone has never seen it; run `bkv repair` in a clone that has", loss.Cause.Error())
	}
	report := s.result.getReport(server.URL)
	report.Loss, report.IsInService = cmp.Or(report.Loss, loss.Cause.Error()), false
	s.isHashed[server.URL] = false
	return server.StartEpoch(ctx, format, loss.Epoch, peer, s.mode.isCommand())
}

// getKnownFormat returns the format that server has, or had when this client last saw it.
func getKnownFormat(server *remote.Server) remote.Format {
	return cmp.Or(server.GetFormat(), server.State.Format)
}
