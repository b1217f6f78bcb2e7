package sim

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/vfs"
)

// listLocalFiles returns the paths of the files of c below directory that have content.
func (w *world) listLocalFiles(c *client, directory string) (paths []string) {
	names, err := c.disk.ListDirectory(directory)
	w.require(err == nil, "list %s: %v", directory, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := filepath.Join(directory, name)
		info, err := c.disk.Stat(path)
		w.require(err == nil, "stat %s: %v", path, err)
		if info.IsDirectory {
			paths = append(paths, w.listLocalFiles(c, path)...)
		} else if info.Size > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// holdsObjects reports whether path is a local pack or index run. Every other file is stored twice, or
// can be recomputed.
func holdsObjects(path string) bool { return strings.Trim(filepath.Base(path), "0123456789") == "" }

// corruptLocalFile deletes, truncates or changes one file of c, on which no process may be running.
func (w *world) corruptLocalFile(c *client, mayHoldObjects bool) {
	paths := w.listLocalFiles(c, repositoryDirectory)
	if !mayHoldObjects {
		paths = slices.DeleteFunc(paths, holdsObjects)
	}
	path := drawElement(w, paths...)
	data, err := vfs.ReadFile(c.disk, path)
	w.require(err == nil, "read %s: %v", path, err)
	offset, kind := w.random.IntN(len(data)), drawElement(w, "deleted", "truncated", "zeroed", "changed")
	w.tracef("FAULT %s of %s is %s at %d", path, c.name, kind, offset)
	w.countEvent("fault: local file corrupted")
	switch kind {
	case "truncated":
		data = data[:offset]
	case "zeroed":
		clear(data[offset:min(offset+512, len(data))])
	case "changed":
		data[offset] ^= 0x80
	}
	if kind == "deleted" {
		err = errors.Join(c.disk.Remove(path), c.disk.SyncDirectory(filepath.Dir(path)))
	} else {
		err = vfs.ReplaceFile(c.disk, path, data, true)
	}
	w.require(err == nil, "corrupt %s: %v", path, err)
	c.hasCorruptFile, c.hasCorruptObjects = true, holdsObjects(path)
}

// repairClone requires that a repair in c, whose objects may be corrupt, restores those that are saved. If
// others remain corrupt, c had their only copy, so the run continues without c and its unsaved commits.
func (w *world) repairClone(c *client) {
	var result bkv.RepairResult
	p := w.waitForExit(w.startCommand(c, "repair the clone", func(p *process, r *bkv.Repository) (err error) {
		result, err = r.Repair(p.ctx, bkv.RepairOptions{})
		return err
	}))
	if p.err == nil {
		w.countEvent("recovery: clone repaired")
		c.hasCorruptObjects = false
		return
	}
	w.require(len(result.Problems) > 0, "liveness: %s failed: %v", p.name, p.err)
	for _, problem := range result.Problems {
		isSaved := slices.ContainsFunc(w.history.saved, func(head savedHead) bool {
			return w.history.containsCommit(head.commit, problem.Object)
		})
		w.require(!isSaved, "liveness: %s has not restored a saved object: %v", p.name, problem)
	}
	w.countEvent("recovery: clone had the only copy of a corrupt object")
	c.disk, c.isCloned, c.hasCorruptObjects, c.fetched = vfs.NewMemory(), false, false, nil
	w.history.committed = slices.DeleteFunc(w.history.committed, func(head savedHead) bool {
		return w.history.authors[head.commit] == c
	})
}
