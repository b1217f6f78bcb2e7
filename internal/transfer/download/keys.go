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

// maxIndexedNodeSize and maxTracedNodeSize bound the commits and tree nodes of a slice that are read for the key index, and for one key.
const maxIndexedNodeSize, maxTracedNodeSize = 256 << 10, 32 << 10

// partHeaderCost is added to the nodes of each part of an upload, for the request that reads its header.
const partHeaderCost = 16 << 10

// OpenKeyIndex returns the key index of m.
func (d *Downloader) OpenKeyIndex(ctx context.Context, m *replica.Member) (*keyindex.Index, error) {
	readFile := func(ctx context.Context, name string, offset, length int64) ([]byte, error) {
		return ReadAncestryFile(ctx, m, name, offset, length)
	}
	return keyindex.Open(ctx, keyindex.Server{
		Transport: catalog.IndexClient{Client: m.Client}, Path: m.Files.GetPath(keyindex.Directory), ReadCommits: d.readCommitsAt,
		ReadNodes: func(ctx context.Context, entries []objectindex.Entry) error {
			return d.readNodesAt(ctx, entries, maxTracedNodeSize, 0)
		},
		OpenAncestry: func(ctx context.Context) (*ancestry.Index, error) {
			manifest, err := readFile(ctx, ManifestName, 0, 0)
			return ancestry.Open(manifest, readFile, d), err
		},
	})
}

// QueryKeys implements keyindex.Remote.
func (d *Downloader) QueryKeys(ctx context.Context, query func(context.Context, *keyindex.Index) error) (isAnswered bool) {
	r, _, err := d.start(ctx)
	if err != nil {
		return false
	}
	for index, s := range r.servers {
		isContradicted := false
		isAnswered = d.queryServerKeys(ctx, r, s, func(ctx context.Context, opened *keyindex.Index) error {
			if index+1 < len(r.servers) && !r.servers[index+1].hasFailed.Load() {
				opened.QueryPeer = func(ctx context.Context, query func(context.Context, *keyindex.Index) error) bool {
					return d.queryServerKeys(ctx, r, r.servers[index+1], query)
				}
			}
			err := query(ctx, opened)
			isContradicted = errors.Is(err, keyindex.ErrContradicted)
			return err
		})
		if isAnswered || isContradicted || ctx.Err() != nil {
			break
		}
	}
	return isAnswered
}

