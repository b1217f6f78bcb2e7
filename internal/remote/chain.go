package remote

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// sliceContent collects the records of one slice.
type sliceContent struct {
	// data begins with room for a marker. commits is appended to it at the end.
	data, commits []byte
	entries       []pack.Entry
	// commitIndexes are the entries whose offsets are relative to commits.
	commitIndexes []int
	isPart        bool
	// dependencies are those of the slice's header.
	dependencies []Link
}

func (c *sliceContent) getSize() int { return len(c.data) + len(c.commits) }

// encode returns the two appends of the slice, each with room for a marker.
func (c *sliceContent) encode(header []byte) (data, index []byte) {
	for _, entryIndex := range c.commitIndexes {
		c.entries[entryIndex].Offset += int64(len(c.data) - markerSize)
	}
	return append(c.data, c.commits...), slices.Concat(make([]byte, markerSize), header, pack.EncodeTable(c.entries))
}

func (c *sliceContent) getPartLink(slice lengthlog.Slice) Link {
	return Link{Slice: slice, HasCommits: len(c.commits) > 0}
}

// chainWriter turns a stream of records into slices: parts without dependencies, written in
// parallel, and then one slice that depends on them.
type chainWriter struct {
	upload  *upload
	content *sliceContent
	group   *errgroup.Group
	parts   []*Link
	ctx     context.Context
}

// A recordSource passes records to chainWriter.add. The context ends when a part fails.
type recordSource func(ctx context.Context, chain *chainWriter) error

// writeChain writes the records of source. getHeader is called after source, and returns the header
// of the last slice without the links to its parts. The slices are proved, but not committed.
func (u *upload) writeChain(ctx context.Context, source recordSource, getHeader func() Header) (lengthlog.Slice, []byte, error) {
	chain := &chainWriter{upload: u}
	chain.group, chain.ctx = errgroup.WithContext(ctx)
	chain.startContent()
	err := source(chain.ctx, chain)
	// The failure of a part is the cause of the source's error, not its effect.
	if partErr := chain.group.Wait(); partErr != nil {
		err = partErr
	}
	if err != nil {
		return lengthlog.Slice{}, nil, err
	}
	header := getHeader()
	header.CommitLength = int64(len(chain.content.commits))
	for _, part := range chain.parts {
		header.Dependencies = append(header.Dependencies, *part)
	}
	chain.content.dependencies = header.Dependencies
	encoded := header.encode()
	if len(encoded) > lengthlog.MaxHeaderLength {
		return lengthlog.Slice{}, nil, failure.Errorf(failure.ErrInvalid,
			"a push of %d parts exceeds the slice header limit of %d bytes; push an earlier commit first", len(chain.parts), lengthlog.MaxHeaderLength)
	}
	lane, err := u.acquireLane(ctx)
	if err != nil {
		return lengthlog.Slice{}, nil, err
	}
	u.announce(chain.content)
	slice, err := u.writeSlice(ctx, lane, chain.content, encoded)
	return slice, encoded, err
}

// announce adds content to the planned bytes.
func (u *upload) announce(content *sliceContent) {
	if !u.isAnnounced {
		u.server.environment.OnProgress(0, u.planned.add(int64(content.getSize()-markerSize), 0))
	}
}

func (w *chainWriter) startContent() {
	// Pages that are never written cost nothing, so the buffer has room for a last large record.
	size := w.getSizeLimit()
	w.content = &sliceContent{data: make([]byte, markerSize, markerSize+size+size/4)}
}

// add adds an object, whose record appendRecord appends to a buffer.
func (w *chainWriter) add(hash object.Hash, kind object.Kind, appendRecord func([]byte) ([]byte, error)) (err error) {
	if len(w.content.entries) > 0 && w.content.getSize() >= w.getSizeLimit() {
		if err := w.startPart(); err != nil {
			return err
		}
	}
	return w.content.add(hash, kind, appendRecord)
}

// getSizeLimit returns the size at which the current slice becomes a part. The first is larger, as a
// push that fits in it takes a third of the requests. The next two are smaller, so that the lanes do
// not all wait at the same time.
func (w *chainWriter) getSizeLimit() int {
	size := w.upload.server.environment.Sizes.Part
	switch count := len(w.parts); count {
	case 0:
		return 2 * size
	case 1, 2:
		return size * count / laneCount
	}
	return size
}

func (c *sliceContent) add(hash object.Hash, kind object.Kind, appendRecord func([]byte) ([]byte, error)) (err error) {
	buffer, base := &c.data, markerSize
	if kind == object.KindCommit {
		buffer, base = &c.commits, 0
		c.commitIndexes = append(c.commitIndexes, len(c.entries))
	}
	start := len(*buffer)
	if *buffer, err = appendRecord(*buffer); err != nil {
		return err
	}
	c.entries = append(c.entries, pack.Entry{Hash: hash, Offset: int64(start - base), Length: len(*buffer) - start})
	return nil
}

func (w *chainWriter) startPart() error {
	lane, err := w.upload.acquireLane(w.ctx)
	if err != nil {
		return err
	}
	content, link := w.content, &Link{}
	content.isPart, w.parts = true, append(w.parts, link)
	w.upload.announce(content)
	w.group.Go(func() error {
		header := Header{CommitLength: int64(len(content.commits))}
		slice, err := w.upload.writeSlice(w.ctx, lane, content, header.encode())
		if err != nil {
			return err
		}
		*link = content.getPartLink(slice)
		if err := w.upload.commitIfDue(w.ctx); !errors.Is(err, errUploadStopped) {
			return err
		}
		return nil
	})
	w.startContent()
	return nil
}
