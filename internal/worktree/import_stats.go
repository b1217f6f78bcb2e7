package worktree

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// getStatEntry returns the value of Record.Stats for a file that had version while it had digest. It covers the
// version, so it ceases to match whenever any command changes the file's entry in Record.Files. It also ceases to match
// once the remote has lost more objects than lostCount, since the file may then be the last copy of its value.
func getStatEntry(digest filetree.StatDigest, version value.Ref, lostCount int) value.Ref {
	// The entries of release 0.5 lack statEntryFormat, and may describe a file that was read during a write.
	const statEntryFormat = 2
	fields := slices.Concat([]byte{statEntryFormat}, digest[:], version.Hash[:])
	if lostCount > 0 {
		fields = binary.AppendUvarint(fields, uint64(lostCount))
	}
	return value.Ref{Hash: sha256.Sum256(fields)}
}

// matchesStatEntry reports whether entry shows that a file with digest has version.
func matchesStatEntry(entry value.Ref, digest filetree.StatDigest, version value.Ref, lostCount int) bool {
	return entry == getStatEntry(digest, version, lostCount) || entry == getStatEntry(digest, segment.GetManifestRef(version), lostCount)
}

// countLostObjects returns the number of objects whose loss has been accepted, which never decreases.
func (w *Worktree) countLostObjects() int {
	w.Graph.GetLosses().Invalidate()
	return len(w.Graph.GetLosses().ListLostObjects())
}

// unchangedGroups remembers the groups of files that selectUnchanged has found equal to their keys, so that an idle scan
// reads no tree. It is safe for concurrent use.
type unchangedGroups struct {
	mutex sync.Mutex
	// rootsByChecksum holds Record.Stats, Record.Files and the staged tree at the time of each finding.
	rootsByChecksum map[uint64][3]Hash
}

var checksumSeed = maphash.MakeSeed()

func getGroupChecksum(digests map[string]filetree.StatDigest) (checksum uint64) {
	type fileState struct {
		key    string
		digest filetree.StatDigest
	}
	for key, digest := range digests {
		checksum += maphash.Comparable(checksumSeed, fileState{key, digest})
	}
	return checksum
}

func (g *unchangedGroups) contains(checksum uint64, roots [3]Hash) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.rootsByChecksum[checksum] == roots
}

func (g *unchangedGroups) add(checksum uint64, roots [3]Hash) {
	const maxGroupCount = 1 << 13
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.rootsByChecksum == nil || len(g.rootsByChecksum) >= maxGroupCount {
		g.rootsByChecksum = map[uint64][3]Hash{}
	}
	g.rootsByChecksum[checksum] = roots
}

// selectUnchanged deletes from digests the files that must be read, and keeps those that still have their recorded versions. It
// adds to d.unreadFiles those whose keys have other values. Calls are concurrent.
func (d *directoryImporter) selectUnchanged(ctx context.Context, digests map[string]filetree.StatDigest) (err error) {
	checksum, roots, fileCount := getGroupChecksum(digests)+uint64(d.lostCount), [3]Hash{d.record.Stats, d.record.Files, d.target.Root}, len(digests)
	var differing []tree.Entry
	if groups := &d.worktree.unchangedGroups; !groups.contains(checksum, roots) {
		if differing, err = d.compareStats(ctx, digests); err == nil && len(differing) == 0 && len(digests) == fileCount {
			groups.add(checksum, roots)
		}
	}
	d.unreadMutex.Lock()
	defer d.unreadMutex.Unlock()
	d.unreadFiles, d.unreadCount = append(d.unreadFiles, differing...), d.unreadCount+int64(len(digests))
	return err
}

// compareStats looks digests up in the record, and deletes those of the files that must be read. It returns the remaining files
// whose keys have other values.
func (d *directoryImporter) compareStats(ctx context.Context, digests map[string]filetree.StatDigest) (differing []tree.Entry, _ error) {
	keys := slices.Collect(maps.Keys(digests))
	entries, entriesErr := tree.GetMany(ctx, d.worktree.Store, d.record.Stats, keys)
	recorded, recordedErr := tree.GetMany(ctx, d.worktree.Store, d.record.Files, keys)
	current, currentErr := d.worktree.getLocalValues(ctx, d.target.Root, keys, recorded) // an unchanged file needs no download
	for key, digest := range digests {
		entry, version := entries[key], recorded[key]
		switch {
		case !matchesStatEntry(entry, digest, version, d.lostCount):
			delete(digests, key)
		case version == current[key]:
		case version.Size == segment.ManifestSize: // staging it, as on another branch, would need its segments
			delete(digests, key)
		default:
			differing = append(differing, tree.Entry{Key: []byte(key), Value: version})
		}
	}
	return differing, cmp.Or(explainCorruptBaseline(cmp.Or(entriesErr, recordedErr)), currentErr)
}
