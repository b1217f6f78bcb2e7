package offers

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transfer/upload"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// maxBatchSize bounds the offers in one merge commit.
	maxBatchSize = 512
	// maxMoveCount bounds the moves since the clone's last fetch whose slices a leader reads whole.
	maxMoveCount = 16
	// A leader fails once it has lost minFatalLossCount races, and has run for maxLeadDuration.
	minFatalLossCount = 16
	maxLeadDuration   = 5 * time.Minute
	heartbeatInterval = minTakeoverDelay / 2
	// maxFileSize is the size at which a leader deletes an offers file without pending offers.
	maxFileSize = 4 << 20
)

var errNotMerged = errors.New("the commit cannot be merged with the heads of the branch")

// leader merges on an overlay, as a lazy clone would. It reads no value that a rule does not need, and no other author's commit
// reaches the clone before a fetch has found it on the branch.
type leader struct {
	*Sync
	queue *queue
	own   *offer
	// fork is a session whose Local is the overlay.
	fork    *replica.Session
	pusher  *push.Pusher
	overlay *objectcache.Overlay
	// id is that of the current attempt. batch are the offers that it merges, and rejected those that it leaves to their authors.
	id       codec.ID
	batch    []*offer
	rejected []codec.ID
	// isDownloaded has the addresses of the slices that downloadSmallSlices has requested.
	isDownloaded sync.Map
	// heads are those of the servers that the attempt has merged.
	heads []upload.Source
}

// lead pushes merges of own and the other pending offers. Unless isDone, the queue has changed, and the caller looks at it again.
// Otherwise s.merged is the receipt, or nil if the sync must merge for itself.
func (s *Sync) lead(ctx context.Context, q *queue, own *offer) (isDone bool, _ error) {
	l := &leader{Sync: s, queue: q, own: own, fork: s.session.Fork(), overlay: objectcache.NewOverlay(s.session.Config.Local.Store)}
	defer l.overlay.Close()
	l.pusher = push.New(l.fork)
	defer func() {
		for index, m := range l.fork.Members {
			if m.HasFailed() {
				s.session.Members[index].SetError(errors.Unwrap(m.GetError()))
			}
		}
	}()
	for lossCount, startTime := 0, time.Now(); ; lossCount++ {
		receipt, err := l.runAttempt(ctx, lossCount > 0 || q.receiptCount > 0 || s.lacksHead)
		switch {
		case ctx.Err() != nil:
			return true, context.Cause(ctx)
		case receipt != nil:
			s.merged = receipt
			return true, nil
		case len(l.fork.ListUsable()) == 0:
			return true, cmp.Or(err, l.fork.GetFailure(ctx))
		case !errors.Is(err, failure.ErrRefused) || (l.getHost().GetError() != nil && !l.getHost().HasFailed()):
			return true, nil // the sync's own fetch and merge show the cause, such as a host that has left service
		case lossCount >= minFatalLossCount && time.Since(startTime) > maxLeadDuration:
			return true, failure.Errorf(failure.ErrUnreachable, "other clients have moved %s during each of %d merges; sync again", s.name, lossCount)
		}
		// Another leader may have merged the commit, and be about to send its receipt. A plain push is raced again at once.
		if l.getHost().GetError() != nil || q.hasLeader() &&
			(reliable.Sleep(ctx, s.session.DrawDuration(getTakeoverDelay(q.member)/8<<min(lossCount, 4))) != nil || s.sendItem(ctx, q, nil) != nil) {
			return false, context.Cause(ctx)
		}
		if l.own = q.byID[own.ID]; l.own == nil || !l.own.isPending() {
			return false, nil
		}
	}
}

// getHost returns the member of the fork that has the offers file.
func (l *leader) getHost() *replica.Member {
	return l.fork.Members[slices.Index(l.session.Members, l.queue.member)]
}

