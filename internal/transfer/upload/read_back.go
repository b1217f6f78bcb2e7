package upload

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/value"
)

// ErrIncomplete means that a server lacks bytes of an upload, which the other server cannot supply. The upload must be sent again.
var ErrIncomplete = failure.Errorf(failure.ErrCorrupt, "a server has no intact copy of an earlier upload")

// Complete returns nil once this command has sent every slice of upload to the server at index, or has read it back. It
// copies from the other server what is unreadable. With needsDurability it also copies what the server has not acknowledged;
// otherwise a move must reach upload. After ErrIncomplete, no plan links to upload or resumes the slice that is lost.
func (u *Uploader) Complete(ctx context.Context, index int, upload *Upload, needsDurability bool) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(windowPartCount)
	for _, next := range u.listSlices(upload) {
		group.Go(func() error {
			err := u.completeSlice(groupContext, u.targets[index], next, needsDurability)
			if errors.Is(err, ErrIncomplete) {
				u.mutex.Lock()
				defer u.mutex.Unlock()
				next.Acknowledged = ServerSet{}
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil && upload.HasDependents && !u.isVerified(getObjectsDigest([]object.Hash{upload.Head}), index) {
		// A commit of upload that the clone has dropped may be freed or corrupt. A new upload needs only those that are pushed.
		err = u.checkDependents(ctx, u.targets[index], upload)
		if errors.Is(err, object.ErrMissing) || failure.IsUnavailable(err) && !errors.Is(err, ErrIncomplete) {
			err = failure.Errorf(ErrIncomplete, "%v: %v", ErrIncomplete, err)
		}
	}
	if errors.Is(err, ErrIncomplete) {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		upload.discard()
	}
	return err
}

func (u *Uploader) listSlices(upload *Upload) []*WrittenSlice {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return upload.Slices
}

func (u *Uploader) completeSlice(ctx context.Context, t *target, next *WrittenSlice, needsDurability bool) error {
	u.mutex.Lock()
	mayCount := next.Acknowledged[t.index] || !needsDurability
	u.mutex.Unlock()
	if mayCount && u.isVerified(next.Address.Digest, t.index) {
		return nil
	}
	// Readable bytes may not be durable, but a side file with them is.
	data, err := readSlice(ctx, t, next.Address)
	if u.OnRead(int64(len(data))); err == nil && mayCount {
		u.recordReadBack(next.Address.Digest, t.index)
		return nil
	}
	if peer := u.getPeer(t); errors.Is(err, failure.ErrCorrupt) && peer != t && peer.getError() == nil {
		peerContext, cancel := joinContexts(ctx, peer.ctx)
		defer cancel()
		if data, err = readSlice(peerContext, peer, next.Address); err != nil && ctx.Err() == nil {
			err = failure.Errorf(failure.ErrCorrupt, "%v", err) // a failure of the peer is none of t
		}
	}
	if errors.Is(err, failure.ErrCorrupt) {
		return failure.Errorf(ErrIncomplete, "%v: %v", ErrIncomplete, err)
	} else if err != nil {
		return err
	}
	header, entries, _, _ := slice.Decode(next.Address, data) // readSlice has verified it
	if err := t.Packs.WriteSideFileWithSizer(ctx, next.Address, data, t.sizer); err != nil {
		return err
	}
	u.mutex.Lock()
	next.Acknowledged[t.index] = true
	u.announceBytes(next.Address.Length)
	u.reportSent(next.Address, header.TableLength, len(entries))
	u.mutex.Unlock()
	u.recordReadBack(next.Address.Digest, t.index)
	return nil
}

// joinContexts returns a context that ends with either argument.
func joinContexts(first, second context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(first)
	stop := context.AfterFunc(second, func() { cancel(context.Cause(second)) })
	return ctx, func() { stop(); cancel(nil) }
}

// readSlice returns the slice at address, with every record checked.
func readSlice(ctx context.Context, t *target, address slice.Address) ([]byte, error) {
	return t.Packs.ReadRange(ctx, address, 0, address.Length, func(data []byte) error { return slice.Verify(address, data) })
}

// IsAcknowledged reports whether every slice of upload is durable on the server at index.
func (u *Uploader) IsAcknowledged(index int, upload *Upload) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return !slices.ContainsFunc(upload.Slices, func(next *WrittenSlice) bool { return !next.Acknowledged[index] })
}

// ListCommits returns the commits of upload, parents first.
func (u *Uploader) ListCommits(ctx context.Context, upload *Upload) ([]object.Hash, error) {
	commits, _, err := u.Local.Graph.ListNew(ctx, []object.Hash{upload.Head}, upload.Parents)
	return sliceutil.RemoveDuplicates(slices.Concat(upload.Resent, commits)), err
}

// selectRoots returns those of commits, which are in topological order, that have no parent among them.
func (u *Uploader) selectRoots(ctx context.Context, commits []object.Hash) (roots []object.Hash, _ error) {
	isListed := make(map[object.Hash]bool, len(commits))
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, u.Local.Reader, hash)
		if err != nil {
			return nil, err
		} else if !slices.ContainsFunc(commit.Parents, func(parent object.Hash) bool { return isListed[parent] }) {
			roots = append(roots, hash)
		}
		isListed[hash] = true
	}
	return roots, nil
}

