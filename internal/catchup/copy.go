package catchup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// CopyClosure returns nil once the target provably has every slice that links reach. It appends no entry.
func (c *Copier) CopyClosure(ctx context.Context, links []slice.Link) error {
	defer c.releaseLease()
	closure, err := c.walkClosure(ctx, Walk{SelectLinks: c.selectUnproven, Visit: func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
		return c.copySlices(ctx, addresses, nil)
	}}, links)
	for _, link := range links {
		if err == nil && !closure.IsComplete(link.Address) {
			err = newNoCopyError(closure[link.Address])
		}
	}
	return err
}

func newNoCopyError(address slice.Address) error { return fmt.Errorf("%s: %w", address, ErrNoCopy) }

func (c *Copier) loadAbsent(ctx context.Context) (err error) {
	if c.Absent == nil {
		c.Absent, err = ReadAbsent(ctx, c.target)
	}
	return err
}

func (c *Copier) walkClosure(ctx context.Context, walk Walk, roots []slice.Link) (Closure, error) {
	if err := c.loadAbsent(ctx); err != nil {
		return nil, err
	}
	if len(c.isComplete) > 4*c.WindowSize {
		clear(c.isComplete) // the target's records are the evidence
	}
	closure, err := walk.Run(ctx, roots)
	for address := range closure {
		c.isComplete[address] = closure.IsComplete(address)
	}
	return closure, err
}

func (c *Copier) selectUnproven(ctx context.Context, links []slice.Link) ([]slice.Link, error) {
	links, err := SelectUnproven(ctx, c.target, c.Absent, slices.DeleteFunc(links, func(link slice.Link) bool { return c.isComplete[link.Address] }))
	for _, link := range links {
		c.selectLeasedRef(link.Ref, link.Sequence)
	}
	return links, err
}

// SelectUnproven removes from links those whose address an accepted move on m names, and the replaced ones. Only such a move proves a closure: a slice is
// uploaded before its links are checked, and one commit can be in two slices.
func SelectUnproven(ctx context.Context, m *replica.Member, absent *Absent, links []slice.Link) ([]slice.Link, error) {
	var isProven sync.Map
	err := replica.RunShortRequests(ctx, m, links, func(ctx context.Context, link slice.Link) error {
		if link.Ref.IsZero() || absent.HasSlice(link.Address) {
			return nil
		}
		move, err := m.FindMove(ctx, commitlog.RefID{Digest: link.Ref, IsTag: link.IsTag}, link.Sequence)
		if move.Slice == link.Address {
			isProven.Store(link.Address, true)
		}
		return err
	})
	return slices.DeleteFunc(links, func(link slice.Link) bool {
		_, found := isProven.Load(link.Address)
		return found || absent.IsReplaced(link)
	}), err
}

// CopySlices writes to the target those of addresses, which are sorted by location, that no side file or range file there has. It
// follows no link, and returns the headers as RewriteRun does.
func (c *Copier) CopySlices(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
	defer c.releaseLease()
	c.initialBytes = c.CopiedBytes.Load()
	return c.copySlices(ctx, addresses, nil)
}

// copySlices makes each of addresses durable on the target, and returns its header, or nil if it has no intact copy. A copy that
// can stop begins with the lowest ranks.
func (c *Copier) copySlices(ctx context.Context, addresses []slice.Address, ranks map[slice.Address]int) ([]*slice.Header, error) {
	headers, err := c.findMirrored(ctx, addresses)
	if err != nil {
		return nil, err
	}
	runs, byteCount, err := c.planRuns(ctx, addresses, headers)
	if err != nil {
		return nil, err
	}
	if c.ShouldStop != nil {
		slices.SortStableFunc(runs, func(a, b Run) int { return ranks[a.Addresses[0]] - ranks[b.Addresses[0]] })
	} else { // Clients that copy the same backlog draw different orders, and find each other's files.
		for index, run := range runs {
			other := int(c.target.Random.DrawDuration(1<<62)) % (index + 1)
			runs[index], runs[other] = runs[other], run
		}
	}
	onProgress := c.session.Config.Environment.OnProgress
	onProgress(0, byteCount)
	c.pacer.RoundTripTime = c.target.Client.GetTiming().MinLatency
	err = c.pacer.ForEachRun(ctx, runs, func(run Run) error {
		if onProgress(0, -run.GetLength()); c.mustStop(false) { // each read announces its own bytes
			return ErrStopped
		}
		c.startedBytes.Add(run.GetLength())
		return c.copyRun(ctx, run.Addresses, headers[run.Index:][:len(run.Addresses)])
	})
	for index, header := range headers {
		if header != nil && len(header.Links) == 0 {
			c.isComplete[addresses[index]] = true // also after an error, so that the next call skips the finished parts
		}
	}
	return headers, err
}

