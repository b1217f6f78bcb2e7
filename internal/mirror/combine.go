package mirror

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// maxBatchSize bounds the offers in one merge commit.
	maxBatchSize = 512
	// A merge of more than minReusedBatchSize offers that loses a race is extended, not computed again.
	minReusedBatchSize = 8
	// minLateOfferCount is the number of new offers for which a leader extends its merge before the push.
	minLateOfferCount = 4
	// A slice of up to maxWholeSliceSize bytes is read whole, as long as that takes about wholeSliceBudget
	// bytes in all. Its nodes then need no lookup.
	maxWholeSliceSize = 64 << 10
	wholeSliceBudget  = 4 << 20
)

var errNotCombined = errors.New("the commit cannot be merged with the heads of the branch")

// combiner is a leader. It works on an overlay, as a lazy clone would: it reads no value that a rule
// does not need, and no other author's commit reaches the local branch before it is saved.
type combiner struct {
	*Session
	queue      *OfferQueue
	commit     object.Hash
	overlay    *overlay
	downloader *Downloader
	// catalogReads end with the context of pushUntilMerged.
	catalogReads sync.WaitGroup
	startTime    time.Time
	// merged is the last merge, and batch holds the offers in it.
	merged object.Hash
	batch  []object.Hash
	// skipped are the offers that are left to their authors.
	skipped map[object.Hash]bool
	// cloneHeads are the heads in each Memory before Combine. The clone lacks the closures of later ones.
	cloneHeads map[*member]knownHeads
}

type knownHeads struct {
	refs         map[string]remote.KnownRef
	unreferenced []remote.KnownRef
}

// Combine follows WaitForMerge. It pushes merges of commit, the servers' heads and the other offers,
// under the queue's rules, until every usable server's head contains commit. It moves no local
// ref, and needs the whole history of commit. If it returns false without an error, as it does
// after a conflict of commit, the caller merges for itself.
func (q *OfferQueue) Combine(ctx context.Context, commit object.Hash) (bool, error) {
	c := &combiner{
		Session: &Session{members: q.session.members}, queue: q, commit: commit, startTime: time.Now(),
		overlay: newOverlay(q.session.local.Store), skipped: map[object.Hash]bool{}, cloneHeads: map[*member]knownHeads{},
	}
	c.downloader = c.NewDownloader(c.overlay)
	c.downloader.isQuiet = true
	c.local = remote.Local{
		Store: c.overlay, Graph: q.session.local.Graph.Fork(c.downloader), Reader: c.downloader, IsLazy: true,
		SaveMemory: c.saveCloneMemory,
	}
	c.maintenanceNeed = q.session.maintenanceNeed
	defer func() { q.session.maintenanceNeed = c.maintenanceNeed }()
	defer q.session.saveMemories()
	for _, m := range c.members {
		c.cloneHeads[m] = knownHeads{maps.Clone(m.Memory.Refs), slices.Clone(m.Memory.Unreferenced)}
		defer func() { *m.Memory = c.getCloneMemory(m) }()
	}
	mergeContext, cancel := context.WithCancel(ctx)
	defer c.catalogReads.Wait()
	defer cancel()
	err := c.pushUntilMerged(mergeContext)
	if err == nil || errors.Is(err, failure.ErrUnreachable) {
		return err == nil, err
	}
	return false, context.Cause(ctx)
}

// getCloneMemory returns the Memory of m without the heads that only the overlay has.
func (c *combiner) getCloneMemory(m *member) remote.Memory {
	memory := *m.Memory
	memory.Refs, memory.Unreferenced = c.cloneHeads[m].refs, c.cloneHeads[m].unreferenced
	return memory
}

// saveCloneMemory is remote.Local.SaveMemory.
func (c *combiner) saveCloneMemory(server *remote.Server) error {
	m := c.members[slices.IndexFunc(c.members, func(m *member) bool { return m.Server == server })]
	memory := c.getCloneMemory(m)
	return c.queue.session.writeMemory(m, &memory)
}

