package baseline

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// getStartTimeKey returns the key of directory in Record.StartTimes. It is a hash, because a path may exceed the limit of a key.
func getStartTimeKey(directory string) []byte {
	hash := sha256.Sum256([]byte(directory))
	return hex.AppendEncode(nil, hash[:])
}

// GetDirectoryStartTime returns when the directory that NewMapping received was first imported or exported, in nanoseconds since the
// Unix epoch. That is the current time at its first use, and zero if release 0.3 may have used it.
func (r Record) GetDirectoryStartTime(ctx context.Context, objects object.Reader, mapping Mapping) (int64, error) {
	if ref, found, err := tree.Get(ctx, objects, r.StartTimes, getStartTimeKey(mapping.subdirectory)); found || err != nil {
		return int64(binary.LittleEndian.Uint64(ref.Hash[:])), err
	}
	if r.StartTime == 0 {
		if hasFiles, err := tree.HasPrefix(ctx, objects, r.Files, mapping.prefix+mapping.subdirectory[1:]); hasFiles || err != nil {
			return 0, err
		}
	}
	return time.Now().UnixNano(), nil
}

// recordStartTime stores the result of GetDirectoryStartTime. It must precede the versions of the directory's files.
func (r *Record) recordStartTime(ctx context.Context, objects object.ReadWriter, mapping Mapping) error {
	startTime, err := r.GetDirectoryStartTime(ctx, objects, mapping)
	if err != nil || startTime == 0 {
		return err
	}
	var ref value.Ref
	binary.LittleEndian.PutUint64(ref.Hash[:], uint64(startTime))
	edit := tree.Entry{Key: getStartTimeKey(mapping.subdirectory), Value: ref}
	r.StartTimes, err = tree.Apply(ctx, objects, r.StartTimes, pipeline.IterateSlice([]tree.Entry{edit}))
	return err
}
