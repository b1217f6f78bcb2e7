// Package keyindex finds the commits that have written a key, at a cost that follows their number.
//
// The index is an object index whose keys are the hashes of terms, whose cursors are positions of the same server's ancestry index, and
// whose entries have the position and the location of a commit. Whatever it does not cover is a candidate that the caller checks against
// the trees, so a stale or partial index gives the same answers. docs/format/keys.md specifies it.
package keyindex

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// Directory holds the runs and their manifest.
	Directory = "buckets/keys"
	// A query checks at most maxLag commits beyond the cursor. With more, a bulk download of the history is cheaper.
	maxLag = 20_000
)

var (
	// ErrOutdated means that maintenance has extended both indexes since the ancestry index was opened.
	ErrOutdated = errors.New("the key index is ahead of the ancestry index")
	errStale    = errors.New("the key index lacks too many commits")
)

// Term is what an entry says of a commit: one byte for its kind, and a text.
type Term string

// The kinds of terms. A commit writes a key if its value differs from that in each parent.
const (
	// Key precedes a key that the commit writes, and Prefix each start of such a key that ends in a slash.
	Key, Prefix Term = "k", "p"
	// Author precedes the author of a commit that is no merge.
	Author Term = "a"
	// unlisted marks a commit that each query compares: one whose other terms are omitted, or a foreign merge.
	unlisted Term = "u"
)

func (t Term) computeHash() object.Hash { return sha256.Sum256([]byte(t)) }

// Remote is a reader of objects whose servers may have key indexes.
type Remote interface {
	// QueryKeys calls query with the index of each server until one call succeeds, and reports whether one has.
	QueryKeys(ctx context.Context, query func(context.Context, *Index) error) (isAnswered bool)
}

// Server gives access to the files of one server.
type Server struct {
	Transport transport.Transport
	// Path is that of Directory.
	Path string
	// OpenAncestry reads the current manifest of the ancestry index.
	OpenAncestry func(context.Context) (*ancestry.Index, error)
	// ReadCommits tries to download commits from their locations, which lack the digest of the slice. ReadNodes adds their new tree nodes.
	ReadCommits, ReadNodes func(context.Context, []objectindex.Entry) error
}

// Index is the key index of a server, with the version of the ancestry index that numbers its commits. It is not safe for concurrent use.
type Index struct {
	*ancestry.Index
	// QueryPeer, unless it is nil, is Remote.QueryKeys for the other server.
	QueryPeer func(ctx context.Context, query func(context.Context, *Index) error) (isAnswered bool)
	server    Server
	runs      *objectindex.Index
}

// Open returns an empty index if the server has none.
func Open(ctx context.Context, server Server) (x *Index, err error) {
	x = &Index{server: server}
	if x.Index, err = server.OpenAncestry(ctx); err == nil {
		x.runs, err = objectindex.Open(ctx, server.Transport, server.Path, x.verifyCursor)
	}
	if err == nil {
		x.runs.ReduceMerges()
		x.runs.ConfirmRuns()
	}
	return x, err
}

// readCursor returns the cursor after the commit at position. It identifies the order of all commits up to there.
func (x *Index) readCursor(ctx context.Context, position int64) (objectindex.Cursor, error) {
	commits, err := x.ReadCommits(ctx, []uint32{uint32(position)})
	if err != nil {
		return objectindex.Cursor{}, err
	}
	return objectindex.Cursor{Offset: position, Epoch: uint64(commits[0].Digest), Token: binary.BigEndian.Uint64(commits[0].Hash[:])}, nil
}

// verifyCursor accepts only cursors of x.Index, so that runs of two orders are never combined.
func (x *Index) verifyCursor(ctx context.Context, cursor objectindex.Cursor) (bool, error) {
	if cursor.Offset <= x.GetCommitCount() {
		expected, err := x.readCursor(ctx, cursor.Offset)
		return cursor == expected, err
	}
	current, err := x.server.OpenAncestry(ctx)
	if err == nil && cursor.Offset <= current.GetCommitCount() {
		err = ErrOutdated
	}
	return false, err
}

// Candidate is a commit that may have a term.
type Candidate struct {
	ancestry.Commit
	// IsListed is set if it certainly has the term.
	IsListed bool
	location objectindex.Location
}

// findCandidates is Find without the peer.
func (x *Index) findCandidates(ctx context.Context, heads []object.Hash, terms []Term) ([]Candidate, *ancestry.Ancestors, error) {
	cursor := x.runs.GetCursor()
	limit := min(cursor.Offset/4, maxLag)
	if cursor.Offset == 0 || x.GetCommitCount()-cursor.Offset > limit {
		return nil, nil, errStale
	}
	lists, err := x.runs.Lookup(ctx, cursor, sliceutil.Map(append([]Term{unlisted}, terms...), Term.computeHash))
	if err != nil {
		return nil, nil, err
	}
	ancestors, err := x.FindAncestors(ctx, heads)
	if err != nil {
		return nil, nil, err
	}
	found := map[uint32]Candidate{}
	for index, locations := range lists {
		for _, location := range locations {
			found[binary.BigEndian.Uint32(location.Slice[3:])] = Candidate{IsListed: index > 0, location: location}
		}
	}
	for position := uint32(cursor.Offset) + 1; position <= ancestors.LastPosition; position++ {
		found[position] = Candidate{}
	}
	maps.DeleteFunc(found, func(position uint32, _ Candidate) bool { return position > ancestors.LastPosition })
	commits, err := x.ReadCommits(ctx, slices.Sorted(maps.Keys(found)))
	var candidates []Candidate
	for _, commit := range commits {
		if next := found[commit.Position]; ancestors.Contains(commit.Ref) {
			next.Commit = commit
			candidates = append(candidates, next)
		}
	}
	return candidates, ancestors, err
}

// Prefetch downloads the commits of candidates without a lookup in the object index. The caller reads any that it has missed by hash.
func (x *Index) Prefetch(ctx context.Context, candidates []Candidate) error {
	return x.server.ReadCommits(ctx, listLocations(candidates))
}

// PrefetchNodes is Prefetch with most of the tree nodes that the commits add.
func (x *Index) PrefetchNodes(ctx context.Context, candidates []Candidate) error {
	return x.server.ReadNodes(ctx, listLocations(candidates))
}

func listLocations(candidates []Candidate) []objectindex.Entry {
	entries := sliceutil.Map(candidates, func(c Candidate) objectindex.Entry { return objectindex.Entry{Hash: c.Hash, Location: c.location} })
	return slices.DeleteFunc(entries, func(entry objectindex.Entry) bool { return entry.Length == 0 })
}
