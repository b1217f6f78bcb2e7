package filetree

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/value"
)

// No system call replaces or deletes a file only if it is unmodified. An export therefore displaces the file to a
// temporary name, where no other program opens it, and checks it there. That name holds the digests of the contents that
// may be deleted, so that the export after a kill can complete the check.

// preservedPrefix starts the name of a modified displaced file that could not get its name back.
const preservedPrefix = "bkv-displaced-"

// formatDigest returns the form of version in the name of a displaced file.
func formatDigest(version value.Ref) string { return version.Hash.String()[:24] }

// newDisplacedName returns a temporary name for the file name, which may be deleted if it holds before or after.
func (d *Destination) newDisplacedName(name string, before, after value.Ref) string {
	const maxSuffixSize = 150 // keeps the result within maxNameSize
	suffix := strings.ToValidUTF8(name[max(0, len(name)-maxSuffixSize):], "")
	return strings.Join([]string{d.getTemporaryName(d.createdCount.Add(1)), formatDigest(before), formatDigest(after), suffix}, ".")
}

// parseDisplacedName is the inverse of newDisplacedName. digests is nil for any other temporary name.
func parseDisplacedName(displacedName string) (digests []string, name string) {
	const fieldCount = 5 // the export, the number, two digests and the name
	fields := strings.SplitN(strings.TrimPrefix(displacedName, temporaryPrefix), ".", fieldCount)
	if len(fields) < fieldCount {
		return nil, ""
	}
	return fields[2:4], fields[4]
}

// checkUnmodified returns an ErrKept unless name is still the file that expected describes, and has no writer.
func (d *Destination) checkUnmodified(ctx context.Context, parent *os.Root, name string, expected fs.FileInfo) error {
	file, err := openForReading(ctx, parent.OpenFile, name)
	if errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err != nil {
		return ErrEdited
	}
	defer file.Close()
	if d.writers.hasWriter(file, name) { // first, so that Stat sees the writes of one that has closed the file
		return errOpenForWriting
	}
	if actual, err := file.Stat(); err != nil || !os.SameFile(expected, actual) || !isSameVersion(expected, actual) {
		return ErrEdited
	}
	return nil
}

// isDisposable reports whether the displaced file has no writer, and has one of the contents that its name lists.
// It cannot be canceled, because a wrong result would leave the file under another name.
func (d *Destination) isDisposable(parent *os.Root, displacedName string) bool {
	digests, name := parseDisplacedName(displacedName)
	info, err := parent.Lstat(displacedName)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := openForReading(context.Background(), parent.OpenFile, displacedName)
	if err != nil {
		return false
	}
	defer file.Close()
	// The second query finds a writer whose open call had resolved the path before the file was displaced.
	hasListedContent := func() bool {
		content := hashContent(context.Background(), file)
		return slices.Contains(digests, formatDigest(content)) || slices.Contains(digests, formatDigest(segment.GetManifestRef(content)))
	}
	if d.writers.hasWriter(file, name) || !hasListedContent() || d.writers.hasWriter(file, name) {
		return false
	}
	after, err := file.Stat()
	return err == nil && isSameVersion(info, after)
}

