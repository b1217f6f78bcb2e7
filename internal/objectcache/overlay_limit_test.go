package objectcache

import (
	"errors"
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