func (c *combiner) pushUntilMerged(ctx context.Context) error {
	var pushedRefs []lengthlog.Ref
	for mayWait, lossCount := false, 0; ; {
		c.renewAndRefresh(ctx, lossCount >= maxLossCount)
		usable := c.listUsable()
		if len(usable) == 0 {
			return c.getFailure(ctx)
		}
		refs := c.listRefs(usable)
		if slices.Equal(refs, pushedRefs) {
			return errNotCombined // no race explains the last push's failure
		}

		offers, err := c.loadCommits(ctx, usable)
		if err != nil {
			return err
		}
		heads := slices.DeleteFunc(slices.Compact(getHeads(refs)), object.Hash.IsZero)
		if isMerged, err := c.isInAll(ctx, c.commit, getHeads(refs)); isMerged || err != nil {
			return err
		}
		if mayWait && len(heads) > 1 {
			// Another leader that has merged the commit on the first server is about to do so on the second.
			if isMerged, _ := c.isInAll(ctx, c.commit, heads[:1]); isMerged {
				if mayWait = false; reliable.Sleep(ctx, usable[0].getTakeoverDelay(inFlightFactor)) == nil {
					continue
				}
			}
		}
		err = c.mergeOffers(ctx, heads, offers)
		if err == nil && lossCount == 0 {
			err = c.mergeLateOffers(ctx, usable)
		}
		if err == nil {
			err = c.storeHistory(ctx, c.merged)
		}
		if err != nil {
			return err
		}
		c.rememberHolders(usable, refs)
		result, err := c.pushToUsable(ctx, PushRequest{Heads: []remote.Head{{Name: c.queue.name, Commit: c.merged}}, Mode: remote.CombinedPush})
		if err == nil || (result.Status == Partial && !result.WasRefused) {
			return nil
		}
		pushedRefs, mayWait, lossCount = refs, result.Status == Refused, lossCount+1
	}
}

// renewAndRefresh calls renewOffer on each usable server, and reads its state again.
func (c *combiner) renewAndRefresh(ctx context.Context, isStarving bool) {
	var flags remote.PushFlags
	if !c.isEveryServerUsable() {
		flags = remote.FlagSingleCopy
	}
	c.runAll(ctx, func(ctx context.Context, m *member) error {
		if err := c.queue.renewOffer(ctx, m, c.commit, isStarving, flags); err != nil {
			return err
		}
		return c.queue.refreshWatch(ctx, m)
	})
}

// isInAll reports whether commit is an ancestor of each of heads, where zero is an absent branch.
func (c *combiner) isInAll(ctx context.Context, commit object.Hash, heads []object.Hash) (bool, error) {
	for _, head := range heads {
		if head.IsZero() {
			return false, nil
		}
		if isAncestor, err := c.local.Graph.IsAncestor(ctx, commit, head); err != nil || !isAncestor {
			return false, err
		}
	}
	return true, nil
}

// listRefs returns the state of the branch on each of servers.
func (c *combiner) listRefs(servers []*member) (refs []lengthlog.Ref) {
	for _, m := range servers {
		refs = append(refs, c.queue.watches[m].ref)
	}
	return refs
}

// listOffers returns the offers on all of servers that may still need a merge, oldest first.
func (c *combiner) listOffers(servers []*member) []object.Hash {
	return slices.DeleteFunc(c.queue.listPending(servers, c.queue.watches[servers[0]].order), func(head object.Hash) bool {
		return c.skipped[head] || c.queue.countLacking(servers, head) == 0
	})
}

// loadCommits adds the heads of servers to the graph, and also the offers that it returns.
func (c *combiner) loadCommits(ctx context.Context, servers []*member) ([]object.Hash, error) {
	first, offers := c.queue.watches[servers[0]], c.listOffers(servers)
	defer c.prepareLookups(ctx, offers)()
	for _, m := range servers {
		refs := []lengthlog.Ref{c.queue.watches[m].ref}
		if m == servers[0] {
			for _, head := range offers {
				refs = append(refs, first.offers[head].Ref)
			}
		}
		refs = slices.DeleteFunc(refs, func(ref lengthlog.Ref) bool { return ref.Head.IsZero() || c.local.Graph.Contains(ref.Head) })
		if len(refs) == 0 {
			continue
		}
		options := remote.CommitOptions{WholeSliceSize: min(maxWholeSliceSize, wholeSliceBudget/int64(len(refs)))}
		err := c.runMonitored(ctx, m, func(ctx context.Context, m *member) error {
			return m.FetchCommits(ctx, c.local, getLinks(refs), options)
		})
		if errors.Is(err, failure.ErrUnreachable) {
			return nil, errNotCombined // a fetch can do without one server
		} else if err != nil && !errors.Is(err, failure.ErrCorrupt) {
			return nil, err
		}
		// An offer that cannot be read is left out.
		if c.local.Graph.Add(ctx, getHeads(refs)...) != nil {
			for _, ref := range refs {
				c.skipped[ref.Head] = c.local.Graph.Add(ctx, ref.Head) != nil
			}
		}
		if c.skipped[c.queue.watches[m].ref.Head] {
			return nil, errNotCombined
		}
	}
	return slices.DeleteFunc(offers, func(head object.Hash) bool { return c.skipped[head] }), nil
}

