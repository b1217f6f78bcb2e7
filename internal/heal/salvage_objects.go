package heal

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/transfer/upload"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// damagedSlice is what is left of a slice without an intact copy.
type damagedSlice struct {
	// header is nil if it is lost. hasTable is set if hashes are all objects of the slice, and not only the intact ones.
	header   *slice.Header
	hasTable bool
	hashes   []object.Hash
	// commits are those of hashes that are commits.
	commits []object.Hash
}

// addIntact notes the commits and links of an intact slice. It is safe for concurrent use.
func (s *salvage) addIntact(address slice.Address, header *slice.Header, entries []pack.Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	root := slice.Link{Address: address}
	for _, entry := range entries {
		if entry.Offset < header.CommitLength {
			root.Commit = slice.Abbreviate(entry.Hash)
			s.uploads[entry.Hash] = append(s.uploads[entry.Hash], address)
		} else if !entry.Base.IsZero() {
			s.isDelta[entry.Hash] = true
		}
	}
	if _, isLinked := s.links[address]; !isLinked {
		s.roots[address] = root
	}
	for _, link := range header.Links {
		if link.IsPart() {
			s.parts[address] = append(s.parts[address], link.Address)
		}
		if known := s.links[link.Address]; known.Ref.IsZero() && (known.Address.IsZero() || !known.IsPart()) {
			s.links[link.Address] = link
		}
	}
}

