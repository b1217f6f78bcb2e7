package bkv

import (
	"context"
	"errors"
	"os"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// VerifyRemoteOptions configures VerifyRemote.
type VerifyRemoteOptions struct {
	// Quick only compares the object sets of two copies by their listings, and reads no object.
	Quick bool
}

// Comparison counts the objects that only one of two copies holds. Such objects are not corruption: a partial or
// refused push leaves them.
type Comparison struct {
	// First is a server's URL. Second is the other server's, or empty for the clone.
	First           string `json:"first"`
	Second          string `json:"second,omitempty"`
	OnlyFirstCount  int64  `json:"only_first_count"`
	OnlySecondCount int64  `json:"only_second_count"`
}

// LostValue is a value of which no server has an intact copy, or a range of keys whose tree node has none.
type LostValue struct {
	// Key is the key of the value, or the first of the range. It is empty if all keys of Commit are lost.
	Key string `json:"key"`
	// LastKey is the last key of the range, or empty for a value.
	LastKey string `json:"last_key,omitempty"`
	// Object is the hash of the value or of the node. Size is that of the value.
	Object Hash  `json:"object"`
	Size   int64 `json:"size"`
	// Commit is the oldest readable one that has the loss. The clone of its Author is the most likely to have a copy.
	Commit Hash   `json:"commit"`
	Author string `json:"author"`
	// Refs, such as heads/main, are those whose heads have the loss. Without any, only older commits do.
	Refs []string `json:"refs,omitempty"`
}

func convertLostValues(values []backend.LostValue) []LostValue {
	return sliceutil.Map(values, func(value backend.LostValue) LostValue { return LostValue(value) })
}

// RemoteVerifyResult is the outcome of VerifyRemote. Its counts are totals of all servers.
type RemoteVerifyResult struct {
	VerifyResult
	// LostValues lists all, in key order, if every server has been checked.
	LostValues []LostValue `json:"lost_values,omitempty"`
	// Comparison is of the two servers of a pair, or of a single server and the clone. It may be nil.
	Comparison *Comparison `json:"comparison,omitempty"`
	// IndexBytes and RequestCount are as in TransferCounters.
	IndexBytes   int64 `json:"index_bytes"`
	RequestCount int64 `json:"request_count"`
}

// VerifyRemote checks one server, or the two of a pair, without a repository: the records, every
// object against its hash, and the closure of every head. It needs no write access. It returns the
// problems along with ErrCorrupt, and ErrPartial if one of two servers is out of reach.
func VerifyRemote(ctx context.Context, urls []string, options VerifyRemoteOptions, remoteOptions RemoteOptions) (RemoteVerifyResult, error) {
	result := RemoteVerifyResult{VerifyResult: VerifyResult{Problems: []Problem{}}}
	request := backend.VerifyRequest{IsQuick: options.Quick, TemporaryDirectory: os.TempDir()}
	err := runOnURLs(ctx, urls, remoteOptions, newVerification(request, &result))
	return result, err
}

var errWalkStopped = errors.New("the walk was stopped")

// VerifyRemote is the function VerifyRemote for the named remote. It also checks that the servers still
// have what this clone has seen on them.
func (r *Repository) VerifyRemote(ctx context.Context, remoteName string, options VerifyRemoteOptions) (RemoteVerifyResult, error) {
	expected, err := r.remotes.listExpectedHeads(remoteName)
	result := RemoteVerifyResult{VerifyResult: VerifyResult{Problems: []Problem{}}}
	if err != nil {
		return result, err
	}
	request := backend.VerifyRequest{IsQuick: options.Quick, TemporaryDirectory: r.local.getTemporaryDirectory(), ExpectedHeads: expected}
	request.LocalHashes = func(yield func(Hash, error) bool) {
		err := r.store.WalkHashes(ctx, func(hash Hash) error {
			if !yield(hash, nil) {
				return errWalkStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errWalkStopped) {
			yield(Hash{}, err)
		}
	}
	err = r.remotes.runSession(ctx, remoteName, agent.Background, newVerification(request, &result))
	return result, err
}

// newVerification returns the operation that runs request, and sets result.
func newVerification(request backend.VerifyRequest, result *RemoteVerifyResult) sessionFunc {
	return func(ctx context.Context, session backend.Session) error {
		verified, err := session.Verify(ctx, request)
		counters := session.GetCounters()
		*result = RemoteVerifyResult{
			VerifyResult: VerifyResult{
				ObjectCount: verified.ObjectCount, CommitCount: verified.CommitCount,
				ProblemCount: int64(len(verified.Problems)), Problems: convertProblems(verified.Problems),
			},
			LostValues: convertLostValues(verified.LostValues),
			Comparison: (*Comparison)(verified.Comparison), IndexBytes: counters.IndexBytes, RequestCount: counters.RequestCount,
		}
		return err
	}
}

// convertProblems returns the first MaxProblems of problems. The result is never nil.
func convertProblems(problems []backend.Problem) []Problem {
	converted := make([]Problem, min(len(problems), MaxProblems))
	for index := range converted {
		problem := problems[index]
		converted[index] = Problem{URL: problem.URL, Object: problem.Object, Path: problem.Path, Message: problem.URL + ": " + problem.Message}
	}
	return converted
}
