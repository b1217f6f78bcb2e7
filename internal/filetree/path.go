package filetree

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cuvela/bkv/internal/object"
)

// maxNameSize is the longest file name that common file systems accept.
const maxNameSize = 255

// pathChecker decides which keys of an ascending sequence can be files together.
type pathChecker struct {
	// prefixes holds the accepted keys that are prefixes of the latest one, shortest first.
	prefixes []string
	// foldedKeys holds a hash of each accepted key in lower case, if the file system ignores case.
	foldedKeys map[object.Hash]struct{}
}

// findObstacle returns why key cannot be a file, or "" and accepts it.
func (c *pathChecker) findObstacle(key string) string {
	if _, err := filepath.Localize(key); err != nil || key == "." {
		return `it is not a relative path of file names (look for "..", ".", or a leading, trailing or doubled "/")`
	}
	for name := range strings.SplitSeq(key, "/") {
		if len(name) > maxNameSize {
			return fmt.Sprintf("a file name in it is longer than %d bytes", maxNameSize)
		}
		// Windows drops trailing dots and spaces from a name.
		if strings.EqualFold(strings.TrimRight(name, ". "), RepositoryDirectory) {
			return "it leads into a repository's " + RepositoryDirectory + " directory"
		}
	}
	for len(c.prefixes) > 0 && !strings.HasPrefix(key, c.prefixes[len(c.prefixes)-1]) {
		c.prefixes = c.prefixes[:len(c.prefixes)-1]
	}
	for _, prefix := range c.prefixes {
		if key[len(prefix)] == '/' {
			return fmt.Sprintf("the key %q is a file, so it cannot also be a directory", prefix)
		}
	}
	if c.foldedKeys != nil {
		folded := sha256.Sum256([]byte(strings.ToLower(key)))
		if _, found := c.foldedKeys[folded]; found {
			return "it differs from another key only in case, which this file system ignores"
		}
		c.foldedKeys[folded] = struct{}{}
	}
	c.prefixes = append(c.prefixes, key)
	return ""
}

// ignoresCase reports whether names that differ only in case denote the same file under root.
func ignoresCase(root *os.Root) bool {
	name := makeTemporaryName()
	if err := root.WriteFile(name, nil, 0o600); err != nil {
		return false // writing the first key reports the cause
	}
	_, err := root.Lstat(strings.ToUpper(name))
	_ = root.Remove(name) // at worst, an empty file remains
	return err == nil
}
