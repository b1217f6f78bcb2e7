package segment

import (
	"bytes"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

func FuzzDecodeManifest(f *testing.F) {
	manifest := EncodeManifest(value.Ref{Hash: object.Hash{0xab}, Size: 600})
	if content, isManifest := DecodeManifest(manifest); !isManifest || content.Size != 600 {
		f.Fatalf("DecodeManifest(%q) = %v, %t", manifest, content, isManifest)
	}
	f.Add(manifest)
	f.Add(bytes.Replace(manifest, []byte("size 0"), []byte("size -"), 1))
	f.Add(bytes.Replace(manifest, []byte("hash ab"), []byte("hash AB"), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if content, isManifest := DecodeManifest(data); isManifest && (content.Size <= 0 || !bytes.Equal(EncodeManifest(content), data)) {
			t.Errorf("%q is accepted as %v", data, content)
		}
	})
}

func TestIsKey(t *testing.T) {
	key := string(GetKey("run.log", 7))
	for text, expected := range map[string]bool{key: true, key + "0": false, key[:len(key)-1] + "x": false, key[len("run.log"):]: false, "a": false} {
		if IsKey([]byte(text)) != expected {
			t.Errorf("IsKey(%q) = %t", text, !expected)
		}
	}
}
