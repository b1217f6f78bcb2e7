//go:build unix

package agent

import (
	"fmt"
	"os"
	"syscall"
)

// checkPrivateDirectory fails unless directory belongs to this user, and no other has access to it.
func checkPrivateDirectory(directory string) error {
	info, err := os.Lstat(directory)
	if err != nil {
		return err
	}
	ownerID := int(info.Sys().(*syscall.Stat_t).Uid)
	if !info.IsDir() || info.Mode().Perm()&0o077 != 0 || ownerID != os.Geteuid() {
		return fmt.Errorf("%s has mode %s and owner %d, expected drwx------ and %d",
			directory, info.Mode(), ownerID, os.Geteuid())
	}
	return nil
}