func (d *Downloader) queryServerKeys(ctx context.Context, r *Reader, s *server, query func(context.Context, *keyindex.Index) error) (isAnswered bool) {
	_ = r.run(ctx, s, func(ctx context.Context) error { // r records the failure
		opened, err := d.OpenKeyIndex(ctx, s.member)
		if err == nil {
			err = query(ctx, opened)
		}
		if isAnswered = err == nil; ctx.Err() != nil || errors.Is(err, failure.ErrUnreachable) {
			return err
		}
		return nil // The server still has its objects.
	})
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
func (d *Downloader) FetchNodes(ctx context.Context, commits []object.Hash, bulkSize int64) (map[object.Hash]objectindex.Location, error) {
	locations, err := d.Locate(ctx, commits)
	if err != nil {
		return nil, err
	}
	entries := sliceutil.Map(commits, func(hash object.Hash) objectindex.Entry {
		return objectindex.Entry{Hash: hash, Location: locations[hash]}
	})
	return locations, d.readNodesAt(ctx, entries, maxIndexedNodeSize, bulkSize)
}

// storedRecords are the first length bytes of the records of a slice.
type storedRecords struct {
	address slice.Address
	length  int64
}

// readNodesAt stores the commits of the slices that have entries, and their tree nodes if both have at most maxSize bytes. It also stores the
// nodes of the first larger uploads, up to bulkSize bytes in all. It keeps the links, by which a lookup finds the parents.
func (d *Downloader) readNodesAt(ctx context.Context, entries []objectindex.Entry, maxSize, bulkSize int64) error {
	r, f, err := d.start(ctx)
	if err != nil {
		return err
	}
	// The marker and the header of a slice precede its commits, so one request reads both.
	isRequested := map[slice.Address]bool{}
	var extents []*Extent
	var tables []*Table
	for _, entry := range entries {
		partial := catalog.GetPartialAddress(entry.Location)
		if start := (slice.Address{Pack: partial.Pack, Offset: partial.Offset}); entry.Length > 0 && !isRequested[start] {
			t := &Table{}
			extents = append(extents, &Extent{Address: partial, Length: entry.Offset, Consume: func(data []byte) (err error) {
				if t.Address, _ = slice.DecodeMarker(data); t.Address.IsZero() {
					return errRejectedCopy
				}
				t.Header, err = slice.DecodeHeader(t.Address, data)
				return err
			}})
			isRequested[start], tables = true, append(tables, t)
		}
	}
	if err := r.Read(ctx, extents); err != nil {
		return err
	}
	tables = slices.DeleteFunc(tables, func(t *Table) bool { return t.Header == nil })
	bulkTables, err := selectBulkTables(ctx, r, tables, maxSize, bulkSize)
	if err != nil {
		return err
	}
	lengths := map[slice.Address]int64{}
	for _, t := range tables {
		f.addCommitLinks(slices.DeleteFunc(sliceutil.Map(t.Header.Links, Target{Link: slice.Link{Address: t.Address}}.Follow), Target.IsFallback))
		if lengths[t.Address] = getNodeEnd(t); lengths[t.Address] > maxSize {
			lengths[t.Address] = t.Header.CommitLength
		}
	}
	for _, t := range bulkTables {
		lengths[t.Address] = getNodeEnd(t)
	}
	extents = nil
	for _, t := range slices.Concat(tables, bulkTables) {
		stored := storedRecords{t.Address, lengths[t.Address]}
		delete(lengths, t.Address)
		if _, isStored := d.largeReads.Load(stored); isStored || stored.length == 0 {
			continue
		}
		extents = append(extents, &Extent{Address: t.Address, Offset: t.Address.GetRecordsOffset(), Length: stored.length, Consume: func(data []byte) error {
			err := visitRecords(data, func(entry pack.Entry, record []byte) error { return d.Cache.WriteRecord(entry.Hash, record) })
			if err == nil && stored.length > maxTracedNodeSize {
				d.largeReads.Store(stored, nil)
			}
			return err
		}})
	}
	return r.Read(ctx, extents)
}

// getNodeEnd returns the length of the commits and tree nodes of t, which has a header.
func getNodeEnd(t *Table) int64 { return t.Header.CommitLength + t.Header.NodeLength }

// selectBulkTables returns the slices of the first of uploads that have parts or more than minSize bytes of nodes, until those have
// bulkSize bytes of nodes. It omits an upload that does not fit, and the parts that only another part links to.
func selectBulkTables(ctx context.Context, r *Reader, uploads []*Table, minSize, bulkSize int64) (selected []*Table, _ error) {
	var addresses []slice.Address
	partCounts := make([]int, len(uploads))
	for index, upload := range uploads {
		links := slices.DeleteFunc(slices.Clone(upload.Header.Links), func(link slice.Link) bool { return !link.IsPart() || Target{Link: link}.IsFallback() })
		if int64(len(addresses)+len(links))*partHeaderCost <= bulkSize {
			partCounts[index], addresses = len(links), append(addresses, sliceutil.Map(links, func(link slice.Link) slice.Address { return link.Address })...)
		}
	}
	parts, err := r.ReadHeaders(ctx, addresses)
	for index, upload := range uploads {
		tables := slices.DeleteFunc(append([]*Table{upload}, parts[:partCounts[index]]...), func(t *Table) bool { return t.Header == nil })
		var size int64
		for _, t := range tables {
			size += getNodeEnd(t)
		}
		if parts = parts[partCounts[index]:]; (len(tables) > 1 || size > minSize) && size <= bulkSize {
			selected, bulkSize = append(selected, tables...), bulkSize-size
		}
	}
	return selected, err
}
