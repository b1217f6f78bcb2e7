package vfs

// findForeignOwner finds none, because Windows has no root user.
func findForeignOwner(string) (ownerID uint32, isForeign bool) { return 0, false }