// prepareLookups starts to read, on each usable server, what locates the nodes of the new ones among offers. The
// returned function waits for their tables. The catalogs, which a merge may not need, continue in the background.
func (c *combiner) prepareLookups(ctx context.Context, offers []object.Hash) (wait func()) {
	offers = slices.DeleteFunc(slices.Clone(offers), c.local.Graph.Contains)
	var tableReads sync.WaitGroup
	for _, source := range c.downloader.sources {
		if source.getError() != nil || len(offers) == 0 {
			continue
		}
		var offered []lengthlog.Slice
		for _, head := range offers {
			offered = append(offered, c.queue.watches[source.member].offers[head].Slice)
		}
		c.catalogReads.Go(func() { source.finder.ReadCatalog(ctx) })
		tableReads.Go(func() {
			// The next push finds out for itself whether the server has failed.
			_ = c.runMonitored(ctx, source.member, func(ctx context.Context, _ *member) error {
				source.finder.AddSlices(ctx, offered)
				return nil
			})
		})
	}
	return tableReads.Wait
}

// mergeOffers sets c.merged to a merge of heads, the leader's commit, and as many of offers as cause no conflict.
func (c *combiner) mergeOffers(ctx context.Context, heads, offers []object.Hash) error {
	offers, err := c.deleteMerged(ctx, offers, heads[:min(len(heads), 1)])
	if err != nil {
		return err
	}
	isSettled := func(offer object.Hash) bool { return !slices.Contains(offers, offer) }
	if len(c.batch) > minReusedBatchSize && !slices.ContainsFunc(c.batch, isSettled) &&
		c.extendMerge(ctx, append(slices.Clone(heads), c.merged), nil) == nil {
		return nil
	}
	c.batch = nil
	return c.extendMerge(ctx, append(slices.Clone(heads), c.commit), offers)
}

// mergeLateOffers extends c.merged by the offers that have arrived meanwhile, for as long as they are many. That takes
// a fraction of the round trips that their own leader would need. It leaves half of the takeover delay for the push.
func (c *combiner) mergeLateOffers(ctx context.Context, servers []*member) error {
	first, refs := servers[0], c.listRefs(servers)
	for {
		c.runAll(ctx, c.queue.refreshWatch)
		late := slices.DeleteFunc(c.listOffers(servers), c.local.Graph.Contains)
		isOutdated := len(c.listUsable()) < len(servers) || !slices.Equal(c.listRefs(servers), refs)
		isOverdue := time.Since(c.startTime) > (first.getTakeoverDelay(1)+c.queue.getBatchDelay(first))/2
		if isOutdated || isOverdue || len(late) < minLateOfferCount || len(c.batch) >= maxBatchSize {
			return nil
		}
		offers, err := c.loadCommits(ctx, servers)
		if err == nil {
			offers, err = c.deleteMerged(ctx, offers, []object.Hash{c.merged})
		}
		if err == nil {
			err = c.extendMerge(ctx, []object.Hash{c.merged}, offers)
		}
		if err != nil {
			return err
		}
	}
}

// deleteMerged deletes from offers the ancestors of each of heads, unless heads is empty.
func (c *combiner) deleteMerged(ctx context.Context, offers, heads []object.Hash) (_ []object.Hash, err error) {
	offers = slices.DeleteFunc(offers, func(offer object.Hash) (isMerged bool) {
		if err == nil && len(heads) > 0 {
			isMerged, err = c.isInAll(ctx, offer, heads)
		}
		return isMerged
	})
	return offers, err
}

