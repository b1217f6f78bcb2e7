package store

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestDeltaIsNoObjectAndItsCorruptionIsNoProblem(t *testing.T) {
	directory, body := t.TempDir(), make([]byte, 2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body) // It never fails.
	newBlob := func(body []byte) pack.Blob {
		return pack.Blob{Hash: object.ComputeHash(object.KindBlob, body), Body: body}
	}
	target := newBlob(body)
	record := pack.EncodeDelta(target, newBlob(body[1:]), nil, len(body))
	requireNoError(t, Init(vfs.OS, directory))
	s, err := Open(vfs.OS, directory)
	requireNoError(t, err)
	defer s.Close()
	requireNoError(t, s.WriteRecord(target.Hash, record))
	requireNoError(t, s.Flush())

	isStored, _ := s.Has(target.Hash)
	matches, _ := s.FindByPrefix(target.Hash.String()[:8], 10)
	if isStored || len(matches) > 0 || !bytes.Equal(s.ReadDelta(target.Hash), record) {
		t.Errorf("Has = %t and FindByPrefix = %v, expected only ReadDelta to find the record", isStored, matches)
	}
	paths, _ := filepath.Glob(filepath.Join(directory, packDirectory, "*"))
	content, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	offset := bytes.Index(content, record)
	if key, length := identifyRecord(content[offset:]); key != getDeltaKey(target.Hash) || length != len(record) {
		t.Errorf("a rebuild of the index finds %d bytes under the key %s", length, key)
	}
	content[offset+len(record)/2] ^= 1
	requireNoError(t, os.WriteFile(paths[0], content, 0o666))
	if report, err := s.Verify(t.Context()); err != nil || len(report.Problems) > 0 || s.ReadDelta(target.Hash) != nil {
		t.Errorf("Verify = %+v, %v, expected a corrupt delta to count as absent", report, err)
	}
}
