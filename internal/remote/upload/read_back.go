package upload

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// readBackBatchSize is the number of objects that one lookup locates.
	readBackBatchSize = 1 << 16
	// firstReadCount is the number of objects after which a read-back can first store its progress.
	firstReadCount = 64
	// maxHintCount bounds the slices whose tables are searched before the object index.
	maxHintCount = 1024
)

// ReadBack decides whether a server has objects: it downloads them by hash from committed slices, and decodes them.
type ReadBack struct {
	Server *remote.Server
	Local  remote.Local
	// Name is a ref of the push.
	Name string
	// OnUnreadable receives the objects that the push has needed, has found unreadable, and does not send.
	OnUnreadable func([]object.Hash)
	// ListUndecodable is fetch.ListUndecodable.
	ListUndecodable func(context.Context, *remote.Server, *download.Finder, []object.Hash) ([]object.Hash, error)
}

// objectCheck is a ReadBack for one state of the length record. It does not use the session's view.
type objectCheck struct {
	ReadBack
	finder *download.Finder
	// runWithSession is nil if the check must not rely on the progress of an interrupted one.
	runWithSession sessionRunner
}

// newObjectCheck reads the committed lengths from the session's view.
func (r ReadBack) newObjectCheck(ctx context.Context, runWithSession sessionRunner) (*objectCheck, error) {
	state, err := r.Server.Resolve(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return nil, err
	}
	return &objectCheck{r, download.NewCommittedFinder(r.Server, state.Packs), runWithSession}, nil
}

// listUnreadable returns those of hashes, which are distinct, that the server has no intact copy of. hints are slices to
// search first.
func (c *objectCheck) listUnreadable(ctx context.Context, hashes []object.Hash, hints []lengthlog.Slice) ([]object.Hash, error) {
	readBatch := func(batch []object.Hash) ([]object.Hash, error) { return c.readObjects(ctx, batch, hints) }
	if c.runWithSession == nil {
		return readBatch(hashes)
	}
	return c.readResumably(ctx, c.runWithSession, hashes, firstReadCount, readBatch)
}