// runAttempt merges and pushes once, and returns the receipt if a server has the merge. Without mayHaveMoved, a leader that has no
// follower assumes that the branch still has the fetched head.
func (l *leader) runAttempt(ctx context.Context, mayHaveMoved bool) (*commitlog.Item, error) {
	l.id, l.rejected, l.heads = l.session.GenerateID(), nil, nil
	l.batch = l.selectBatch()
	attemptContext, stopWatch := l.startWatch(ctx)
	merged, startTime, err := l.own.Head, time.Now(), error(nil)
	if mayHaveMoved || len(l.batch) > 1 {
		merged, err = l.mergeBatch(attemptContext)
	}
	// If most offers have arrived during a slow merge, a second merge costs less than a second leader.
	if err == nil && time.Since(startTime) > heartbeatInterval && l.getHost().GetError() == nil && l.sendItem(attemptContext, l.queue, nil) == nil {
		if batch := l.selectBatch(); len(batch) > 2*len(l.batch) {
			l.batch = batch
			merged, err = l.mergeBatch(attemptContext)
		}
	}
	// Refused means that no entry has been accepted, or will be.
	result := push.Result{PushResult: backend.PushResult{Status: backend.Refused}}
	if err == nil {
		result, err = l.pushMerge(attemptContext, merged)
	} else if attemptContext.Err() == nil {
		l.rejected = append(l.rejected, l.own.ID)
	}
	rivalReceipt := stopWatch()
	receipt := commitlog.Item{Kind: commitlog.ItemReceipt, ID: l.id, Scope: getScope(l.fork.GetSnapshot()), Rejected: l.rejected}
	if result.Status.IsAccepted() && !result.WasRefused {
		receipt.Head, receipt.Offers = merged, getIDs(l.batch)
		l.session.MergedOfferCount.Add(int64(len(l.batch)))
		partial, _ := errors.AsType[*failure.PartialError](err)
		for _, m := range l.fork.ListUsable() {
			receipt.Servers[m.GetIndex()] = partial == nil || partial.CompletedURL == m.URL
		}
	} else if result.Status != backend.Refused {
		if receipt.Servers = [2]bool{true, true}; result.WasRefused { // the claim stays, since an entry may have been visible
			err = failure.ErrRefused
		}
	}
	if host := l.queue.member; receipt.Offers != nil && l.queue.extent.GetEnd() > maxFileSize && len(l.queue.listPending(l.scope)) == 1 {
		_ = host.RunMonitored(ctx, func(ctx context.Context, m *replica.Member) error { return m.Client.Delete(ctx, l.queue.path) })
	} else if l.getHost().GetError() == nil {
		// A follower without a receipt takes over.
		_ = l.sendItem(ctx, l.queue, &receipt)
	}
	if receipt.Offers == nil {
		return rivalReceipt, err
	}
	return &receipt, nil
}

// selectBatch returns the leader's offer, and the oldest pending ones with its rules that it has not rejected.
func (l *leader) selectBatch() []*offer {
	pending := slices.DeleteFunc(l.queue.listPending(l.scope), func(o *offer) bool {
		return o.ID == l.own.ID || o.Rules != l.own.Rules || slices.Contains(l.rejected, o.ID)
	})
	return append([]*offer{l.own}, pending[:min(len(pending), maxBatchSize-1)]...)
}

func getIDs(offers []*offer) []codec.ID {
	return sliceutil.Map(offers, func(o *offer) codec.ID { return o.ID })
}

// startWatch sends the heartbeats that keep the followers from taking over. The first is omitted if the leader is the one that they
// expect. The returned context ends once a faster leader has merged the leader's own offer, and stop then returns that receipt.
func (l *leader) startWatch(ctx context.Context) (_ context.Context, stop func() *commitlog.Item) {
	ctx, cancel := context.WithCancel(ctx)
	host, heartbeat := l.queue.member, commitlog.Item{Kind: commitlog.ItemHeartbeat, ID: l.id}.Encode()
	if pending := l.queue.listPending(l.scope); len(pending) > 0 && pending[0].ID != l.own.ID {
		host.Files.AppendUnsynced(l.queue.path, heartbeat)
	}
	// The claim uses l.queue meanwhile.
	view := &queue{member: host, path: l.queue.path}
	view.reset(l.queue.extent.Offset + int64(l.queue.parsedLength))
	view.addItem(l.own.Item, false)
	own := view.byID[l.own.ID]
	var group sync.WaitGroup
	group.Go(func() {
		for reliable.Sleep(ctx, heartbeatInterval) == nil {
			host.Files.AppendUnsynced(view.path, heartbeat)
		}
	})
	group.Go(func() {
		for own.receipt == nil && reliable.Sleep(ctx, heartbeatInterval) == nil {
			if _ = l.updateQueue(ctx, view, nil); own.receipt != nil {
				cancel()
			}
		}
	})
	return ctx, func() *commitlog.Item {
		cancel()
		group.Wait()
		return own.receipt
	}
}

// mergeBatch returns a merge of the servers' heads, the leader's commit, and those other offers that cause no conflict.
func (l *leader) mergeBatch(ctx context.Context) (merged object.Hash, err error) {
	clone := l.session.Config.Local
	err = l.fork.ContinueOperation(ctx, func(ctx context.Context) error {
		targets, refs, err := l.gatherOffers(ctx)
		if err != nil {
			return err
		} else if getScope(l.fork.GetSnapshot()) != l.scope {
			return errNotMerged
		}
		required := []object.Hash{l.own.Head}
		var moves []download.Target
		for _, m := range l.fork.ListUsable() {
			if record := refs[m][l.name]; record.Name != "" && !slices.Contains(required, record.GetMove().Head) {
				required, moves = append(required, record.GetMove().Head), append(moves, l.listNewMoves(ctx, m, record)...)
				l.heads = append(l.heads, upload.Source{Head: record.GetMove().Head, Link: catchup.NewLink(record.Ref, record.GetMove())})
			}
		}
		l.downloadSmallSlices(ctx, moves)
		targets = append(moves, targets...)
		d := download.NewDownloader(l.fork, l.overlay, download.Options{Members: l.fork.ListUsable(), Heads: targets, IsQuiet: true})
		if _, err := d.FetchCommits(ctx, slices.DeleteFunc(slices.Clone(targets), func(t download.Target) bool { return !d.NeedsDownload(t.Head) }),
			download.CommitLimits{}); err != nil {
			return err
		}
		l.fork.Config.Local = backend.Local{Store: l.overlay, Graph: d.NewGraph(), Reader: d, IsLazy: true}
		// An offer that cannot be read is left to its author.
		l.rejectOffers(func(o *offer) bool { return d.NeedsDownload(o.Head) })
		merged, err = l.mergeWithoutConflicts(ctx, required)
		return err
	})
	if err != nil {
		l.fork.Config.Local = clone
	}
	return merged, err
}