// addDamaged returns the header, or nil, of a slice of which the member has no intact copy. It is safe for concurrent use.
func (s *salvage) addDamaged(ctx context.Context, address slice.Address, addIntact func(slice.Address, []byte) error) (*slice.Header, error) {
	// No earlier pass has seen a slice that only a lost one links to.
	headers, err := s.copier.RewriteRun(ctx, []slice.Address{address})
	if err == nil && headers[0] != nil {
		headers, err = s.hashSlices(ctx, s.member, []slice.Address{address}, addIntact)
	}
	if err != nil {
		return nil, err
	} else if headers[0] != nil {
		return headers[0], nil
	}
	damaged, err := s.cacheSlice(ctx, address)
	if damaged.header != nil {
		s.addIntact(address, damaged.header, nil)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damaged[address] = damaged
	delete(s.roots, address)
	return damaged.header, err
}

// cacheSlice adds the intact records of the slice at address, from any member, to s.cache.
func (s *salvage) cacheSlice(ctx context.Context, address slice.Address) (*damagedSlice, error) {
	result := &damagedSlice{}
	addEntries := func(records []byte, entries []pack.Entry, isFromTable bool) (err error) {
		for _, entry := range entries {
			// A corrupt record can decode to another commit, so only a table or selectNamedCommits shows that one was pushed.
			if isCommit := entry.Offset < address.CommitLength; isCommit && isFromTable {
				result.hashes, result.commits = append(result.hashes, entry.Hash), append(result.commits, entry.Hash)
			} else if !isCommit && !entry.Hash.IsZero() {
				result.hashes = append(result.hashes, entry.Hash)
			}
			if end := entry.Offset + int64(entry.Length); end <= int64(len(records)) && err == nil {
				if hash, _ := pack.IdentifyRecord(records[entry.Offset:end]); hash == entry.Hash && !hash.IsZero() {
					err = s.cache.WriteRecord(hash, records[entry.Offset:end])
				}
			}
		}
		return err
	}
	data, _, err := s.reassemble(ctx, s.listMembers(), address, false)
	if err != nil {
		return result, err
	} else if data != nil {
		header, entries, records, _ := slice.Decode(address, data) // reassemble has verified it
		result.header, result.hasTable = header, true
		return result, addEntries(records, entries, true)
	}
	headers, err := newHeaderVisitor(s.session, s.listMembers()...)(ctx, []slice.Address{address})
	result.header = headers[0]
	var remains [][]byte
	var scanned []pack.Entry
	for _, m := range s.listMembers() {
		var copies [][]byte
		if err == nil {
			copies, err = readRemains(ctx, m, address)
		}
		remains = append(remains, copies...)
		for _, records := range copies {
			if _, _, entries := pack.FindTable(records); len(entries) > 0 {
				err = cmp.Or(err, addEntries(records, entries, true))
			} else {
				entries = scanRemains(address, records)
				scanned, err = append(scanned, entries...), cmp.Or(err, addEntries(records, entries, false))
			}
		}
	}
	named := selectNamedCommits(address, scanned, remains)
	result.hashes, result.commits = append(result.hashes, named...), append(result.commits, named...)
	return result, err
}

// readRemains returns what each file of m has of the slice at address, from its first record on. The last result joins its fragments.
func readRemains(ctx context.Context, m *replica.Member, address slice.Address) (copies [][]byte, _ error) {
	directory, err := m.Files.GetPacks().ListDirectory(ctx, packstore.GetDirectoryName(address.Pack))
	if err != nil {
		return nil, err
	}
	start := address.Offset + address.GetRecordsOffset()
	var joined []byte
	for _, file := range directory[address.Pack].Files {
		from, to := max(file.From, start), min(file.To, address.GetEnd())
		if from >= to {
			continue
		}
		extent, err := m.Files.ReadExtent(ctx, file.Path, from-file.From, to-from)
		if err != nil {
			return nil, err
		} else if from == start {
			copies = append(copies, extent.Data)
		}
		if !file.IsData() && (from > start || to < address.GetEnd()) {
			joined = append(joined, make([]byte, address.GetEnd()-start-int64(len(joined)))...)
			copy(joined[from-start:], extent.Data)
		}
	}
	return append(copies, joined), nil
}

// indexUnreached fills s.unreached and s.unreachedCommits.
func (s *salvage) indexUnreached(ctx context.Context) error {
	hasLostHeader := slices.ContainsFunc(slices.Collect(maps.Values(s.damaged)), func(damaged *damagedSlice) bool { return damaged.header == nil })
	for _, m := range s.listMembers() {
		// A side file can have a slice in a range that reached slices cover, so no pack is skipped.
		addresses, err := listUnreached(ctx, m, &storeWalk{isQueued: s.check.walk.isQueued})
		if err != nil {
			return err
		}
		reader := download.NewReader(s.session, m)
		tables, err := reader.ReadHeaders(ctx, addresses)
		if err = cmp.Or(err, reader.ReadEntries(ctx, tables)); err != nil {
			return err
		}
		for _, table := range tables {
			for _, entry := range table.Entries {
				if !slices.Contains(s.unreached[entry.Hash], table.Address) {
					s.unreached[entry.Hash] = append(s.unreached[entry.Hash], table.Address)
				}
				if hasLostHeader && m == s.member && entry.Offset < table.Address.CommitLength && !s.check.absent.HasSlice(table.Address) {
					s.unreachedCommits = append(s.unreachedCommits, entry.Hash)
				}
			}
		}
	}
	return nil
}

// restoreObjects checks the closures of records and heads, and keeps the other intact objects of the damaged slices.
func (s *salvage) restoreObjects(ctx context.Context, records []replica.Record, heads []backend.Head) (err error) {
	err = s.indexUnreached(ctx)
	if err == nil {
		err = s.check.findGaps(ctx, append(listHeads(records), sliceutil.Map(heads, func(head backend.Head) object.Hash { return head.Commit })...))
	}
	for _, damaged := range s.damaged {
		err = cmp.Or(err, replica.RunParallel(ctx, damaged.hashes, func(ctx context.Context, hash object.Hash) error {
			_, err := s.check.hasObject(ctx, hash)
			return err
		}))
	}
	return err
}

// cacheUnreached adds a slice that s.unreached has for hash to s.cache, and those of the bases of its delta.
func (s *salvage) cacheUnreached(ctx context.Context, hash object.Hash) error {
	for range pack.MaxDeltaDepth + 1 {
		for _, address := range s.unreached[hash] {
			if _, _, err := s.cache.Read(ctx, hash); err == nil || s.cache.ReadDelta(hash) != nil {
				break
			} else if _, err := s.cacheSlice(ctx, address); err != nil {
				return err
			}
		}
		if hash = pack.GetDeltaBase(s.cache.ReadDelta(hash)); hash.IsZero() {
			break
		}
	}
	return nil
}

// restoreObject adds hash to the substitute and returns its record, or nil if it has no copy. It is safe for concurrent use.
func (s *salvage) restoreObject(ctx context.Context, hash object.Hash) ([]byte, error) {
	s.mutex.Lock()
	isRestored, isSearched := s.isRestored[hash]
	s.mutex.Unlock()
	// The tree of a commit with intact values can have a node that was lost.
	if isCached, _ := s.cache.Has(hash); isSearched && !isRestored && !isCached {
		return nil, nil
	} else if err := s.cacheUnreached(ctx, hash); err != nil {
		return nil, err
	}
	// The check has met every other slice, so only a delta needs a search: that for its base.
	kind, body, err := s.cache.Read(ctx, hash)
	if err != nil && (s.isDelta[hash] || s.cache.ReadDelta(hash) != nil) {
		kind, body, err = s.downloader.Read(ctx, hash)
	}
	if source := s.healer.source; source != nil && failure.IsUnavailable(err) {
		kind, body, err = source.readObject(ctx, hash)
	}
	if err != nil && (!failure.IsUnavailable(err) || ctx.Err() != nil) {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRestored = s.isRestored[hash]; err != nil {
		s.isRestored[hash] = isRestored
		return nil, nil
	}
	record := pack.AppendRecord(nil, kind, body)
	if !isRestored {
		s.isRestored[hash], s.pendingSize = true, s.pendingSize+len(record)
		s.pending = append(s.pending, slice.Record{Hash: hash, Kind: kind, Data: record})
	}
	if s.pendingSize >= cmp.Or(s.session.Config.Environment.Sizes.Part, upload.DefaultPartSize) {
		err = s.flushSubstitute(ctx)
	}
	return record, err
}

func (s *salvage) flushSubstitute(ctx context.Context) error {
	if len(s.pending) == 0 {
		return nil
	}
	address, err := s.writeSlice(ctx, s.member, nil, s.pending)
	s.session.RecordSent(len(s.pending), address.Length)
	s.task.mutex.Lock()
	defer s.task.mutex.Unlock()
	s.totals[s.member].ReplacedCount++
	s.substitute, s.pending, s.pendingSize = append(s.substitute, slice.Link{Address: address}), nil, 0
	return err
}

// writeCommit adds a new commit, whose new tree nodes are in s.cache, to the substitute.
func (s *salvage) writeCommit(ctx context.Context, commit *object.Commit) (object.Hash, error) {
	hash, err := s.cache.Write(object.KindCommit, commit.Encode())
	return hash, cmp.Or(err, s.check.findGaps(ctx, []object.Hash{hash}))
}

// treeEditor reads through the check, which has no blobs, and writes to the cache, from which the check restores.
type treeEditor struct {
	object.Reader
	object.Writer
}

// applyIntactValues returns the tree base with the intact values of the readable leaves that root adds to it. It warns of the other
// values, and leaves out a leaf whose keys belong in a lost node of base.
func (s *salvage) applyIntactValues(ctx context.Context, base, root object.Hash) (object.Hash, error) {
	result := base
	err := tree.VisitReadableLeaves(ctx, s.check, root, base, func(nodes []object.Hash, added []value.Ref) error {
		var entries []tree.Entry
		for entry, err := range tree.Scan(ctx, s.check, nodes[len(nodes)-1], nil) {
			var hashes []object.Hash
			if err == nil && slices.Contains(added, entry.Value) {
				hashes, err = objectwalk.AppendValueObjects(ctx, s.check, nil, object.Reference{Hash: entry.Value.Hash, Kind: entry.Value.GetKind()})
			}
			isIntact := true
			for index := 0; err == nil && isIntact && index < len(hashes); index++ {
				isIntact, err = s.check.hasObject(ctx, hashes[index])
			}
			if err != nil {
				return err
			} else if !isIntact {
				s.member.Files.Warnf("loss accepted: the value %s of the key %q", entry.Value.Hash, entry.Key)
			} else if len(hashes) > 0 {
				entries = append(entries, tree.Entry{Key: slices.Clone(entry.Key), Value: entry.Value})
			}
		}
		edited, err := tree.Apply(ctx, treeEditor{s.check, s.cache}, result, pipeline.IterateSlice(entries))
		if err == nil {
			result = edited
		} else if !failure.IsUnavailable(err) {
			return err
		}
		return nil
	})
	return result, err
}

// visitOnce passes no address to visit twice, and gives a repeated one a header without links. A walk meets a slice for each move that
// names it. If that is restored or lost in between, a salvage would count its objects as intact, and still list it as replaced.
func visitOnce(visit visitor) visitor {
	isVisited := map[slice.Address]bool{}
	return func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
		newHeaders, err := visit(ctx, slices.DeleteFunc(slices.Clone(addresses), func(address slice.Address) bool { return isVisited[address] }))
		if err != nil {
			return nil, err
		}
		headers := make([]*slice.Header, len(addresses))
		for index, address := range addresses {
			if headers[index] = (&slice.Header{}); !isVisited[address] {
				isVisited[address], headers[index], newHeaders = true, newHeaders[0], newHeaders[1:]
			}
		}
		return headers, nil
	}
}