// planRuns returns the runs of those of addresses whose header is nil, once c may copy them. It sets the headers of the slices that
// another holder of the lease has copied.
func (c *Copier) planRuns(ctx context.Context, addresses []slice.Address, headers []*slice.Header) (runs []Run, byteCount int64, err error) {
	isPresent := func(index int) bool { return headers[index] != nil }
	for mayCopy := false; !mayCopy && err == nil; {
		if !c.leaseDeadline.IsZero() {
			if err := replica.RunParallel(ctx, SplitRuns(addresses, isPresent), func(ctx context.Context, run Run) error {
				found, err := c.target.Files.GetPacks().FindCopies(ctx, run.Addresses)
				copy(headers[run.Index:], found)
				return err
			}); err != nil {
				return nil, 0, err
			}
		}
		runs, byteCount = SplitRuns(addresses, isPresent), 0
		for _, run := range runs {
			byteCount += run.GetLength()
		}
		mayCopy, err = c.acquireLease(ctx, byteCount)
	}
	return runs, byteCount, err
}

// findMirrored returns the headers of the slices that the target has acknowledged to their writer. No other bytes of a data file
// count, since they may be unsynced, or await the truncate of a paused rollback.
func (c *Copier) findMirrored(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
	headers, err := FindWholeSlices(ctx, c.session, c.target, addresses, func(address slice.Address) bool { return c.isMirrored[address] })
	if err == nil {
		err = c.hashFound(ctx, addresses, headers)
	}
	for _, header := range headers {
		for index := 0; header != nil && index < len(header.Links); index++ {
			if link := header.Links[index]; link.IsPart() {
				c.isMirrored[link.Address] = true
			}
		}
	}
	return headers, err
}

// hashFound applies HashesFound. It removes the header of each of addresses that the target has no intact copy of.
func (c *Copier) hashFound(ctx context.Context, addresses []slice.Address, headers []*slice.Header) error {
	var extents []*download.Extent
	for index, address := range addresses {
		if c.HashesFound && headers[index] != nil {
			headers[index], extents = nil, append(extents, &download.Extent{Address: address, Length: address.Length, Consume: func(data []byte) (err error) {
				headers[index], err = VerifySlice(address, data)
				return err
			}})
		}
	}
	return download.NewReader(c.session, c.target).Read(ctx, extents)
}

// AddAcknowledged states that the target has acknowledged the upload at address to this client, under the current snapshot.
func (c *Copier) AddAcknowledged(address slice.Address) { c.isMirrored[address] = true }

// FindWholeSlices returns the header of each of addresses that isSelected accepts, unless m lacks that header or the trailer.
func FindWholeSlices(ctx context.Context, session *replica.Session, m *replica.Member, addresses []slice.Address, isSelected func(slice.Address) bool,
) ([]*slice.Header, error) {
	headers, hasTrailer := make([]*slice.Header, len(addresses)), make([]bool, len(addresses))
	var extents []*download.Extent
	for index, address := range addresses {
		if !isSelected(address) {
			continue
		}
		extents = append(extents, &download.Extent{Address: address, Length: address.GetRecordsOffset(), Consume: func(data []byte) (err error) {
			headers[index], err = decodeHeader(address, data)
			return err
		}}, &download.Extent{Address: address, Offset: address.Length - slice.TrailerSize, Length: slice.TrailerSize, Consume: func(data []byte) error {
			if hasTrailer[index] = bytes.Equal(data, slice.EncodeTrailer(address)); !hasTrailer[index] {
				return failure.ErrCorrupt
			}
			return nil
		}})
	}
	err := download.NewReader(session, m).Read(ctx, extents)
	for index := range headers {
		if !hasTrailer[index] {
			headers[index] = nil
		}
	}
	return headers, err
}

func decodeHeader(address slice.Address, data []byte) (*slice.Header, error) {
	header, err := slice.DecodeHeader(address, data)
	if err != nil {
		return nil, err
	}
	return header, nil
}

