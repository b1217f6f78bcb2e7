//go:build !linux

package storm

import "errors"

func dropPackets(string) (release func(), err error) {
	return nil, errors.New("--server-fault silent requires Linux; use --server-fault paused")
}
