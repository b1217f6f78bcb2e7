package upload

import "testing"

func TestOnlyTheFirstAttemptOfAnOrdinaryPushHasAWindow(t *testing.T) {
	for _, test := range []struct {
		isUnsplit        bool
		attemptCount     int
		length, expected int64
	}{
		{isUnsplit: true, length: 700_000, expected: ordinaryWindowSize},
		{isUnsplit: true, length: 700_000, attemptCount: 1},
		{isUnsplit: true, length: 3_000_000},
		{length: 700_000},
	} {
		var sizer partSizer
		sizer.isUnsplit.Store(test.isUnsplit)
		if size := sizer.getWindowSize(test.length, test.attemptCount); size != test.expected {
			t.Errorf("getWindowSize = %d for %+v", size, test)
		}
	}
}
