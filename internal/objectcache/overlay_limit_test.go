package objectcache

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// newFullOverlay returns an overlay whose memory is full, and the hash of the blob "first" in it.
func newFullOverlay(t *testing.T) (*Overlay, object.Hash) {
	overlay := NewOverlay(nil)
	t.Cleanup(overlay.Close)
	hash, err := overlay.Write(object.KindBlob, []byte("first"))
	if err != nil {
		t.Fatal(err)
	}
	overlay.memorySize = maxOverlaySize
	return overlay, hash
}

func TestOverlayStoresObjectsBeyondItsMemoryLimit(t *testing.T) {
	overlay, firstHash := newFullOverlay(t)
	bodies := map[object.Hash]string{firstHash: "first"}
	for _, body := range []string{"second", "", "fourth"} {
		hash, err := overlay.Write(object.KindBlob, []byte(body))
		if err != nil {
			t.Fatal(err)
		}
		bodies[hash] = body
	}
	for hash, expected := range bodies {
		if body, err := object.ReadBody(t.Context(), overlay, hash, object.KindBlob); string(body) != expected || err != nil {
			t.Errorf("ReadBody returned %q and %v, expected %q", body, err, expected)
		}
	}
	if overlay.memorySize != maxOverlaySize {
		t.Errorf("memorySize = %d, expected %d", overlay.memorySize, maxOverlaySize)
	}
}

// A caller must not take a full overlay for a server's corruption, after which it would use the other server's head.
func TestOverlayWithoutATemporaryFileRefusesAnObjectAndKeepsTheOthers(t *testing.T) {
	overlay, hash := newFullOverlay(t)
	absentDirectory := filepath.Join(t.TempDir(), "absent")
	t.Setenv("TMPDIR", absentDirectory)
	t.Setenv("TMP", absentDirectory)
	if _, err := overlay.Write(object.KindBlob, []byte("second")); err == nil || errors.Is(err, failure.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Write returned %v, expected a local error", err)
	}
	if _, body, err := overlay.Read(t.Context(), hash); string(body) != "first" {
		t.Errorf("Read returned %q and %v, expected \"first\"", body, err)
	}
}

// The objects are many enough to share buckets of the file.
func TestOverlayHoldsNoEntryInMemoryForAnObjectInItsFile(t *testing.T) {
	const objectCount, memorySize = 20_000, 64 << 10
	overlay := NewBoundedOverlay(memorySize)
	defer overlay.Close()
	getBody := func(index int) []byte { return fmt.Append(nil, index) }
	for index := range objectCount {
		if _, err := overlay.Write(object.KindBlob, getBody(index)); err != nil {
			t.Fatal(err)
		}
	}
	for index := range objectCount + 1000 {
		hash := object.ComputeHash(object.KindBlob, getBody(index))
		found, _ := overlay.Has(hash)
		if _, body, err := overlay.Read(t.Context(), hash); found != (index < objectCount) || found != (string(body) == string(getBody(index))) || overlay.ReadDelta(hash) != nil {
			t.Fatalf("for object %d, Has = %v, and Read = %q, %v", index, found, body, err)
		}
	}
	entryCount := 0
	for range overlay.objects.Range {
		entryCount++
	}
	if entryCount > memorySize/entryOverhead {
		t.Errorf("%d entries are in memory, expected at most %d", entryCount, memorySize/entryOverhead)
	}
}
