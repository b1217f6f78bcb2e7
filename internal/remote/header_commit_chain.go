package remote

import (
	"bytes"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// The embedded commits of a span are a line, with the newest first. Format 2 stores the oldest record, and for
// each child only the fields that its parent does not determine.

// appendCommitChain appends records in that form. The records that do not continue a line stay as they are.
func appendCommitChain(buffer, records []byte) []byte {
	var children [][]byte
	for isWithinLimit := len(records) <= getEmbeddingLimit(maxSpan); isWithinLimit; {
		child, rest, _ := pack.SplitRecord(records) // encodeChild rejects a nil record
		parent, _, _ := pack.SplitRecord(rest)
		fields := encodeChild(child, parent)
		if fields == nil {
			break
		}
		children, records = append(children, fields), rest
	}
	slices.Reverse(children)
	return append(codec.AppendBytes(buffer, records), slices.Concat(children...)...)
}

func readCommitChain(decoder *codec.Decoder) []byte {
	records := [][]byte{decoder.ReadBytes()}
	if len(records[0]) == 0 {
		decoder.Fail()
	}
	parent, _, _ := pack.SplitRecord(records[0]) // readChild rejects a nil record
	for totalSize := len(records[0]); decoder.Len() > 0; {
		parent = readChild(decoder, parent)
		records = append(records, parent)
		if totalSize += len(parent); totalSize > getEmbeddingLimit(maxSpan) {
			decoder.Fail()
		}
	}
	slices.Reverse(records)
	return slices.Concat(records...)
}

// encodeChild returns the fields from which readChild restores record, or nil if there are none.
func encodeChild(record, parentRecord []byte) []byte {
	commit, parent := decodeCommitRecord(record), decodeCommitRecord(parentRecord)
	if commit == nil || parent == nil {
		return nil
	}
	hasNewAuthor := commit.Author != parent.Author
	fields := codec.AppendBool(slices.Clone(commit.Tree[:]), hasNewAuthor)
	if hasNewAuthor {
		fields = codec.AppendBytes(fields, commit.Author)
	}
	fields = codec.AppendBytes(codec.AppendInt(fields, commit.Time^parent.Time), commit.Message)
	if !bytes.Equal(readChild(codec.NewDecoder(fields), parentRecord), record) {
		return nil
	}
	return fields
}

// readChild returns the record of a commit whose only parent is that in parentRecord.
func readChild(decoder *codec.Decoder, parentRecord []byte) []byte {
	parent := decodeCommitRecord(parentRecord)
	if parent == nil {
		decoder.Fail()
		return nil
	}
	commit := object.Commit{
		Parents:    []object.Hash{object.ComputeHash(object.KindCommit, parent.Encode())},
		Generation: parent.Generation + 1,
		Author:     parent.Author,
	}
	decoder.ReadInto(commit.Tree[:])
	if hasNewAuthor := decoder.ReadBool(); hasNewAuthor {
		commit.Author = string(decoder.ReadBytes())
	}
	commit.Time = parent.Time ^ decoder.ReadInt()
	commit.Message = string(decoder.ReadBytes())
	return pack.AppendPlainRecord(nil, object.KindCommit, commit.Encode())
}

// decodeCommitRecord returns nil unless record is an uncompressed commit.
func decodeCommitRecord(record []byte) *object.Commit {
	decoder := codec.NewDecoder(record)
	tag := decoder.ReadUint8()
	commit, err := object.DecodeCommit(decoder.ReadBytes())
	if err != nil || tag != byte(object.KindCommit) {
		return nil
	}
	return commit
}
