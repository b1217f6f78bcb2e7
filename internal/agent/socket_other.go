//go:build !unix

package agent

import (
	"runtime"

	"github.com/cuvela/bkv/internal/failure"
)

// checkPrivateDirectory always fails, because file modes do not restrict access on this system.
func checkPrivateDirectory(string) error {
	return failure.Errorf(failure.ErrInvalid, "processes cannot share connections on %s", runtime.GOOS)
}