// areSameFile reports whether two names denote one file.
func areSameFile(stat func(string) (fs.FileInfo, error), name, otherName string) bool {
	info, err := stat(name)
	otherInfo, otherErr := stat(otherName)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// releaseDisplaced deletes the displaced file if it is disposable, or is only a link to the original. Otherwise it gives it a permanent name.
func (d *Destination) releaseDisplaced(parent *os.Root, displacedName string) error {
	_, name := parseDisplacedName(displacedName)
	if areSameFile(parent.Lstat, displacedName, name) || d.isDisposable(parent, displacedName) {
		return parent.Remove(displacedName)
	}
	preservedName := preservedPrefix + rand.Text()[:8] + "-" + name
	if err := parent.Rename(displacedName, preservedName); err != nil {
		return err
	}
	d.preservedMutex.Lock()
	defer d.preservedMutex.Unlock()
	d.preservedPaths = append(d.preservedPaths, filepath.Join(parent.Name(), preservedName))
	return nil
}

// ListPreserved returns the new paths of the files that were modified while this export, or a killed one, displaced them.
// Call it after Close.
func (d *Destination) ListPreserved() []string { return d.preservedPaths }

// cleanTemporary deletes the temporary file or directory at filePath, unless it is a modified displaced file.
func (d *Destination) cleanTemporary(filePath string) error {
	if digests, _ := parseDisplacedName(path.Base(filePath)); digests == nil {
		return d.root.RemoveAll(filePath)
	}
	parent, err := d.root.OpenRoot(path.Dir(filePath))
	if err != nil {
		return err
	}
	defer parent.Close()
	return d.releaseDisplaced(parent, path.Base(filePath))
}

// createFile renames temporary to name. It returns ErrEdited if name exists. After an error, Close removes temporary.
func (d *Destination) createFile(parent *os.Root, temporary temporaryFile, name string) error {
	d.reportStep()
	err := renameIfAbsent(parent, temporary.name, name)
	if errors.Is(err, fs.ErrExist) {
		return ErrEdited
	} else if err == nil {
		d.pendingCount.Add(-1)
	}
	return err
}

// replaceFile renames file.temporary to name. It returns ErrEdited, and keeps the existing file, unless that holds
// file.replacedVersion and has no writer. After an error, Close removes the temporary file.
func (d *Destination) replaceFile(ctx context.Context, parent *os.Root, file pendingFile, name string) error {
	d.reportStep()
	if err := d.checkUnmodified(ctx, parent, name, file.replaced); errors.Is(err, fs.ErrNotExist) {
		return d.createFile(parent, file.temporary, name)
	} else if err != nil {
		return err
	}
	displaced := temporaryFile{name: d.newDisplacedName(name, file.replacedVersion, file.entry.Value)}
	if err := parent.Rename(file.temporary.name, displaced.name); err != nil {
		return err
	}
	d.reportStep()
	switch err := d.exchangeFiles(parent, displaced.name, name); {
	case errors.Is(err, errors.ErrUnsupported):
		return d.replaceLinkedFile(parent, file, displaced, name)
	case errors.Is(err, fs.ErrNotExist):
		return d.createFile(parent, displaced, name)
	case err != nil:
		return err
	}
	d.reportStep()
	if d.isDisposable(parent, displaced.name) {
		return d.retireDisplaced(parent, displaced, file.replaced)
	}
	d.reportStep()
	_ = d.exchangeFiles(parent, displaced.name, name) // Close checks whichever file has the displaced name
	d.reportStep()
	return ErrEdited
}

// replaceLinkedFile renames temporary to name on a file system that cannot exchange files. A hard link keeps the old file for its check.
func (d *Destination) replaceLinkedFile(parent *os.Root, file pendingFile, temporary temporaryFile, name string) error {
	displaced := temporaryFile{name: d.newDisplacedName(name, file.replacedVersion, file.entry.Value)}
	if parent.Link(name, displaced.name) != nil {
		return d.renameTemporary(parent, temporary, name) // the file system has no hard links either
	}
	d.pendingCount.Add(1)
	d.reportStep()
	if err := d.renameTemporary(parent, temporary, name); err != nil {
		return err
	}
	d.reportStep()
	if d.isDisposable(parent, displaced.name) {
		return d.retireDisplaced(parent, displaced, file.replaced)
	}
	return nil // name has its value, and Close preserves the displaced file
}

// removeUnmodified deletes name. It returns ErrEdited, and keeps the file, unless that holds version and has no writer.
func (d *Destination) removeUnmodified(ctx context.Context, parent *os.Root, name string, version value.Ref) error {
	info, err := parent.Lstat(name)
	if err != nil {
		return err
	}
	if err := checkVersion(ctx, parent, info, version); err != nil {
		return err
	}
	d.reportStep()
	if err := d.checkUnmodified(ctx, parent, name, info); err != nil {
		return err
	}
	displaced := temporaryFile{name: d.newDisplacedName(name, version, version)}
	d.reportStep()
	if err := parent.Rename(name, displaced.name); err != nil {
		return err
	}
	d.pendingCount.Add(1)
	d.reportStep()
	if d.isDisposable(parent, displaced.name) {
		return d.retireDisplaced(parent, displaced, info)
	}
	return cmp.Or(d.createFile(parent, displaced, name), ErrEdited)
}

// renameIfAbsent renames oldName, or returns fs.ErrExist if newName exists. Without renameNoReplace it links newName, and without
// hard links it checks newName immediately before the rename.
func renameIfAbsent(parent *os.Root, oldName, newName string) error {
	if err := renameNoReplace(parent, oldName, newName); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if parent.Link(oldName, newName) == nil {
		return parent.Remove(oldName)
	}
	if _, err := parent.Lstat(newName); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return parent.Rename(oldName, newName)
}