// listNewMoves returns the last few moves of record whose heads the clone lacks. After a failure, lookups find their objects.
func (l *leader) listNewMoves(ctx context.Context, m *replica.Member, record replica.Record) (targets []download.Target) {
	_ = m.RunMonitored(ctx, func(ctx context.Context, m *replica.Member) error {
		history := l.session.Config.Local.Graph
		for move, err := range m.IterateMoves(ctx, record.Ref, record.GetMove().Sequence) {
			if err != nil || history.Contains(move.Head) {
				break
			} else if targets = append(targets, download.NewTarget(record.Ref, move)); len(targets) == maxMoveCount || history.ContainsPrefix(move.Previous[:]) {
				break
			}
		}
		return nil
	})
	return targets
}

func (l *leader) rejectOffers(isRejected func(*offer) bool) {
	l.batch = slices.DeleteFunc(l.batch, func(o *offer) bool {
		if o == l.own || !isRejected(o) {
			return false
		}
		l.rejected = append(l.rejected, o.ID)
		return true
	})
}

// mergeWithoutConflicts merges required with the batch, and rejects offers until that succeeds.
func (l *leader) mergeWithoutConflicts(ctx context.Context, required []object.Hash) (object.Hash, error) {
	local := l.fork.Config.Local
	objects := struct {
		object.Reader
		object.Writer
	}{local.Reader, l}
	for {
		// A partial push can make an offered commit a server's head, which the merge cannot omit.
		optional := slices.DeleteFunc(sliceutil.RemoveDuplicates(sliceutil.Map(l.batch, func(o *offer) object.Hash { return o.Head })),
			func(head object.Hash) bool { return slices.Contains(required, head) })
		others := sliceutil.Map(slices.Concat(required[1:], optional), func(commit object.Hash) merge.Head { return merge.Head{Commit: commit} })
		if len(others) == 0 {
			return required[0], nil
		}
		// The bases of indexed heads take one pass, and those of others a search for each. The merge reports an unreadable head.
		_ = local.Graph.Add(ctx, slices.Concat(required, optional)...)
		// Only an author who permits unrelated histories can offer an unrelated commit.
		result, err := merge.Merge(ctx, objects, local.Graph, required[0], others, merge.Options{Rules: l.rules, AllowUnrelated: true, IsLazy: true})
		if err == nil && result.Status != merge.StatusConflict {
			return result.Commit, cmp.Or(local.Graph.Add(ctx, result.Commit), l.storeMerge(ctx, result.Commit, slices.Concat(required, optional)))
		}
		omitted := slices.DeleteFunc(result.ListConflictingCommits(), func(commit object.Hash) bool { return !slices.Contains(optional, commit) })
		if len(optional) == 0 || ctx.Err() != nil || errors.Is(err, failure.ErrUnreachable) || (len(omitted) == 0 && err == nil) {
			return object.Hash{}, errors.Join(errNotMerged, err)
		} else if len(omitted) == 0 {
			omitted = optional[len(optional)/2:] // err names no offer
		}
		l.rejectOffers(func(o *offer) bool { return slices.Contains(omitted, o.Head) })
	}
}

// pushMerge claims the batch in round trip 1 of the push, which goes on only if the file then has each offer before the claim, and
// no cancellation of one.
func (l *leader) pushMerge(ctx context.Context, merged object.Hash) (push.Result, error) {
	var isClaimed atomic.Bool
	ids := getIDs(l.batch)
	return l.pusher.Run(ctx, push.Request{
		PushRequest: backend.PushRequest{Heads: []backend.Head{{Name: l.name, Commit: merged}}}, Known: l.heads,
		SkipsFailed: true, SyncCopyDurations: &l.copyDurations,
		Offers: sliceutil.Map(l.batch, func(o *offer) push.Uploaded {
			return push.Uploaded{Head: o.Head, Address: o.Address, Servers: o.Servers}
		}),
		FirstStep: func(ctx context.Context, m *replica.Member) error {
			for retry := m.StartRetry(); m == l.getHost() && !isClaimed.Load(); {
				err := l.updateQueue(ctx, l.queue, &commitlog.Item{Kind: commitlog.ItemClaim, ID: l.id, Offers: ids})
				if err == nil {
					isClaimed.Store(!slices.ContainsFunc(ids, func(id codec.ID) bool {
						o := l.queue.byID[id]
						return o == nil || o.isDoubtful || o.isCancelled || !slices.Contains(o.claims, l.id)
					}))
					return nil
				} else if err = retry.WaitAfterFailure(ctx, err); err != nil {
					return err
				}
			}
			return nil
		},
		MayCommit: isClaimed.Load,
	})
}