// readObjects is listUnreadable with one lookup.
func (c *objectCheck) readObjects(ctx context.Context, hashes []object.Hash, hints []lengthlog.Slice) ([]object.Hash, error) {
	var mutex sync.Mutex
	var deltaTargets []object.Hash
	missing, corruption, err := c.finder.Download(ctx, hashes, hints, func(hash object.Hash, record []byte) error {
		if pack.IsDelta(record) { // Download has hashed any other record
			mutex.Lock()
			defer mutex.Unlock()
			deltaTargets = append(deltaTargets, hash)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if corruption != nil {
		c.Server.Warnf("%v; run `bkv repair`", corruption)
	}
	slices.SortFunc(deltaTargets, object.Hash.Compare)
	undecodable, err := c.ListUndecodable(ctx, c.Server, c.finder, deltaTargets)
	return append(missing, undecodable...), err
}

// listUnreadableIn returns the objects that the server has no intact copy of, among commits, their new nodes, and all
// objects of the values that they change.
func (c *objectCheck) listUnreadableIn(
	ctx context.Context, commits []object.Hash, hints []lengthlog.Slice,
) (unreadable []object.Hash, err error) {
	var batch []object.Hash
	isListed := map[shortHash]bool{}
	flush := func() error {
		found, err := c.listUnreadable(ctx, batch, hints)
		if unreadable, batch = append(unreadable, found...), nil; len(isListed) >= maxSentCount {
			clear(isListed)
		}
		return err
	}
	visit := func(hash object.Hash, _ object.Kind) error {
		if key := shortHash(hash[:]); !isListed[key] {
			isListed[key], batch = true, append(batch, hash)
		}
		if len(batch) < readBackBatchSize {
			return nil
		}
		return flush()
	}
	for _, commit := range commits {
		if err := remote.WalkChangedValues(ctx, c.Local.Reader, commit, value.IgnoreReplaced(visit), visit); err != nil {
			return nil, err
		}
		if err := visit(commit, object.KindCommit); err != nil {
			return nil, err
		}
	}
	return unreadable, flush()
}

// listCommits returns the distinct commits of ranges, except those for which isOmitted returns true.
func (r ReadBack) listCommits(
	ctx context.Context, ranges []remote.CommitRange, isOmitted func(object.Hash) bool,
) (commits []object.Hash, err error) {
	isListed := map[object.Hash]bool{}
	for _, next := range ranges {
		listed, err := next.ListCommits(ctx, r.Local)
		if err != nil {
			return nil, err
		}
		for _, commit := range listed {
			if !isListed[commit] && !isOmitted(commit) {
				isListed[commit], commits = true, append(commits, commit)
			}
		}
	}
	return commits, nil
}

// listHints returns the slices of uploads, or nil if the object index is cheaper to search.
func listHints(uploads []remote.OwnUpload) (hints []lengthlog.Slice) {
	for _, upload := range uploads {
		for _, slice := range upload.Slices {
			hints = append(hints, slice.Slice)
		}
	}
	if len(hints) > maxHintCount {
		return nil
	}
	return hints
}

func listRanges(uploads []remote.OwnUpload) (ranges []remote.CommitRange) {
	for _, upload := range uploads {
		ranges = append(ranges, upload.CommitRange)
	}
	return ranges
}

// CompleteCommits reads back those commits of ranges that this session has not verified on the server, with the values
// that they change, and sends each object that is unreadable. The server's refs must contain the commits. It returns
// remote.ErrPackSealed if one is, and an epoch has begun meanwhile, whose repair may have moved those refs back.
func (r ReadBack) CompleteCommits(ctx context.Context, ranges []remote.CommitRange) error {
	commits, err := r.listCommits(ctx, ranges, r.Server.State.IsVerified)
	if err != nil || len(commits) == 0 {
		return err
	}
	epoch := r.Server.GetSummary().Position.Epoch
	check, err := r.newObjectCheck(ctx, runDirectly)
	if err != nil {
		return err
	}
	unreadable, err := check.listUnreadableIn(ctx, commits, nil)
	isIntact := err == nil && len(unreadable) == 0
	if err == nil {
		err = r.sendObjects(ctx, unreadable)
	}
	if remote.IsUnavailable(err) { // nothing can complete the commits, so an administrator must decide
		if isAccepted, listErr := r.isLossAccepted(ctx, commits, unreadable); isAccepted || listErr != nil {
			err = listErr
		}
	}
	if err == nil && !isIntact {
		if err = r.Server.Refresh(ctx); err == nil && r.Server.GetSummary().Position.Epoch != epoch {
			return remote.ErrPackSealed
		}
	}
	if err == nil {
		r.Server.State.RecordVerified(commits)
	}
	return err
}

// isLossAccepted reports whether the server lists each of unreadable that the clone cannot read either. Without any, the walk
// of commits has failed, and the server must list one of those.
func (r ReadBack) isLossAccepted(ctx context.Context, commits, unreadable []object.Hash) (bool, error) {
	losses := r.Local.Graph.GetLosses()
	entries, _, err := r.Server.ReadLosses(ctx, 0)
	if err == nil {
		err = losses.Add(entries...)
	}
	if err != nil || len(unreadable) == 0 {
		return err == nil && slices.ContainsFunc(commits, losses.IsIncomplete), err
	}
	return !slices.ContainsFunc(losses.SelectUnaccepted(unreadable), func(hash object.Hash) bool {
		_, err := r.Local.Store.AppendRecord(nil, hash)
		return err != nil
	}), nil
}

// sendObjects commits hashes on the server. It fails with failure.ErrCorrupt if the clone cannot get one of them.
func (r ReadBack) sendObjects(ctx context.Context, hashes []object.Hash) error {
	// A lazy clone downloads from the other server what it lacks.
	if err := r.Local.Reader.Prefetch(ctx, hashes); err != nil && !remote.IsUnavailable(err) {
		return err
	}
	unsent, err := WriteLocalObjects(ctx, r.Server, r.Local.Store, hashes)
	if err == nil && len(unsent) > 0 {
		return failure.Errorf(failure.ErrCorrupt,
			"neither the server nor this clone has an intact copy of object %s of an unsaved commit; run `bkv repair`", unsent[0])
	}
	return err
}
