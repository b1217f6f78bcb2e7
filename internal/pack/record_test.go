package pack

import (
	"bytes"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

func TestRecordRefusesOversizedContent(t *testing.T) {
	if _, _, err := DecodeRecord(AppendRecord(nil, object.KindBlob, make([]byte, object.MaxSize+1))); err == nil {
		t.Error("a record that expands beyond object.MaxSize was accepted")
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(AppendRecord(nil, object.KindBlob, bytes.Repeat([]byte("1.25,"), 200)))
	f.Add(bytes.Repeat([]byte("1.25,"), 200))
	for _, body := range generateValues(0, minColumnarSize) {
		f.Add(body)
		f.Add(AppendRecord(nil, object.KindBlob, body))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, _, err := SplitRecord(data); err == nil {
			if _, body, _ := DecodeRecord(record); len(body) > object.MaxSize {
				t.Errorf("a record expands to %d bytes", len(body))
			}
		}
		_, body, err := VerifyRecord(AppendRecord(nil, object.KindBlob, data), object.ComputeHash(object.KindBlob, data))
		if err != nil || !bytes.Equal(body, data) {
			t.Errorf("the record of %d bytes does not return them: %v", len(data), err)
		}
	})
}
