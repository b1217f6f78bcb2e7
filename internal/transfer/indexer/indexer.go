// Package indexer maintains the catalog, the object index, the ancestry index and the key index of one server of a remote.
//
// Any number of clients may run it at once, and be killed at any point. Its cost follows the pushes since the last update: it
// reads the change feeds, the new entries of the records that those name, and the tables of the new slices.
package indexer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/transport"
)

// maxFullMergeCount bounds the entries of an index that an update without a time limit merges whole, so that a lookup reads one run.
const maxFullMergeCount = 16 << 10

// Above maxUnmergedRunCount runs for a hash, an update without a time limit merges before it adds a batch. One merge step for each
// batch cannot keep up with a long backlog, and each lookup of a slice reads every run.
const maxUnmergedRunCount = 16

// Options are the parameters of Update.
type Options struct {
	// Duration, if not 0, is the time after which no further batch or merge begins. With 0, and with Verifies, the slices that had no
	// intact copy are tried again.
	Duration time.Duration
	// ListsRecords also indexes the moves that have no note, such as those of a killed writer. It reads the end of every record.
	ListsRecords bool
	// Verifies reads the whole index, and replaces what is corrupt.
	Verifies bool
	// Slices are indexed although no move may reach them. They must be durable on the server.
	Slices []slice.Address
}

// update is one call of Update.
type update struct {
	Options
	session *replica.Session
	member  *replica.Member
	// members are those from which slices are read.
	members []*replica.Member
	reader  *download.Reader
	index   *objectindex.Index
	// hasReadFeeds is set once a batch has the result, so that a busy remote does not prolong the update.
	hasReadFeeds bool
	// races counts the consecutive batches that have not counted.
	races *replica.Retry
	// sliceLimit bounds the next batch. It starts low, so that a slow link completes one.
	sliceLimit int
	// roundLimit, if not 0, bounds the slices that the next batch looks up at once.
	roundLimit int
	// commitLimit is that of the last work on the key index, or 0.
	commitLimit int
	// lastSliceCount is that of the update's last batch. An empty batch follows a long one, as every update reads the last for its progress.
	lastSliceCount int
	// hasVerifiedAncestry and hasTruncated limit each of those steps on the ancestry index to one.
	hasVerifiedAncestry, hasTruncated bool
	// plan is nil unless the last segment of the ancestry index has left work.
	plan      *ancestryPlan
	downloads downloads
}

// Update adds the slices that the accepted moves of m reach to its object index, repairs the gaps of that, and does the merges that are
// due. It reads slices from either server. It belongs into a step on m, and reports whether options.Duration has left work.
func Update(ctx context.Context, session *replica.Session, m *replica.Member, options Options) (hasMore bool, err error) {
	members := []*replica.Member{m}
	if peer := m.GetPeer(); peer != nil && peer.GetError() == nil {
		members = append(members, peer)
	}
	u := &update{Options: options, session: session, member: m, members: members, reader: download.NewReader(session, members...), sliceLimit: firstSliceLimit}
	defer u.downloads.close()
	if hasMore, err = u.run(ctx); errors.Is(err, catalog.ErrCorrupt) {
		// No run has a cursor in the new catalog, so the merges delete them all.
		if err = m.Client.Delete(ctx, m.Files.GetPath(catalog.Path)); err == nil {
			u.hasReadFeeds = false
			hasMore, err = u.run(ctx)
		}
	}
	if errors.Is(err, catalog.ErrCorrupt) { // The next update starts again. A derived file is no loss of data.
		err = failure.Errorf(failure.ErrUnreachable, "%s again, directly after its rebuild", err.Error())
	}
	if err != nil {
		return false, fmt.Errorf("update the object index: %w", err)
	}
	return hasMore, nil
}

// GetLag returns the bytes of the change feeds of m that its object index does not cover, plus the same for each slice that is known to remain.
func GetLag(ctx context.Context, m *replica.Member) (byteCount int64, err error) {
	index, err := catalog.OpenIndex(ctx, m, true)
	if err != nil {
		return 0, err
	}
	progress, err := catalog.ReadProgress(ctx, m, index.GetCursor())
	if err != nil && !errors.Is(err, catalog.ErrCorrupt) {
		return 0, err
	}
	return progress.MeasureLag(ctx, m)
}

func (u *update) run(ctx context.Context) (hasMore bool, err error) {
	now := u.session.Config.Environment.Now
	startTime := now()
	if u.index, err = catalog.OpenIndex(ctx, u.member, true); err != nil {
		return false, err
	} else if u.index.ReduceCache(); u.Verifies {
		_, err = u.index.Verify(ctx)
	}
	for hasMore = true; err == nil && hasMore; {
		if u.Duration > 0 || u.index.GetStats().MaxRunsPerHash <= maxUnmergedRunCount || !u.index.IsMergeDue() {
			hasMore, err = u.extendIndex(ctx)
		}
		if err == nil && u.index.IsMergeDue() {
			err = u.runWrite(ctx, func() error { return u.index.MergeStep(ctx) })
			hasMore = true
		}
		if hasMore { // The downloader has read the former object index.
			u.downloads.close()
		}
		if err == nil && !hasMore {
			hasMore, err = u.extendAncestry(ctx)
		}
		if err == nil && !hasMore {
			hasMore, err = u.extendKeys(ctx)
		}
		if u.Duration > 0 && now().Sub(startTime) >= u.Duration {
			break
		}
	}
	// The time limit must not leave an index unverified.
	if err == nil && hasMore && u.Verifies && !u.hasVerifiedAncestry {
		_, err = u.extendAncestry(ctx)
	}
	if err == nil && hasMore && u.Verifies && u.commitLimit == 0 {
		_, err = u.extendKeys(ctx)
	}
	if err == nil && !hasMore && u.Duration == 0 {
		if stats := u.index.GetStats(); stats.MaxRunsPerHash > 1 && stats.EntryCount <= maxFullMergeCount {
			err = u.runWrite(ctx, func() error { return u.index.MergeAll(ctx) })
		}
		err = cmp.Or(err, u.index.RemoveSuperseded(ctx))
	}
	return hasMore, err
}