// VerifySlice returns the header of the slice data, or nil and an error unless every byte is intact.
func VerifySlice(address slice.Address, data []byte) (*slice.Header, error) {
	if err := slice.Verify(address, data); err != nil {
		return nil, err
	}
	return decodeHeader(address, data)
}

// copyRun copies those of the consecutive addresses that no side file or range file has yet, and sets their headers.
func (c *Copier) copyRun(ctx context.Context, addresses []slice.Address, headers []*slice.Header) error {
	if c.MaxLeaseWait > 0 && c.plannedBytes <= c.MaxBytesWithoutLease { // A push waits longer for the search than for a small copy.
		written, err := c.RewriteRun(ctx, addresses)
		copy(headers, written)
		return err
	}
	found, err := c.target.Files.GetPacks().FindCopies(ctx, addresses)
	if err == nil {
		err = c.hashFound(ctx, addresses, found)
	}
	if err != nil {
		return err
	}
	copy(headers, found)
	for _, run := range SplitRuns(addresses, func(index int) bool { return found[index] != nil }) {
		written, err := c.RewriteRun(ctx, run.Addresses)
		if err != nil {
			return err
		}
		copy(headers[run.Index:], written)
	}
	return nil
}

// RewriteRun verifies the consecutive slices at addresses, from the source or else from the target itself, and writes them to the
// target by a replace. It returns their headers, with nil for a slice without an intact copy. It is safe for concurrent use.
func (c *Copier) RewriteRun(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
	byteCount := Run{Addresses: addresses}.GetLength()
	c.target.Files.GetPacks().PrepareCopy(ctx, addresses[0], byteCount)
	weight := min(byteCount, getMaxBufferedBytes())
	if err := c.buffers.Acquire(ctx, weight); err != nil {
		return nil, context.Cause(ctx)
	}
	defer c.buffers.Release(weight)
	data := make([]byte, byteCount)
	getRange := func(run Run) []byte { return data[run.Addresses[0].Offset-addresses[0].Offset:][:run.GetLength()] }
	headers, extents := make([]*slice.Header, len(addresses)), make([]*download.Extent, len(addresses))
	for _, m := range []*replica.Member{c.source, c.target} {
		if extents = extents[:0]; m == nil {
			continue
		}
		for index, address := range addresses {
			if headers[index] == nil {
				extents = append(extents, &download.Extent{Address: address, Length: address.Length, Consume: func(read []byte) (err error) {
					if headers[index], err = VerifySlice(address, read); err == nil {
						copy(getRange(Run{Addresses: addresses[index : index+1]}), read)
					}
					return err
				}})
			}
		}
		if err := download.NewPacedReader(c.session, m).Read(ctx, extents); err != nil {
			if m == c.source {
				err = WrapSourceError(err)
			}
			return nil, err
		}
	}
	for index, address := range addresses {
		if headers[index] == nil && c.Rebuild != nil {
			rebuilt, err := c.Rebuild(ctx, address)
			if err != nil {
				return nil, err
			}
			headers[index], _ = decodeHeader(address, rebuilt)
			copy(getRange(Run{Addresses: addresses[index : index+1]}), rebuilt)
		}
	}
	for _, run := range SplitRuns(addresses, func(index int) bool { return headers[index] == nil }) {
		if c.ReserveSpace != nil {
			if err := c.ReserveSpace(run.GetLength()); err != nil {
				return nil, err
			}
		}
		if err := c.writeRun(ctx, run.Addresses, getRange(run)); err != nil {
			return nil, err
		}
	}
	return headers, nil
}

var errTooLarge = failure.Errorf(failure.ErrInvalid, "the range file is too large for the link")

// writeRun writes data as one file, or in halves if no connection outlasts it.
func (c *Copier) writeRun(ctx context.Context, addresses []slice.Address, data []byte) error {
	var interruptionCount atomic.Int64
	err := c.target.Files.GetPacks().WriteCopy(ctx, addresses, data, func() error {
		if interruptionCount.Add(1) > 1 && len(addresses) > 1 {
			return errTooLarge
		}
		return nil
	})
	if half := len(addresses) / 2; errors.Is(err, errTooLarge) {
		size := Run{Addresses: addresses[:half]}.GetLength()
		if err := c.writeRun(ctx, addresses[:half], data[:size]); err != nil {
			return err
		}
		return c.writeRun(ctx, addresses[half:], data[size:])
	} else if err == nil {
		c.session.RecordReceived(0, int64(len(data)))
		c.CopiedBytes.Add(int64(len(data)))
	}
	return err
}
