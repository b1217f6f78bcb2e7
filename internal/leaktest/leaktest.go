// Package leaktest fails a package's tests if they leave a goroutine that does not exit.
package leaktest

import (
	"log"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"
)

// exitTimeout bounds the wait for goroutines that are shutting down. One call of goleak.Find waits about half
// a second, which a loaded machine can exceed.
const exitTimeout = time.Minute

// RunTests is the body of a TestMain. It runs the tests, checks for leaked goroutines, and exits the process.
func RunTests(m *testing.M) {
	if exitCode := m.Run(); exitCode != 0 {
		os.Exit(exitCode)
	}
	if err := findLeaks(exitTimeout); err != nil {
		log.Fatalf("%v after the last test: %v", exitTimeout, err)
	}
	os.Exit(0)
}

// findLeaks returns nil as soon as no other goroutine is left, or the stacks of those that remain after timeout.
func findLeaks(timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := goleak.Find(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
