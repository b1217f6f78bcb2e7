package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// maxRepairAttemptCount bounds the restarts after a further loss, or after another repair's epoch.
const maxRepairAttemptCount = 5

// RepairRequest is the argument of Repair.
type RepairRequest struct {
	// IsQuick does not read the objects that a server has, so it finds no bit rot.
	IsQuick bool
	// AcceptsLoss puts a server back in service even if some of its heads cannot be restored.
	AcceptsLoss bool
	// Tracked are the clone's remote branches.
	Tracked []remote.Head
	// TemporaryDirectory is as in VerifyRequest.
	TemporaryDirectory string
}

// ServerRepair says what Repair did on one server.
type ServerRepair struct {
	URL string `json:"url"`
	// Loss is why the server could not be trusted, if it could not.
	Loss string `json:"loss,omitempty"`
	// IsInService is false if clients must not use the server yet.
	IsInService   bool  `json:"in_service"`
	CheckedBytes  int64 `json:"checked_bytes"`
	MovedRefCount int   `json:"moved_ref_count"`
	// ReplacedCount is the number of damaged slices that were replaced, and of missing objects that were added.
	ReplacedCount int `json:"replaced_count"`
}

// RepairResult is the result of Repair, which is also meaningful with an error.
type RepairResult struct {
	Servers []*ServerRepair
	// Splits are the refs on which the two servers have diverged.
	Splits []string
	// Superseded are the refs of which some earlier head was given up, or kept as another branch.
	Superseded []string
	// Problems are what could not be repaired.
	Problems []Problem
}

// repair is one attempt of Repair.
type repair struct {
	*Session
	request RepairRequest
	result  *RepairResult
	// objects is the local repository, with a reader that downloads from either server.
	objects remote.Local
	// commits are those that were read from the servers.
	commits *object.Memory
	// hasTrusted is set if some server has lost nothing, and so has every saved head.
	hasTrusted bool
	// earlier are heads that the servers once had, and that their refs may not include.
	earlier []remote.Candidate
}

// Repair restores the servers that have lost data, replaces damaged objects, and brings each server up
// to date with the other. It changes Memory in ways that must not be stored: open the session with
// ReadOnlyFiles. The error matches failure.ErrCorrupt if problems remain, and failure.ErrPartial if one
// server of a pair was out of reach.
func (s *Session) Repair(ctx context.Context, request RepairRequest) (result RepairResult, err error) {
	for attemptCount, hadTrusted := 1, false; ; attemptCount++ {
		result = RepairResult{Servers: result.Servers}
		r := &repair{Session: s, request: request, result: &result, objects: s.local}
		targets, err := r.openTargets(ctx)
		if err != nil {
			return result, err
		}
		if hadTrusted && !r.hasTrusted {
			return result, failure.Errorf(failure.ErrCorrupt, "the only intact server lost data during the repair; if its disk cannot be "+
				"brought back, run `bkv repair` again to restore what remains: %w", s.failWithLosses(ctx, listAudits(targets)))
		}
		hadTrusted, err = r.hasTrusted, r.repairAll(ctx, targets)
		var loss *remote.LossError
		if isRepeatable := errors.As(err, &loss) || errors.Is(err, fs.ErrNotExist) || remote.IsPackLost(err); isRepeatable && attemptCount < maxRepairAttemptCount {
			continue
		}
		if err != nil {
			return result, fmt.Errorf("%w; the same command continues the repair", err)
		}
		return result, r.getOutcome(ctx, targets)
	}
}

func listAudits(targets []*repairTarget) (audits []*auditedMember) {
	for _, target := range targets {
		audits = append(audits, target.auditedMember)
	}
	return audits
}

// openTargets returns the servers that can be repaired, those that have lost data first.
func (r *repair) openTargets(ctx context.Context) (targets []*repairTarget, err error) {
	audits, err := r.startAudits(ctx)
	if err != nil {
		return nil, err
	}
	for _, a := range audits {
		format, err := a.chooseFormat()
		if err == nil && a.Loss != nil && format.Count == 2 && a.peer == nil {
			// Only the other server can tell what this one lacks.
			err := r.failWithLosses(ctx, audits)
			r.markLosses(ctx)
			return nil, fmt.Errorf("a server of a pair is restored only while the other is reachable, and named by `bkv remote set-url`: %w", err)
		}
		if err == nil {
			err = a.PrepareWrites(ctx, format)
		}
		if a.member.setError(err); err != nil {
			return nil, a.member.getError()
		}
		target := &repairTarget{repair: r, auditedMember: a, report: r.getReport(a.URL), failures: map[object.Hash]error{}}
		if target.report.IsInService = a.Loss == nil; a.Loss == nil {
			r.hasTrusted, targets = true, append(targets, target)
		} else {
			target.report.Loss, targets = a.Loss.Cause.Error(), slices.Insert(targets, 0, target)
		}
	}
	downloader := r.NewDownloader(r.local.Store)
	downloader.isQuiet = true
	r.objects.Reader, r.commits = downloader, &object.Memory{Base: downloader}
	return targets, nil
}