// Narrow follows a saved push of heads, which include some commits of upload. Only the other commits remain unsaved.
func (u *Uploader) Narrow(ctx context.Context, upload *Upload, heads []object.Hash) {
	narrowed := &Upload{Head: upload.Head, Parents: slices.Concat(upload.Parents, heads)}
	narrowed.Resent = slices.DeleteFunc(slices.Clone(upload.Resent), func(commit object.Hash) bool {
		isSaved, _ := u.Local.Graph.IsAncestorOfAny(ctx, commit, heads)
		return isSaved
	})
	commits, err := u.ListCommits(ctx, narrowed)
	if err == nil {
		narrowed.Roots, err = u.selectRoots(ctx, commits)
	}
	if err == nil { // otherwise a later push reads back more than it needs to
		u.UpdateState(func(*State) {
			upload.Parents, upload.Resent, upload.Roots = narrowed.Parents, narrowed.Resent, narrowed.Roots
		})
	}
}

// checkDependents reads back from t the bases of the deltas of upload, and the objects of its changed values that it omits.
func (u *Uploader) checkDependents(ctx context.Context, t *target, upload *Upload) error {
	listed := objectSet{}
	var bases []object.Hash
	err := u.readTables(ctx, u.listSlices(upload), t, func(_ *WrittenSlice, entries []pack.Entry) {
		for _, entry := range entries {
			if listed.addObject(entry.Hash, object.Hash{}); !entry.Base.IsZero() {
				bases = append(bases, entry.Base)
			}
		}
	})
	if err != nil {
		return err
	}
	commits, err := u.ListCommits(ctx, upload)
	if err != nil {
		return err
	}
	err = u.checkObjects(ctx, bases, commits, listed, func(hashes []object.Hash) ([]object.Hash, error) { return u.listUnreadable(ctx, t, hashes) })
	if err == nil {
		u.recordReadBack(getObjectsDigest([]object.Hash{upload.Head}), t.index)
	}
	return err
}

// CheckCommits returns ErrIncomplete if listUnreadable returns one of commits, or an object of a value that they change.
func (u *Uploader) CheckCommits(ctx context.Context, commits []object.Hash, listUnreadable func([]object.Hash) ([]object.Hash, error)) error {
	return u.checkObjects(ctx, commits, commits, objectSet{}, listUnreadable)
}

