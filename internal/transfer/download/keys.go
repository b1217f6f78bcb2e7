package download

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/keyindex"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// maxNodeSectionSize bounds the commits and tree nodes of a slice that FetchNodes reads.
const maxNodeSectionSize = 256 << 10

// OpenKeyIndex returns the key index of m.
func (d *Downloader) OpenKeyIndex(ctx context.Context, m *replica.Member) (*keyindex.Index, error) {
	readFile := func(ctx context.Context, name string, offset, length int64) ([]byte, error) {
		return ReadAncestryFile(ctx, m, name, offset, length)
	}
	return keyindex.Open(ctx, keyindex.Server{
		Transport: catalog.IndexClient{Client: m.Client}, Path: m.Files.GetPath(keyindex.Directory), ReadCommits: d.readCommitsAt,
		OpenAncestry: func(ctx context.Context) (*ancestry.Index, error) {
			manifest, err := readFile(ctx, ManifestName, 0, 0)
			return ancestry.Open(manifest, readFile, d), err
		},
	})
}

// QueryKeys implements keyindex.Remote. Only the servers of a pair have indexes.
func (d *Downloader) QueryKeys(ctx context.Context, query func(context.Context, *keyindex.Index) error) (isAnswered bool) {
	if len(d.session.Members) < 2 {
		return false
	}
	r, _, err := d.start(ctx)
	for index := 0; err == nil && !isAnswered && index < len(r.servers); index++ {
		err = r.run(ctx, r.servers[index], func(ctx context.Context) error {
			opened, err := d.OpenKeyIndex(ctx, r.servers[index].member)
			if err == nil {
				err = query(ctx, opened)
			}
			if isAnswered = err == nil; ctx.Err() != nil || errors.Is(err, failure.ErrUnreachable) {
				return err
			}
			return nil // The server still has its objects.
		})
	}
	return isAnswered
}

// readCommitsAt implements keyindex.Server.ReadCommits. It reports no finding, since a location names no side file.
func (d *Downloader) readCommitsAt(ctx context.Context, entries []objectindex.Entry) error {
	r, _, err := d.start(ctx)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry objectindex.Entry) bool { return !d.NeedsDownload(entry.Hash) })
	return r.Read(ctx, sliceutil.Map(entries, func(entry objectindex.Entry) *Extent {
		return &Extent{Address: catalog.GetPartialAddress(entry.Location), Offset: entry.Offset, Length: int64(entry.Length), Consume: func(record []byte) error {
			if hash, base := pack.IdentifyRecord(record); hash != entry.Hash || !base.IsZero() {
				return errRejectedCopy
			}
			return d.Cache.WriteRecord(entry.Hash, record)
		}}
	}))
}

// FetchNodes implements keyindex.Source.
func (d *Downloader) FetchNodes(ctx context.Context, commits []object.Hash) (map[object.Hash]objectindex.Location, error) {
	locations, err := d.Locate(ctx, commits)
	if err != nil {
		return nil, err
	}
	r, _, err := d.start(ctx)
	if err != nil {
		return nil, err
	}
	// The marker and the header of a slice precede its commits, so one request reads both.
	isRequested := map[slice.Address]bool{}
	var extents []*Extent
	var tables []*Table
	for _, hash := range commits {
		location, found := locations[hash]
		if partial := catalog.GetPartialAddress(location); found && !isRequested[partial] {
			t := &Table{}
			extent := &Extent{Address: partial, Length: location.Offset, Consume: func(data []byte) (err error) {
				t.Address, _ = slice.DecodeMarker(data)
				if t.Address.IsZero() || catalog.GetPartialAddress(catalog.GetMarkerLocation(t.Address)) != partial {
					return errRejectedCopy
				}
				t.Header, err = slice.DecodeHeader(t.Address, data)
				return err
			}}
			isRequested[partial], extents, tables = true, append(extents, extent), append(tables, t)
		}
	}
	if err := r.Read(ctx, extents); err != nil {
		return nil, err
	}
	extents = nil
	for _, t := range tables {
		if t.Header == nil {
			continue
		}
		length := t.Header.CommitLength + t.Header.NodeLength
		if length > maxNodeSectionSize {
			length = t.Header.CommitLength
		}
		extents = append(extents, &Extent{Address: t.Address, Offset: t.Address.GetRecordsOffset(), Length: length, Consume: func(data []byte) error {
			return visitRecords(data, func(entry pack.Entry, record []byte) error { return d.Cache.WriteRecord(entry.Hash, record) })
		}})
	}
	return locations, r.Read(ctx, extents)
}