func (r *repair) getReport(url string) *ServerRepair {
	if index := slices.IndexFunc(r.result.Servers, func(report *ServerRepair) bool { return report.URL == url }); index >= 0 {
		return r.result.Servers[index]
	}
	report := &ServerRepair{URL: url}
	r.result.Servers = append(r.result.Servers, report)
	return report
}

// chooseFormat returns the format that the server has, or must be given.
func (a *auditedMember) chooseFormat() (remote.Format, error) {
	format := cmp.Or(a.GetFormat(), a.Memory.Format)
	if a.peer != nil {
		peer := cmp.Or(a.peer.GetFormat(), a.peer.Memory.Format)
		if expected := remote.NewFormat(peer.Repository, 1-peer.Index, 2); format.IsZero() && peer.Count == 2 {
			return expected, nil
		} else if !peer.IsZero() && (peer.Count != 2 || format != expected) {
			return format, failure.Errorf(failure.ErrInvalid, "this and %s are not the two servers of one pair; check the remote's URLs", a.peer.URL)
		}
	}
	if format.IsZero() {
		return format, failure.Errorf(failure.ErrCorrupt, "%v, and this clone has never seen it; run `bkv repair` in a clone that has", a.Loss.Cause)
	}
	return format, nil
}

func (r *repair) repairAll(ctx context.Context, targets []*repairTarget) error {
	runStep := func(step func(*repairTarget, context.Context) error) error {
		for _, target := range targets {
			if err := step(target, ctx); err != nil {
				return fmt.Errorf("repair %s: %w", target.URL, err)
			}
		}
		return nil
	}
	if err := runStep((*repairTarget).begin); err != nil {
		return err
	}
	r.collectEarlierHeads(targets)
	if err := runStep((*repairTarget).restore); err != nil {
		return err
	}
	return runStep(func(target *repairTarget, ctx context.Context) error {
		// A lock's rollback copy can show a loss that no audit does. The mark makes the next attempt start an epoch.
		err := target.finish(ctx)
		target.member.setError(err)
		r.markLosses(ctx)
		return err
	})
}

func (r *repair) collectEarlierHeads(targets []*repairTarget) {
	for _, target := range targets {
		if target.Loss != nil {
			r.earlier = append(r.earlier, target.ListSalvaged()...)
		}
		r.earlier = append(r.earlier, target.ListRemembered()...)
	}
	for _, head := range r.request.Tracked {
		if targets[0].Loss != nil {
			r.earlier = append(r.earlier, remote.Candidate{Head: head})
		}
	}
	for _, target := range targets {
		r.earlier = target.DropAccepted(r.earlier)
	}
}

func (r *repair) getOutcome(ctx context.Context, targets []*repairTarget) error {
	slices.Sort(r.result.Splits)
	r.result.Splits = slices.Compact(r.result.Splits)
	for _, target := range targets {
		if !target.report.IsInService {
			return failure.Errorf(failure.ErrCorrupt, "%s stays out of service, as some heads could not be restored; run `bkv repair` "+
				"in a clone that has them, or give them up with `bkv repair --accept-loss`", target.URL)
		}
	}
	if !r.hasTrusted {
		targets[0].Warnf("no server was intact, so commits that only other clones know of may be missing; run `bkv repair` in those too")
	}
	switch {
	case len(r.result.Problems) > 0:
		return failure.Errorf(failure.ErrCorrupt, "problems remain, %d in all; run `bkv repair` in a clone that has the objects", len(r.result.Problems))
	case len(targets) < len(r.members):
		return failure.Errorf(failure.ErrPartial, "only %s was repaired: %s", targets[0].URL, r.getFailure(ctx).Error())
	case len(targets) < targets[0].GetFormat().Count:
		return failure.Errorf(failure.ErrPartial, "only %s was repaired; give this clone both URLs of the pair with `bkv remote set-url`", targets[0].URL)
	}
	return nil
}

// ForgetRefs removes the heads of the named refs from Memory, so that a fetch does not miss them.
func (s *Session) ForgetRefs(names []string) {
	for _, m := range s.members {
		for _, name := range names {
			delete(m.Memory.Refs, name)
		}
	}
	s.saveMemories()
}
