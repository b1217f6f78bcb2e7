//go:build !linux

package packetfault

import "errors"

// ReadSentBytes is implemented only on Linux.
func ReadSentBytes(...int) (SentBytes, error) { return nil, errors.New("packet faults require Linux") }
