package filetree

import (
	"path"
	"slices"
	"strings"
	"unicode"
)

// RepositoryDirectory is the name of the directory that holds a repository's own files.
const RepositoryDirectory = ".bkv"

// temporaryPrefix starts the name of each temporary file of an export.
const temporaryPrefix = ".bkv-export-"

// metadataNames are the metadata directories of bkv and git, with their short names on Windows. A key
// that is exported into one could corrupt that repository, or make git run a command.
var metadataNames = []string{RepositoryDirectory, "bkv~1", ".git", "git~1"}

// isOwnName reports whether bkv itself creates entries with this name.
func isOwnName(name string) bool {
	return strings.EqualFold(name, RepositoryDirectory) || strings.HasPrefix(name, temporaryPrefix)
}

// isReservedName reports whether an entry with this name is neither imported nor exported.
func isReservedName(name string) bool {
	// HFS+ ignores format characters in a name, and Windows ignores trailing dots and spaces.
	if !isASCII(name) {
		name = strings.Join(strings.FieldsFunc(name, isFormatCharacter), "")
	}
	name = strings.TrimRight(name, ". ")
	isSameName := func(metadataName string) bool { return strings.EqualFold(name, metadataName) }
	return isOwnName(name) || slices.ContainsFunc(metadataNames, isSameName)
}

func isFormatCharacter(character rune) bool { return unicode.Is(unicode.Cf, character) }

// IsHidden reports whether file managers hide relativePath. They leave such files in empty directories.
func IsHidden(relativePath string) bool {
	name := strings.ToLower(path.Base(relativePath))
	return strings.Contains("/"+relativePath, "/.") || name == "thumbs.db" || name == "desktop.ini"
}

// CheckPath returns why an export refuses relativePath regardless of other paths, or "".
func CheckPath(relativePath string) string { return checkNames(relativePath) }