// checkObjects passes required, and the objects of the values that commits change, to listUnreadable in batches. It omits those in listed.
func (u *Uploader) checkObjects(ctx context.Context, required, commits []object.Hash, listed objectSet, listUnreadable func([]object.Hash) ([]object.Hash, error),
) (err error) {
	const batchSize = 1024
	var batch []object.Hash
	flush := func() error {
		unreadable, err := listUnreadable(batch)
		if batch = nil; err == nil && len(unreadable) > 0 {
			return failure.Errorf(ErrIncomplete, "%v: object %s is unreadable", ErrIncomplete, unreadable[0])
		}
		return err
	}
	require := func(hash object.Hash, _ object.Kind) error {
		if !listed.contains(hash) {
			listed.addObject(hash, object.Hash{})
			batch = append(batch, hash)
		}
		if len(batch) < batchSize {
			return nil
		}
		return flush()
	}
	for index := 0; err == nil && index < len(required); index++ {
		err = require(required[index], object.KindBlob)
	}
	for index := 0; err == nil && index < len(commits); index++ {
		err = objectwalk.WalkChangedValues(ctx, u.Local.Reader, commits[index], value.IgnoreReplaced(require), require)
	}
	if err != nil {
		return err
	}
	return flush()
}

// readTables calls visit, one call at a time and in order, with the table of each of written that is readable. It reads from only, or if
// that is nil from a usable server that has acknowledged the slice.
func (u *Uploader) readTables(ctx context.Context, written []*WrittenSlice, only *target, visit func(*WrittenSlice, []pack.Entry)) error {
	const batchSize = 32
	for batch := range slices.Chunk(written, batchSize) {
		tables := make([][]pack.Entry, len(batch))
		var group sync.WaitGroup
		for index, next := range batch {
			for _, t := range u.targets {
				if t == only || only == nil && next.Acknowledged[t.index] && t.getError() == nil {
					group.Go(func() { tables[index] = readTable(ctx, t, next.Address) })
					break
				}
			}
		}
		group.Wait()
		for index, entries := range tables {
			if len(entries) > 0 {
				visit(batch[index], entries)
			}
		}
	}
	return context.Cause(ctx)
}

// readTable returns the table of the slice at address, or nil after any failure.
func readTable(ctx context.Context, t *target, address slice.Address) (entries []pack.Entry) {
	ctx, cancel := joinContexts(ctx, t.ctx)
	defer cancel()
	header, err := t.Packs.ReadHeader(ctx, address)
	if err != nil {
		return nil
	}
	data, err := t.Packs.ReadRange(ctx, address, address.GetRecordsOffset()+header.GetRecordsLength(), header.TableLength, func(data []byte) error {
		_, err := header.DecodeTable(data)
		return err
	})
	if err == nil {
		entries, _ = header.DecodeTable(data) // checked above
	}
	return entries
}

func getObjectsDigest(hashes []object.Hash) codec.ID {
	data := make([]byte, 0, len(hashes)*object.HashSize)
	for _, hash := range hashes {
		data = append(data, hash[:]...)
	}
	return codec.ComputeDigest(data)
}

// listUnreadable returns those of hashes of which t has no intact copy.
func (u *Uploader) listUnreadable(ctx context.Context, t *target, hashes []object.Hash) ([]object.Hash, error) {
	digest := getObjectsDigest(hashes)
	if len(hashes) == 0 || u.isVerified(digest, t.index) {
		return nil, nil
	}
	ctx, cancel := joinContexts(ctx, t.ctx)
	defer cancel()
	unreadable, err := t.ListUnreadable(ctx, hashes)
	if err == nil && len(unreadable) == 0 {
		u.recordReadBack(digest, t.index)
	}
	return unreadable, err
}

// listUnreadableOnAny returns those of hashes of which some usable server has no intact copy. A server that fails is no longer usable.
func (u *Uploader) listUnreadableOnAny(ctx context.Context, hashes []object.Hash) ([]object.Hash, error) {
	var group sync.WaitGroup
	lists := make([][]object.Hash, len(u.targets))
	for _, t := range u.targets {
		if t.getError() == nil {
			group.Go(func() {
				var err error
				if lists[t.index], err = u.listUnreadable(ctx, t, hashes); err != nil {
					t.fail(err)
				}
			})
		}
	}
	group.Wait()
	return slices.Concat(lists...), u.checkUsable()
}
