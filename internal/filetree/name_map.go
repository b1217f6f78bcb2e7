package filetree

import (
	"cmp"
	"context"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/object"
)

// NameMap converts between the paths under a directory and their keys without the prefix, with the result of
// chooseKeys. It lists a directory at the first lookup of a name with other forms. It is safe for concurrent use.
type NameMap struct {
	prefix        string
	listNames     func(pathPrefix string, keyPrefixes []string) (directoryNames, error)
	hasOtherForms func(text string) bool

	mutex       sync.Mutex
	directories map[string]directoryNames
	err         error
}

// directoryNames holds the names in one directory that differ from those in their keys.
type directoryNames struct {
	// keys has the result of chooseKeys for each such name, with the "/" of a subdirectory.
	keys map[string][]string
	// fileNames is its inverse.
	fileNames map[string]string
}

// NewNameMap returns the NameMap of directory, whose keys start with prefix. roots is as in chooseKeyNames.
func NewNameMap(ctx context.Context, reader object.Reader, roots []object.Hash, directory, prefix string) *NameMap {
	return newNameMap(ctx, reader, roots, directory, prefix, sync.OnceValue(func() bool { return isCaseIgnored(directory) }))
}

func newNameMap(ctx context.Context, reader object.Reader, roots []object.Hash, directory, prefix string, ignoresCase func() bool) *NameMap {
	hasOtherForms := func(text string) bool { return ignoresCase() || mayHaveOtherForms(text) }
	listNames := func(pathPrefix string, keyPrefixes []string) (directoryNames, error) {
		var entries []fs.DirEntry
		for entry, err := range listDirectory(filepath.Join(directory, pathPrefix)) {
			if err == nil && hasOtherForms(entry.Name()) { // a directory that cannot be listed has no converted name
				entries = append(entries, entry)
			}
		}
		names := directoryNames{map[string][]string{}, map[string]string{}}
		entryKeys, err := chooseKeys(ctx, reader, roots, keyPrefixes, entries, ignoresCase(), func(string) {})
		for index, keys := range entryKeys {
			fileName := getListedName(entries[index])
			if entries[index].IsDir() {
				keys = getKeyPrefixes(keys)
			}
			if len(keys) > 1 || keys[0] != keyPrefixes[0]+fileName {
				names.keys[fileName] = keys
				for _, key := range keys {
					names.fileNames[key] = fileName
				}
			}
		}
		return names, err
	}
	return &NameMap{prefix: prefix, listNames: listNames, hasOtherForms: hasOtherForms, directories: map[string]directoryNames{}}
}

// GetPath returns the relative path of the file of relativeKey.
func (m *NameMap) GetPath(relativeKey string) string {
	filePath, _ := m.convertNames(relativeKey, true)
	return filePath
}

// GetKey returns the key, without the prefix, of the file at filePath.
func (m *NameMap) GetKey(filePath string) string {
	_, relativeKey := m.convertNames(filePath, false)
	return relativeKey
}

// Err returns the first error of a lookup. Such a lookup has converted no name.
func (m *NameMap) Err() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.err
}

func (m *NameMap) convertNames(text string, isKey bool) (filePath, relativeKey string) {
	if m == nil || !m.hasOtherForms(text) || checkNames(text) != "" {
		return text, text
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	keys := []string{m.prefix}
	for name := range strings.SplitAfterSeq(text, "/") {
		names, isListed := m.directories[filePath]
		if !isListed && m.hasOtherForms(name) {
			var err error
			names, err = m.listNames(filePath, keys)
			m.directories[filePath], m.err = names, cmp.Or(m.err, err)
		}
		fileName, nextKeys := name, names.keys[name]
		if isKey {
			nextKeys = nil
			for _, keyPrefix := range keys {
				if found, isConverted := names.fileNames[keyPrefix+name]; isConverted && nextKeys == nil {
					fileName, nextKeys = found, names.keys[found]
				}
			}
		}
		if nextKeys == nil {
			nextKeys = []string{keys[0] + name}
		}
		filePath, keys = filePath+fileName, nextKeys
	}
	return filePath, keys[0][len(m.prefix):]
}
