package remote

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// A cursor file holds the progress of replication or scrubbing: a digest, and then JSON. It is derived
// data (I7), so a missing or corrupt one only repeats work.

const (
	cursorsDirectory = BucketsDirectory + "/cursors"
	// ScrubCursorName is the cursor file of the scrub.
	ScrubCursorName = "scrub"
	maxCursorSize   = 64 << 20
)

func (s *Server) getCursorDigest(body []byte) lengthlog.ID {
	return lengthlog.ComputeDigest(slices.Concat(s.view.format.Server[:], body))
}

// ListCursors returns the cursor files, in any order.
func (s *Server) ListCursors(ctx context.Context) ([]transport.FileInfo, error) {
	files, err := s.Client.List(ctx, cursorsDirectory)
	isForeign := func(file transport.FileInfo) bool { return file.IsDir || strings.ContainsAny(file.Name, `/\`) }
	return slices.DeleteFunc(files, isForeign), IgnoreAbsence(err)
}

// ReadCursor decodes the named cursor file into cursor, and reports whether the file is valid.
func (s *Server) ReadCursor(ctx context.Context, name string, cursor any) (isValid bool, err error) {
	data, err := s.Client.ReadReplaceable(ctx, cursorsDirectory+"/"+name, 0, maxCursorSize)
	var digest lengthlog.ID
	body := data[copy(digest[:], data):]
	if err != nil || digest != s.getCursorDigest(body) {
		return false, IgnoreAbsence(err)
	}
	return json.Unmarshal(body, cursor) == nil, nil
}

// WriteCursor replaces the named cursor file.
func (s *Server) WriteCursor(ctx context.Context, name string, cursor any) error {
	body, err := json.Marshal(cursor)
	if err != nil {
		return err
	}
	digest := s.getCursorDigest(body)
	return s.ReplaceDerivedFile(ctx, cursorsDirectory+"/"+name, append(digest[:], body...))
}

// DeleteCursor deletes the named cursor file.
func (s *Server) DeleteCursor(ctx context.Context, name string) error {
	return s.Client.Delete(ctx, cursorsDirectory+"/"+name)
}

// ReplaceDerivedFile replaces a file in BucketsDirectory or in a subdirectory, and creates them if necessary.
func (s *Server) ReplaceDerivedFile(ctx context.Context, filePath string, data []byte) error {
	if err := s.Client.Replace(ctx, filePath, data); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, directory := range []string{BucketsDirectory, path.Dir(filePath)} {
		if err := s.makeDirectory(ctx, directory); err != nil {
			return err
		}
	}
	return s.Client.Replace(ctx, filePath, data)
}

// ListLockNames returns the names of the locks of the unfinished pushes.
func (s *Server) ListLockNames(ctx context.Context) (names []string, err error) {
	locks, err := s.Client.List(ctx, locksDirectory)
	for _, lock := range locks {
		names = append(names, lock.Name)
	}
	return names, IgnoreAbsence(err)
}
