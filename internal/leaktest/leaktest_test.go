package leaktest

import (
	"testing"
	"time"
)

func TestFindLeaksReportsABlockedGoroutineAndWaitsForASlowOne(t *testing.T) {
	release := make(chan struct{})
	go func() { <-release }()
	if findLeaks(0) == nil {
		t.Error("findLeaks did not report a blocked goroutine")
	}
	time.AfterFunc(time.Second, func() { close(release) })
	if err := findLeaks(exitTimeout); err != nil {
		t.Errorf("findLeaks reported a goroutine that exits after 1 s: %v", err)
	}
}
