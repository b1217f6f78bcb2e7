package object

import (
	"math"
	"testing"
	"testing/quick"
)

func TestScanSizeIsThatOfTheLastTrailer(t *testing.T) {
	if err := quick.Check(func(message string, byteCount int64) bool {
		byteCount &= math.MaxInt64
		return (&Commit{Message: AppendScanSize(AppendScanSize(message, 1), byteCount)}).GetScanSize(math.MaxInt64) == byteCount
	}, nil); err != nil {
		t.Error(err)
	}
}

func TestScanGrowthCountsUnlessItsScanWasAdmitted(t *testing.T) {
	message := AppendScanSize(AppendScanGrowth(AppendScanGrowth("Import", ScanGrowth{50, 70}), ScanGrowth{20, 30}), 5)
	for maxSize, expected := range map[int64]int64{19: 5, 20: 30, 49: 30, 50: 70} {
		if actual := (&Commit{Message: message}).GetScanSize(maxSize); actual != expected {
			t.Errorf("GetScanSize(%d) = %d, expected %d", maxSize, actual, expected)
		}
	}
}

func FuzzGetScanSize(f *testing.F) {
	for _, message := range []string{"", "Scan-Size: 1", "a\n\nScan-Size: -1", "a\n\nScan-Size: 99999999999999999999", "a\n\nScan-Size: 1\nb",
		"a\n\nScan-Growth: 1", "a\n\nScan-Growth: 1 2 3", "a\n\nScan-Growth: 1 -2"} {
		if byteCount := (&Commit{Message: message}).GetScanSize(math.MaxInt64); byteCount != 0 {
			f.Errorf("message %q has scan size %d, expected 0", message, byteCount)
		}
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, message string) {
		if byteCount := (&Commit{Message: message}).GetScanSize(math.MaxInt64); byteCount < 0 {
			t.Errorf("message %q has the negative scan size %d", message, byteCount)
		}
	})
}