// extendMerge sets c.merged to a merge of required and of as many of offers as cause no conflict, which it adds to
// c.batch.
func (c *combiner) extendMerge(ctx context.Context, required, offers []object.Hash) error {
	// A partial push can make an offered commit a server's head, which the merge cannot omit.
	offers = slices.DeleteFunc(offers, func(offer object.Hash) bool { return slices.Contains(required, offer) })
	offers = offers[:min(len(offers), maxBatchSize-len(c.batch))]
	for {
		result, err := c.mergeCommits(ctx, slices.Concat(required, offers))
		if err == nil && result.Status != merge.StatusConflict {
			c.merged, c.batch = result.Commit, append(c.batch, offers...)
			return c.local.Graph.Add(ctx, c.merged)
		}
		if len(offers) == 0 || ctx.Err() != nil || errors.Is(err, failure.ErrUnreachable) {
			return errors.Join(errNotCombined, err)
		}
		omitted := slices.DeleteFunc(result.ListConflictingCommits(), func(commit object.Hash) bool {
			return !slices.Contains(offers, commit)
		})
		if len(omitted) == 0 && err == nil {
			return errNotCombined // the required commits conflict with each other
		} else if len(omitted) == 0 {
			omitted = offers[len(offers)/2:] // err names no offer, so the newer half is omitted
		}
		// omitted is a non-empty subset of offers, so the loop terminates.
		for _, offer := range omitted {
			c.skipped[offer] = true
		}
		offers = slices.DeleteFunc(offers, func(offer object.Hash) bool { return c.skipped[offer] })
	}
}

// mergeCommits permits unrelated histories, as only an author who does can offer an unrelated commit.
func (c *combiner) mergeCommits(ctx context.Context, commits []object.Hash) (merge.Result, error) {
	others := make([]merge.Head, len(commits)-1)
	for index, commit := range commits[1:] {
		others[index].Commit = commit
	}
	objects := struct {
		object.Reader
		object.Writer
	}{c.downloader, c}
	options := merge.Options{Rules: c.queue.rules, AllowUnrelated: true, IsLazy: true}
	return merge.Merge(ctx, objects, c.local.Graph, commits[0], others, options)
}

// Write implements object.Writer for the objects that a merge creates. The leader's clone stores them, as the
// author of any other commit does: later merges build on this one without fetching it, so a repair may find
// no other copy. storeHistory stores the commit.
func (c *combiner) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash, err := c.overlay.Write(kind, body)
	if err == nil && kind != object.KindCommit {
		err = c.overlay.base.WriteRecord(hash, pack.AppendRecord(nil, kind, body))
	}
	return hash, err
}

// storeHistory makes merged durable in the leader's clone. Its ancestors come first, because a lazy clone
// expects the history of each commit in its store.
func (c *combiner) storeHistory(ctx context.Context, merged object.Hash) error {
	clone := c.queue.session.local
	commits, err := clone.Graph.Fork(c.downloader).ListUnindexed(ctx, []object.Hash{merged})
	if err == nil {
		commits, err = ListAbsent(clone.Store, commits)
	}
	if err != nil {
		return err
	}
	for _, commit := range commits {
		record, err := c.overlay.AppendRecord(nil, commit)
		if err == nil {
			err = clone.Store.WriteRecord(commit, record)
		}
		if err != nil {
			return err
		}
		c.queue.isStoredByLeader[commit] = true
	}
	return clone.Store.Flush()
}

// rememberHolders notes what each of servers holds, so that the push sends only the merge. refs are their
// merged heads.
func (c *combiner) rememberHolders(servers []*member, refs []lengthlog.Ref) {
	for index, m := range servers {
		watch, isKnown := c.queue.watches[m], map[object.Hash]bool{}
		for _, known := range m.Memory.Unreferenced {
			isKnown[known.Head] = true
		}
		for _, head := range watch.order {
			if !isKnown[head] && c.local.Graph.Contains(head) && c.queue.isOffered([]*member{m}, head) {
				m.Memory.Unreferenced = append(m.Memory.Unreferenced, watch.offers[head].KnownRef)
			}
		}
		if !refs[index].Head.IsZero() {
			m.RememberRef(c.queue.name, refs[index])
		}
	}
}
