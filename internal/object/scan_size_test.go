package object

import (
	"math"
	"testing"
	"testing/quick"
)

func TestScanSizeIsThatOfTheLastTrailer(t *testing.T) {
	if err := quick.Check(func(message string, byteCount int64) bool {
		byteCount &= math.MaxInt64
		return (&Commit{Message: AppendScanSize(AppendScanSize(message, 1), byteCount)}).GetScanSize() == byteCount
	}, nil); err != nil {
		t.Error(err)
	}
}

func FuzzGetScanSize(f *testing.F) {
	for _, message := range []string{"", "Scan-Size: 1", "a\n\nScan-Size: -1", "a\n\nScan-Size: 99999999999999999999", "a\n\nScan-Size: 1\nb"} {
		if byteCount := (&Commit{Message: message}).GetScanSize(); byteCount != 0 {
			f.Errorf("message %q has scan size %d, expected 0", message, byteCount)
		}
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, message string) {
		if byteCount := (&Commit{Message: message}).GetScanSize(); byteCount < 0 {
			t.Errorf("message %q has the negative scan size %d", message, byteCount)
		}
	})
}
