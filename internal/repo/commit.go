package repo

import (
	"context"
	"time"
	"unicode/utf8"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/staging"
)

// MaxMessageSize is the longest commit message in bytes.
const MaxMessageSize = 1 << 20

// Commit has the fields of bkv.Commit, which documents them.
type Commit struct {
	Hash       Hash
	Parents    []Hash
	Tree       Hash
	Generation int64
	Author     string
	Time       time.Time
	Message    string
}

// WriteCommit stores a commit object whose parent is parent, or that has none if parent is zero, and its deltas.
func (r *Repository) WriteCommit(ctx context.Context, root, parent Hash, message string) (Hash, error) {
	if len(message) > MaxMessageSize || !utf8.ValidString(message) {
		return Hash{}, failure.Errorf(failure.ErrInvalid, "commit message %.40q is not UTF-8 of at most %d bytes", message, MaxMessageSize)
	}
	commit := object.Commit{Tree: root, Generation: 1, Author: r.GetAuthor(), Time: max(r.GetTime().Unix(), 0), Message: message}
	if !parent.IsZero() {
		previous, err := object.ReadCommit(ctx, r.Objects, parent)
		if err != nil {
			return Hash{}, err
		}
		commit.Parents, commit.Generation = []Hash{parent}, previous.Generation+1
		if err := staging.WriteCommitDeltas(ctx, r.Store, previous.Tree, root); err != nil {
			return Hash{}, err
		}
	}
	return r.Objects.Write(object.KindCommit, commit.Encode())
}

// lastSecond is the end of the year 9999, the latest time that RFC 3339 can express.
const lastSecond = 253402300799

// LoadCommit reads the commit hash.
func (r *Repository) LoadCommit(ctx context.Context, hash Hash) (Commit, error) {
	stored, err := object.ReadCommit(ctx, r.Objects, hash)
	if err != nil {
		return Commit{}, err
	}
	return Commit{hash, stored.Parents, stored.Tree, stored.Generation, stored.Author, ConvertTime(stored.Time), stored.Message}, nil
}

// ConvertTime returns the Commit.Time for the stored time seconds.
func ConvertTime(seconds int64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(min(seconds, lastSecond), 0).UTC()
}
