package sim

import (
	"strings"
)

// uploadLocation is an offset in a data file.
type uploadLocation struct {
	path   string
	offset int64
}

// getBytes returns the bytes of d from l on, which the caller may corrupt.
func (l uploadLocation) getBytes(d disk) []byte { return d.getData(l.path)[l.offset:] }

const (
	formatPath = "format"
	// storePrefix begins the name of a store directory, which has every file except formatPath.
	storePrefix = "store-"
)

// trimStore returns the path name without its store directory, if it has one.
func trimStore(name string) string {
	if store, rest, _ := strings.Cut(name, "/"); strings.HasPrefix(store, storePrefix) {
		return rest
	}
	return name
}
