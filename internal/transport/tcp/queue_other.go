//go:build !linux && !darwin

package tcp

import "errors"

func getSendQueueLength(int) (int, error) { return 0, errors.ErrUnsupported }
