package remote

import (
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// NewLostHistoryCommit returns the commit without keys that an accepted loss gives to a ref without a usable head.
func NewLostHistoryCommit() *object.Commit {
	return &object.Commit{Tree: tree.EmptyRoot, Generation: 1, Author: LossAuthor, Message: "Replace a lost history"}
}

var lostHistoryHash = object.ComputeHash(object.KindCommit, NewLostHistoryCommit().Encode())

// IsEmptiedTag reports whether h is a tag at NewLostHistoryCommit. A repair can return such a tag to its saved commit.
func (h Head) IsEmptiedTag() bool { return h.Commit == lostHistoryHash && lengthlog.IsTag(h.Name) }
