package keyindex

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
)

const (
	// termSize is as much of the hash of a term as an entry has.
	termSize = 8
	// termBufferSize bounds the memory of a termList.
	termBufferSize = 256 << 10
)

// commitLimits bound the comparison of a commit with its parents.
type commitLimits struct{ nodeCount, termCount int }

// termList has the hashes of the terms of a commit. Those of a large commit are in a temporary file, which clear deletes.
type termList struct {
	file     *staging.TemporaryFile
	fileSize int64
	buffer   []byte
	// checksum is the CRC-32 of the hashes that a second comparison has given.
	checksum uint32
}

func (l *termList) getCount() int { return (int(l.fileSize) + len(l.buffer)) / termSize }

func (l *termList) addTerm(term Term) (err error) {
	hash := term.computeHash()
	if l.buffer = append(l.buffer, hash[:termSize]...); len(l.buffer) < termBufferSize {
		return nil
	}
	if l.file == nil {
		l.file, err = staging.CreateTemporaryFile("")
	}
	if err == nil {
		_, err = l.file.WriteAt(l.buffer, l.fileSize)
	}
	l.fileSize, l.buffer = l.fileSize+termBufferSize, l.buffer[:0]
	return describeFileError(err)
}

// describeFileError wraps no cause, because callers would take a local fs.ErrNotExist or ENOSPC for a server's.
func describeFileError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("cannot use a temporary file for the keys of a commit; check TMPDIR: %s", cause.Error())
}

// visitTerms fails, after the last call of visit, if the hashes do not match l.checksum. It may be called concurrently.
func (l *termList) visitTerms(visit func(hash []byte)) error {
	var checksum uint32
	visitAll := func(data []byte) {
		for hash := range slices.Chunk(data, termSize) {
			visit(hash)
		}
		checksum = crc32.Update(checksum, crc32.IEEETable, data)
	}
	data := make([]byte, min(l.fileSize, termBufferSize))
	for offset := int64(0); offset < l.fileSize; offset += termBufferSize {
		if _, err := l.file.ReadAt(data, offset); err != nil {
			return describeFileError(err)
		}
		visitAll(data)
	}
	if visitAll(l.buffer); checksum != l.checksum {
		return ancestry.ErrNotReproducible
	}
	return nil
}

func (l *termList) clear() {
	if l.file != nil {
		_ = l.file.Close() // its content is not needed
	}
	*l = termList{}
}

// addCommit adds the terms of a commit to l, which is empty. It leaves l so after an error, or if the commit exceeds limits. No query can
// detect an omitted term, so it compares the commit twice.
func (l *termList) addCommit(ctx context.Context, source Source, hash object.Hash, limits commitLimits) (isWithinLimits bool, err error) {
	var fileErr error
	isWithinLimits, err = visitCommitTerms(ctx, source, hash, limits.nodeCount, func(term Term) bool {
		fileErr = l.addTerm(term)
		return fileErr == nil && l.getCount() <= limits.termCount
	})
	if err = cmp.Or(fileErr, err); isWithinLimits && err == nil {
		isWithinLimits, err = visitCommitTerms(ctx, ancestry.HashingReader{CommitReader: source}, hash, limits.nodeCount, func(term Term) bool {
			l.addToChecksum(term)
			return true
		})
	}
	if isWithinLimits = isWithinLimits && err == nil; !isWithinLimits {
		l.clear()
	}
	return isWithinLimits, err
}

func (l *termList) addToChecksum(term Term) {
	hash := term.computeHash()
	l.checksum = crc32.Update(l.checksum, crc32.IEEETable, hash[:termSize])
}

// visitCommitTerms ends early once addTerm returns false for the term of a key, or the comparison exceeds nodeLimit.
func visitCommitTerms(ctx context.Context, source object.Reader, hash object.Hash, nodeLimit int, addTerm func(Term) bool) (isComplete bool, _ error) {
	commit, err := object.ReadCommit(ctx, source, hash)
	if err != nil {
		return false, err
	}
	var roots []object.Hash
	for _, parentHash := range commit.Parents {
		parent, err := object.ReadCommit(ctx, source, parentHash)
		if err != nil {
			return false, err
		}
		roots = append(roots, parent.Tree)
	}
	if len(roots) < 2 {
		addTerm(Author + Term(commit.Author))
	} else if commit.IsForeignMerge() {
		addTerm(unlisted)
	}
	previous := ""
	return tree.VisitChangedKeys(ctx, source, commit.Tree, roots, nodeLimit, func(key string) bool {
		for end := range len(key) {
			if key[end] == '/' && (len(previous) <= end || previous[:end+1] != key[:end+1]) && !addTerm(Prefix+Term(key[:end+1])) {
				return false
			}
		}
		previous = key
		return addTerm(Key + Term(key))
	})
}
