package legacy

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/repair"
	"github.com/cuvela/bkv/internal/verify"
)

// ReadStatus implements backend.Inspector.
func (s *Session) ReadStatus(ctx context.Context, expected []backend.Head) ([]backend.ServerStatus, error) {
	return fetch.GetStatus(ctx, s.Servers, repair.ReadProgress, expected)
}

// Verify implements backend.Inspector.
func (s *Session) Verify(ctx context.Context, request backend.VerifyRequest) (backend.VerifyResult, error) {
	for _, server := range s.Servers.ListServers() {
		server.ForbidFences()
	}
	result, err := verify.Run(ctx, s.Servers, verify.Options(request))
	return backend.VerifyResult{
		ObjectCount: result.ObjectCount, CommitCount: result.CommitCount,
		Problems: convertProblems(result.Problems), Comparison: (*backend.Comparison)(result.Comparison),
	}, err
}

func convertProblems(problems []mirror.Problem) (converted []backend.Problem) {
	for _, problem := range problems {
		converted = append(converted, backend.Problem{URL: problem.URL, Path: problem.Path, Object: problem.Object, Message: problem.Message})
	}
	return converted
}

// repairOutcome is what AdoptRepair takes from a repair.
type repairOutcome struct {
	// superseded is repair.Result.Superseded of a successful repair.
	superseded []backend.Head
	// isFinished is set if that repair has done more than admit a server.
	isFinished bool
}

var repairModes = map[backend.RepairMode]repair.Mode{
	backend.RepairFull: repair.Full, backend.RepairQuick: repair.Quick, backend.RepairStart: repair.Start,
}

// Repair implements backend.Repairer.
func (s *Session) Repair(ctx context.Context, request backend.RepairRequest) (backend.RepairResult, error) {
	repaired, err := repair.Run(ctx, s.Servers, repair.Options{
		Mode: repairModes[request.Mode], Tracked: request.Tracked, SavedHeads: request.SavedHeads, AcceptsLoss: request.AcceptsLoss,
		Admits: request.Admits,
	})
	for _, m := range s.Servers.Members {
		if err == nil && request.Mode == backend.RepairFull {
			s.Servers.DeleteFindings(m, s.Servers.ReadFindings(m))
		} else if slices.ContainsFunc(repaired.Problems, func(problem mirror.Problem) bool { return problem.URL == m.URL }) {
			s.Servers.AddProblems(m, nil) // the server has the stale flag or a loss marker
		}
	}
	if s.lastRepair = (repairOutcome{}); err == nil {
		s.lastRepair = repairOutcome{repaired.Superseded, request.Mode != backend.RepairStart}
	}
	result := backend.RepairResult{Splits: repaired.Splits, Problems: convertProblems(repaired.Problems)}
	for _, server := range repaired.Servers {
		result.Servers = append(result.Servers, backend.ServerRepair(*server))
	}
	return result, err
}

// AdoptRepair implements backend.Repairer. It also follows Upgrade.
func (s *Session) AdoptRepair(ctx context.Context, repaired backend.Session) error {
	other, isLegacy := repaired.(*Session)
	if !isLegacy {
		return nil
	}
	s.Servers.DeleteKnownHeads(other.lastRepair.superseded)
	s.Servers.RecordPositions(other.Servers) // after a loss of every disk, this clone must not choose the same epochs again
	if !other.lastRepair.isFinished {
		return nil
	}
	defer s.Servers.SaveStates()
	return s.Servers.Load(ctx, lengthlog.Selection{})
}

// IsEmpty implements backend.Repairer.
func (s *Session) IsEmpty(ctx context.Context) bool { return s.Servers.IsUninitialized(ctx) }

// ReadLosses implements backend.Repairer.
func (s *Session) ReadLosses(ctx context.Context) (entries []loss.Entry, err error) {
	if usable := s.Servers.ListUsable(); len(usable) > 0 {
		entries, _, err = usable[0].ReadLosses(ctx, 0)
	}
	return entries, err
}

// DownloadRestored implements backend.Repairer.
func (s *Session) DownloadRestored(ctx context.Context) error {
	return fetch.DownloadRestored(ctx, s.Servers)
}

// LatestVersion is the newer of the two formats.
const LatestVersion = remote.LatestVersion

// Upgrade converts the remote to LatestVersion.
func (s *Session) Upgrade(ctx context.Context) error { return repair.Upgrade(ctx, s.Servers) }
