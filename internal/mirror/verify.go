package mirror

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/remote"
)

// VerifyRequest is the argument of Verify.
type VerifyRequest struct {
	// IsQuick only compares the object sets by their digests.
	IsQuick bool
	// TemporaryDirectory holds the commits and tree nodes while a server is checked. If it is empty,
	// they are held in memory.
	TemporaryDirectory string
	// LocalHashes, if not nil, yields a clone's objects in ascending order. A single server is compared with them.
	LocalHashes iter.Seq2[object.Hash, error]
}

// Comparison counts the objects that only one of two copies holds. Such objects are not damage: a
// partial or refused push leaves them.
type Comparison struct {
	// First is a server's URL. Second is another's, or empty for the clone.
	First           string `json:"first"`
	Second          string `json:"second,omitempty"`
	OnlyFirstCount  int64  `json:"only_first_count"`
	OnlySecondCount int64  `json:"only_second_count"`
}

// VerifyResult is the result of Verify, which is also meaningful with an error.
type VerifyResult struct {
	// ObjectCount and CommitCount are totals of all servers.
	ObjectCount, CommitCount int64
	Problems                 []Problem
	// Comparison is nil if there were not two copies to compare.
	Comparison *Comparison
}

// Verify checks every server, and writes to none. The error matches failure.ErrCorrupt if there are
// problems, and otherwise failure.ErrPartial if one of two servers could not be read.
func (s *Session) Verify(ctx context.Context, request VerifyRequest) (result VerifyResult, err error) {
	if request.IsQuick {
		s.clearErrors()
		s.runAll(ctx, func(ctx context.Context, m *member) error { return m.Load(ctx, lengthlog.Selection{}) })
		err = s.checkPeers(ctx)
	} else {
		err = s.verifyServers(ctx, request, &result)
	}
	if err != nil {
		return result, err
	}
	for _, m := range s.members {
		var loss *remote.LossError
		if errors.As(m.getError(), &loss) && (!remote.IsUninitialized(loss) || !m.Memory.Format.IsZero() || len(s.listUsable()) > 0) {
			result.Problems = slices.Insert(result.Problems, 0, Problem{m.URL, loss.GetProblem()})
		}
	}
	result.Comparison, err = s.compareObjects(ctx, request.LocalHashes)
	var incomplete *objectindex.IncompleteError
	if errors.As(err, &incomplete) || errors.Is(err, remote.ErrIndexBehind) {
		if err = fmt.Errorf("%s; run `bkv maintain`", err.Error()); !request.IsQuick {
			s.members[0].Warnf("the object sets were not compared: %v", err)
			err = nil
		}
	}
	switch usableCount := len(s.listUsable()); {
	case len(result.Problems) > 0:
		return result, failure.Errorf(failure.ErrCorrupt, "the remote has problems, %d in all; run `bkv repair`", len(result.Problems))
	case err != nil || usableCount == len(s.members):
		return result, err
	case usableCount == 0:
		return result, s.getFailure(ctx)
	}
	return result, failure.Errorf(failure.ErrPartial, "one server was not checked: %s", s.getFailure(ctx).Error())
}

// verifyServers checks the servers at once. One that has lost data is checked as far as it goes, and
// then becomes unusable.
func (s *Session) verifyServers(ctx context.Context, request VerifyRequest, result *VerifyResult) error {
	audits, err := s.startAudits(ctx)
	if err != nil {
		return err
	}
	results, isOutdated := make([]VerifyResult, len(audits)), make([]bool, len(audits))
	s.runAll(ctx, func(ctx context.Context, m *member) (err error) {
		index := slices.IndexFunc(audits, func(a *auditedMember) bool { return a.member == m })
		a := audits[index]
		if a.GetSummary().Position.Offset > 0 {
			results[index], err = a.verifyObjects(ctx, request.TemporaryDirectory)
		}
		if a.Loss != nil {
			return a.Loss
		}
		if err == nil && len(results[index].Problems) > 0 {
			isOutdated[index], err = a.IsOutdated(ctx)
		}
		if err != nil {
			results[index].Problems = nil // they are unconfirmed
		}
		return err
	})
	if slices.Contains(isOutdated, true) {
		return s.verifyServers(ctx, request, result)
	}
	for _, next := range results {
		result.ObjectCount, result.CommitCount = result.ObjectCount+next.ObjectCount, result.CommitCount+next.CommitCount
		result.Problems = append(result.Problems, next.Problems...)
	}
	return context.Cause(ctx)
}

func (a *auditedMember) verifyObjects(ctx context.Context, temporaryDirectory string) (result VerifyResult, err error) {
	objects, err := openInventory(temporaryDirectory)
	if err != nil {
		return result, err
	}
	defer objects.remove()
	a.OnRecord = objects.addRecord
	if err := a.LoadGraph(ctx); err != nil {
		return result, err
	}
	if result.ObjectCount, _, err = a.Scan(ctx); err != nil {
		return result, err
	}
	gaps, commitCount, err := objects.checkClosures(ctx, a.listHeads())
	result.CommitCount, result.Problems = commitCount, a.listProblems(gaps)
	return result, err
}

// compareObjects compares the object sets of the two servers, or else of the only one and the clone.
func (s *Session) compareObjects(ctx context.Context, localHashes iter.Seq2[object.Hash, error]) (*Comparison, error) {
	usable := s.listUsable()
	if len(usable) < len(s.members) || (len(usable) == 1 && localHashes == nil) {
		return nil, nil
	}
	objects, err := mapServers(ctx, usable, (*member).OpenObjectSet)
	if err != nil {
		return nil, err
	}
	comparison := &Comparison{First: usable[0].URL}
	if len(usable) == 2 {
		if comparison.Second = usable[1].URL; haveEqualParts(ctx, objects) {
			return comparison, nil
		}
	}
	sets, err := mapServers(ctx, objects, (*remote.ObjectSet).ReadAll)
	if err != nil {
		return nil, err
	}
	if len(sets) == 1 {
		sets = append(sets, objectindex.NewSortedSet(localHashes))
	}
	err = objectindex.Compare(ctx, sets[0], sets[1], func(difference objectindex.Difference) error {
		if difference.IsInLeft {
			comparison.OnlyFirstCount++
		} else {
			comparison.OnlySecondCount++
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return comparison, nil
}

var errSetsDiffer = errors.New("the object sets differ")

// haveEqualParts reports whether two servers agree both in their indexes and in the tables outside them,
// which shows that they are equal without a read of those tables. After an error it reports false, and
// the full comparison meets the same error.
func haveEqualParts(ctx context.Context, objects []*remote.ObjectSet) bool {
	digests, err := mapServers(ctx, objects, (*remote.ObjectSet).ReadUnindexedDigests)
	return err == nil && slices.Equal(digests[0], digests[1]) &&
		objectindex.Compare(ctx, objects[0].GetIndexed(), objects[1].GetIndexed(), func(objectindex.Difference) error { return errSetsDiffer }) == nil
}

// mapServers calls a method on each server's receiver at once.
func mapServers[In, Out any](ctx context.Context, receivers []In, method func(In, context.Context) (Out, error)) ([]Out, error) {
	results := make([]Out, len(receivers))
	group, ctx := errgroup.WithContext(ctx)
	for index, receiver := range receivers {
		group.Go(func() (err error) {
			results[index], err = method(receiver, ctx)
			return err
		})
	}
	return results, group.Wait()
}
