package fetch

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// A caller must not take a full overlay for a server's corruption, after which it would use the other server's head.
func TestFullOverlayRefusesAnObjectAndKeepsTheOthers(t *testing.T) {
	overlay := NewOverlay(nil)
	hash, err := overlay.Write(object.KindBlob, []byte("first"))
	if err != nil {
		t.Fatal(err)
	}
	overlay.byteCount.Store(maxOverlaySize)
	if _, err := overlay.Write(object.KindBlob, []byte("second")); !errors.Is(err, errOverlayFull) || errors.Is(err, failure.ErrCorrupt) {
		t.Errorf("Write returned %v, expected only errOverlayFull", err)
	}
	if _, body, err := overlay.Read(t.Context(), hash); string(body) != "first" {
		t.Errorf("Read returned %q and %v, expected \"first\"", body, err)
	}
}
