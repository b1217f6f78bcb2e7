package filetree

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// directoryCursor opens and creates directories under root. It keeps the ancestors of the latest one
// open, because consecutive keys mostly share them.
type directoryCursor struct {
	root *os.Root
	// directories, if not nil, receives each subdirectory before it is opened.
	directories *DirectoryLog
	// stack holds the open directories, outermost first.
	stack []openedDirectory
}

type openedDirectory struct {
	// path is relative to the root, and is empty or ends in "/".
	path   string
	handle *os.Root
}

func (c *directoryCursor) getInnermost() openedDirectory {
	if len(c.stack) == 0 {
		return openedDirectory{handle: c.root}
	}
	return c.stack[len(c.stack)-1]
}

// openDirectory returns the directory at path, which is empty or ends in "/". The result is valid
// until the next call.
func (c *directoryCursor) openDirectory(path string) (*os.Root, error) {
	c.closeExceptAncestors(path)
	for {
		parent := c.getInnermost()
		if parent.path == path {
			return parent.handle, nil
		}
		name, _, _ := strings.Cut(path[len(parent.path):], "/")
		handle, err := c.openSubdirectory(parent.handle, name)
		if err != nil {
			return nil, err
		}
		c.stack = append(c.stack, openedDirectory{parent.path + name + "/", handle})
	}
}

func (c *directoryCursor) closeExceptAncestors(path string) {
	for !strings.HasPrefix(path, c.getInnermost().path) {
		c.getInnermost().handle.Close()
		c.stack = c.stack[:len(c.stack)-1]
	}
}

func (c *directoryCursor) close() { c.closeExceptAncestors("") }

// openSubdirectory creates the directory name if it is absent. It refuses a symbolic link even within
// the root, where one could lead into a reserved directory, or give two keys one file.
func (c *directoryCursor) openSubdirectory(parent *os.Root, name string) (*os.Root, error) {
	info, err := parent.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if err := parent.Mkdir(name, 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	case err != nil:
		return nil, err
	case info.Mode()&fs.ModeSymlink != 0:
		return nil, &fs.PathError{Op: "open", Path: name, Err: errSymbolicLink}
	case !info.IsDir():
		return nil, &fs.PathError{Op: "open", Path: name, Err: errWrongType}
	}
	c.directories.AddDirectory(filepath.Join(parent.Name(), name))
	return parent.OpenRoot(name)
}
