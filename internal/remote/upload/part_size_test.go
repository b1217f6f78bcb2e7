package upload

import "testing"

func TestSizeIndependentFailureSuspendsTheInterruptionLimit(t *testing.T) {
	const maxSize, arrivedBytes = 2 << 20, 600_000
	sizer := partSizer{maxSize: maxSize}
	expectLimit := func(expected int) {
		t.Helper()
		if limit := sizer.getInterruptionLimit(); limit != expected {
			t.Fatalf("limit = %d after %d interruptions, expected %d", limit, len(sizer.intervals), expected)
		}
	}
	sizer.recordInterruption(arrivedBytes)
	expectLimit(arrivedBytes / partsPerInterval)

	sizer.recordSizeIndependentFailure()
	for range exemptInterruptionCount {
		expectLimit(maxSize)
		sizer.recordInterruption(arrivedBytes)
	}
	expectLimit(arrivedBytes / partsPerInterval)
}
