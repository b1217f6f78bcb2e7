package verify

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// maxPassCount bounds the restarts of Run after errRecordChanged.
const maxPassCount = 10

// Options configures Run.
type Options struct {
	// IsQuick only compares the object sets by their digests.
	IsQuick bool
	// TemporaryDirectory holds the commits and tree nodes while a server is checked. If it is empty,
	// they are held in memory.
	TemporaryDirectory string
	// LocalHashes, if not nil, yields a clone's objects in ascending order. A single server is compared with them.
	LocalHashes iter.Seq2[object.Hash, error]
	// ExpectedHeads are the heads that a clone has seen on the remote.
	ExpectedHeads []remote.Head
}

// Result is the result of Run, which is also meaningful with an error.
type Result struct {
	// ObjectCount and CommitCount are totals of all servers.
	ObjectCount, CommitCount int64
	Problems                 []mirror.Problem
	// Comparison is nil if there were not two copies to compare.
	Comparison *Comparison
}

// Run checks every server, and writes to none. The error matches failure.ErrCorrupt if there are
// problems, and otherwise failure.ErrPartial if one of two servers could not be read.
func Run(ctx context.Context, session *mirror.Session, options Options) (result Result, err error) {
	for range maxPassCount {
		if result, err = verifyOnce(ctx, session, options); !errors.Is(err, errRecordChanged) {
			break
		}
	}
	return result, err
}

// errRecordChanged means that a server no longer has the entries that a verification has read. A power
// loss can remove provisional ones, whose slices are then rolled back (I4).
var errRecordChanged = failure.Errorf(failure.ErrUnreachable, "the length record changed during the verification")

func verifyOnce(ctx context.Context, session *mirror.Session, options Options) (result Result, err error) {
	var earlierFindings []*mirror.Findings
	for _, m := range session.Members {
		earlierFindings = append(earlierFindings, session.ReadFindings(m))
	}
	servers, err := session.LoadServers(ctx, lengthlog.Selection{AllRefs: !options.IsQuick, AllPacks: true})
	if err != nil {
		return result, err
	}
	audits := make([]audit, len(servers))
	var group sync.WaitGroup
	for index := range servers {
		audits[index].session = session
		group.Go(func() { servers[index].Err = audits[index].checkServer(ctx, servers[index], options) })
	}
	group.Wait()

	var intact []*remote.Server
	var unchecked []error
	var accepted []mirror.Problem
	for index, loaded := range servers {
		var loss *remote.LossError
		switch {
		case loaded.Err == nil:
			intact = append(intact, loaded.Server)
		case errors.Is(loaded.Err, errRecordChanged):
			return result, loaded.Err
		case errors.As(loaded.Err, &loss):
			result.Problems = append(result.Problems, mirror.Problem{URL: loaded.Server.URL, Problem: loss.GetProblem()})
		default:
			unchecked = append(unchecked, loaded.Err)
			continue
		}
		reached := audits[index].listReachedProblems()
		storeFindings(session, session.Members[index], loaded.Err, reached)
		if loaded.Err == nil && len(reached) == 0 && !options.IsQuick {
			session.DeleteFindings(session.Members[index], earlierFindings[index])
		}
		result.ObjectCount += audits[index].objectCount.Load()
		result.CommitCount += audits[index].commitCount
		for _, problem := range audits[index].problems {
			result.Problems = append(result.Problems, mirror.Problem{URL: loaded.Server.URL, Problem: problem})
		}
		for _, problem := range audits[index].accepted {
			accepted = append(accepted, mirror.Problem{URL: loaded.Server.URL, Problem: problem})
		}
	}
	if len(intact) == len(servers) {
		result.Comparison, err = compareIntactServers(ctx, intact, options)
		lost, headErr := fetch.ListLostSavedHeads(ctx, session, options.ExpectedHeads)
		if err = cmp.Or(err, headErr); len(lost) > 0 {
			return addLostHeads(result, intact[0].URL, lost)
		}
	}
	result.Problems = append(result.Problems, accepted...)
	switch {
	case len(result.Problems) > len(accepted):
		return result, failure.Errorf(failure.ErrCorrupt, "the remote has problems, %d in all; run `bkv repair`", len(result.Problems))
	case len(accepted) > 0:
		return result, failure.Errorf(failure.ErrCorrupt, "the only problems are accepted losses, %d in all; "+
			"`bkv repair` in a clone that has those objects restores them", len(accepted))
	case err != nil || len(intact) == 0:
		return result, cmp.Or(err, errors.Join(unchecked...))
	case len(unchecked) > 0:
		return result, mirror.NewLoadedPartialError(servers, intact[0], "checked")
	}
	return result, session.CheckReadComplete()
}

// storeFindings stores the problems of m, and loss unless that is nil or the load has shown it.
func storeFindings(session *mirror.Session, m *mirror.Member, loss error, problems []remote.Problem) {
	if loss != nil && m.GetError() == nil {
		problems = append(slices.Clip(problems), remote.Problem{Message: loss.Error()})
	}
	if len(problems) > 0 && m.GetError() == nil {
		session.AddProblems(m, problems)
	}
}

// addLostHeads returns result with a problem for each of lost, and the error of the verification.
func addLostHeads(result Result, url string, lost []fetch.MissingHead) (Result, error) {
	for _, head := range lost {
		problem := (&remote.LossError{Cause: fetch.DescribeLoss(head)}).GetProblem()
		problem.Object = head.Commit
		result.Problems = append(result.Problems, mirror.Problem{URL: url, Problem: problem})
	}
	return result, failure.Errorf(failure.ErrCorrupt, "the remote has problems, %d in all: %s", len(result.Problems), fetch.DescribeLoss(lost[0]).Error())
}

// compareIntactServers is compareObjects. An object index that is incomplete is no corruption, but a quick
// verification has no result without it.
func compareIntactServers(ctx context.Context, servers []*remote.Server, options Options) (*Comparison, error) {
	comparison, err := compareObjects(ctx, servers, options.LocalHashes)
	if err == nil {
		return comparison, nil
	}
	for _, server := range servers {
		if remote.IsLoss(server.Refresh(ctx)) {
			return nil, errRecordChanged // its disk was replaced meanwhile
		}
	}
	var incomplete *objectindex.IncompleteError
	if !errors.As(err, &incomplete) && !errors.Is(err, download.ErrIndexBehind) {
		return nil, err
	}
	const message = "the object sets were not compared, because an object index is incomplete; run `bkv maintain`"
	if options.IsQuick {
		return nil, failure.Errorf(failure.ErrUnreachable, message)
	}
	servers[0].Warnf(message)
	return nil, nil
}