func (u *update) runWrite(ctx context.Context, write func() error) error {
	if err := u.member.Files.ProbeStorage(ctx); err != nil {
		return err
	}
	return write()
}

// extendIndex does one piece of work, and reports whether it has found any.
func (u *update) extendIndex(ctx context.Context) (hasWorked bool, err error) {
	if gap, found, err := u.index.FindGap(ctx); err != nil {
		return false, err
	} else if found {
		return true, u.indexBatches(ctx, gap.From, gap.EndOffset)
	}
	cursor := u.index.GetCursor()
	if next, found, err := catalog.ReadNext(ctx, u.member, cursor); err != nil {
		return false, err
	} else if found {
		// Its author has not finished. The fsync of another append makes it durable.
		if err := u.appendToCatalog(ctx, []byte{'\n'}); err != nil {
			return false, err
		}
		return true, u.indexBatches(ctx, cursor, next.End.Offset)
	}
	previous, err := catalog.ReadProgress(ctx, u.member, cursor)
	if err != nil {
		return false, err
	}
	batch := catalog.Batch{Base: cursor, Nonce: u.member.Random.GenerateID(), Progress: previous}
	if !u.hasReadFeeds {
		if err := batch.ReadFeeds(ctx, u.member, u.ListsRecords); err != nil {
			return false, err
		}
		for _, address := range u.Slices {
			batch.Links = append(batch.Links, slice.Link{Address: address})
		}
		if u.Verifies || u.Duration == 0 {
			batch.Links, batch.Unreadable = slices.Concat(batch.Links, batch.Unreadable), nil
		}
	}
	entries, err := u.planBatch(ctx, &batch)
	if err != nil || (len(batch.Slices) == 0 && reflect.DeepEqual(batch.Progress, previous) && u.lastSliceCount <= firstSliceLimit) {
		u.hasReadFeeds = true
		return false, err
	}
	if err := u.appendToCatalog(ctx, batch.Encode()); err != nil {
		return false, err
	}
	accepted, found, err := catalog.ReadNext(ctx, u.member, cursor)
	if err != nil {
		return false, err
	} else if !found || accepted.Nonce != batch.Nonce {
		// Another client's batch has won, or the append was torn.
		if u.races == nil {
			u.races = u.member.StartRetry()
		}
		return true, u.races.WaitAfterRace(ctx)
	}
	u.hasReadFeeds, u.races, u.lastSliceCount = true, nil, len(batch.Slices)
	return true, u.index.Add(ctx, cursor, accepted.End, entries)
}

// appendToCatalog repeats a failed append, as only the first of equal batches counts.
func (u *update) appendToCatalog(ctx context.Context, data []byte) error {
	return u.runWrite(ctx, func() error {
		for retry := u.member.StartRetry(); ; {
			_, err := u.member.Client.RunBatch(ctx, 0, transport.Request{
				Operation: transport.OperationAppend, Path: u.member.Files.GetPath(catalog.Path), Data: data, CreatesParent: true,
			})
			if err == nil {
				return nil
			} else if err = retry.WaitAfterFailure(ctx, err); err != nil {
				return err
			}
		}
	})
}

// indexBatches adds the next batches after from to the index, up to the one that ends at endOffset.
func (u *update) indexBatches(ctx context.Context, from objectindex.Cursor, endOffset int64) error {
	var entries []objectindex.Entry
	to := from
	for sliceCount := 0; to.Offset < endOffset && sliceCount < u.sliceLimit && len(entries) < getMaxEntryCount(); sliceCount++ {
		batch, found, err := catalog.ReadNext(ctx, u.member, to)
		if err != nil {
			return err
		} else if !found || batch.End.Offset > endOffset {
			return catalog.ErrCorrupt
		}
		tables, err := u.reader.ReadHeaders(ctx, batch.Slices)
		if err == nil {
			err = u.reader.ReadEntries(ctx, tables)
		}
		if err != nil {
			return err
		}
		for _, table := range tables {
			if !table.HasEntries { // Only a new catalog can list it as unreadable.
				return cmp.Or(u.reader.GetFailure(), catalog.ErrCorrupt)
			}
			entries = appendEntries(entries, table)
		}
		to, sliceCount = batch.End, sliceCount+len(tables)
	}
	u.raiseSliceLimit()
	return u.index.Add(ctx, from, to, entries)
}
