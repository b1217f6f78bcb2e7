package object

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/codec"
)

// Commit is one version of the whole key space.
type Commit struct {
	Tree    Hash
	Parents []Hash
	// Generation is 1 for a commit without parents, otherwise 1 more than its parents' maximum.
	Generation int64
	// Author and Time (Unix seconds, not negative) are zero in a merge commit.
	Author  string
	Time    int64
	Message string
	// MergeRecord holds the inputs of a merge other than its parents, as package merge encodes them.
	MergeRecord []byte
}

// Encode returns the canonical body of c.
func (c *Commit) Encode() []byte {
	body := make([]byte, 0, 64+HashSize*len(c.Parents)+len(c.Author)+len(c.Message)+len(c.MergeRecord))
	body = append(body, c.Tree[:]...)
	body = codec.AppendInt(body, len(c.Parents))
	for _, parent := range c.Parents {
		body = append(body, parent[:]...)
	}
	body = codec.AppendInt(body, c.Generation)
	body = codec.AppendBytes(body, c.Author)
	body = codec.AppendInt(body, c.Time)
	body = codec.AppendBytes(body, c.Message)
	return codec.AppendBytes(body, c.MergeRecord)
}

// DecodeCommit parses the output of Encode.
func DecodeCommit(body []byte) (*Commit, error) {
	decoder := codec.NewDecoder(body)
	commit := &Commit{}
	decoder.ReadInto(commit.Tree[:])
	commit.Parents = make([]Hash, decoder.ReadCount(HashSize))
	for index := range commit.Parents {
		decoder.ReadInto(commit.Parents[index][:])
	}
	commit.Generation = decoder.ReadInt()
	commit.Author = string(decoder.ReadBytes())
	commit.Time = decoder.ReadInt()
	commit.Message = string(decoder.ReadBytes())
	commit.MergeRecord = decoder.ReadBytes()
	if commit.Generation == 0 || (commit.Generation == 1) != (len(commit.Parents) == 0) {
		decoder.Fail()
	}
	return commit, decoder.Finish("commit")
}

// ReadCommit loads and decodes a commit.
func ReadCommit(ctx context.Context, reader Reader, hash Hash) (*Commit, error) {
	body, err := ReadBody(ctx, reader, hash, KindCommit)
	if err != nil {
		return nil, err
	}
	commit, err := DecodeCommit(body)
	if err != nil {
		return nil, fmt.Errorf("object %s: %w", hash, err)
	}
	return commit, nil
}

// IsForeignMerge reports whether c is a merge that bkv has not made, whose tree thus need not follow the three-way rule.
func (c *Commit) IsForeignMerge() bool { return len(c.Parents) > 1 && len(c.MergeRecord) == 0 }
