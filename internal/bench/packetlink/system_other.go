//go:build !linux

package packetlink

import (
	"errors"
	"os"
	"time"
)

var errUnsupported = errors.New("a packet link requires Linux")

func isolateProcess() error                          { return errUnsupported }
func enterNewNamespace() error                       { return errUnsupported }
func openTUNQueue(string) (*os.File, error)          { return nil, errUnsupported }
func waitUntilReadable(*os.File, time.Duration) bool { return false }
func sleepThread(time.Duration)                      {}
func raiseThreadPriority()                           {}
func getThreadCPUTime() time.Duration                { return 0 }
