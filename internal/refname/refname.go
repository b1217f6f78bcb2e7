// Package refname validates and matches the names of branches, tags and remotes.
package refname

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/glob"
)

// MaxLength is the longest name in bytes, without a namespace such as "heads/".
const MaxLength = 255

// Validate returns failure.ErrInvalid unless name is a valid branch or tag name. name does not
// include a namespace such as "heads/". The rules are git's, so no name contains revision syntax, or other glob syntax than braces.
func Validate(name string) error {
	if reason := findViolation(name); reason != "" {
		return failure.Errorf(failure.ErrInvalid, "invalid name %.80q: %s", name, reason)
	}
	return nil
}

func findViolation(name string) string {
	switch {
	case name == "":
		return "it is empty"
	case len(name) > MaxLength:
		return "it is longer than 255 bytes"
	case !utf8.ValidString(name):
		return "it is not valid UTF-8"
	case name == "HEAD" || name == "@":
		return "it is reserved for the current commit"
	case name[0] == '-':
		return `it starts with "-"`
	case strings.HasSuffix(name, "."):
		return `it ends with "."`
	case strings.ContainsFunc(name, isBlankOrControl):
		return "it contains white space or a control character"
	case strings.ContainsAny(name, `~^:?*[\`):
		return `it contains one of ~ ^ : ? * [ \`
	case strings.Contains(name, "..") || strings.Contains(name, "@{"):
		return `it contains ".." or "@{"`
	}
	for component := range strings.SplitSeq(name, "/") {
		if component == "" || component[0] == '.' {
			return `a component between slashes is empty or starts with "."`
		}
	}
	return ""
}

func isBlankOrControl(character rune) bool {
	return unicode.IsControl(character) || unicode.IsSpace(character) || unicode.Is(unicode.Bidi_Control, character)
}

// IsPattern reports whether text selects refs as a glob, and is not only a name.
func IsPattern(text string) bool { return glob.IsPattern(text) }

// Match reports whether name matches pattern, which is a name or a glob.
func Match(pattern, name string) bool { return Compile(pattern)(name) }

// Compile is Match for many names.
func Compile(pattern string) func(name string) bool {
	if IsPattern(pattern) {
		return glob.Compile(pattern)
	}
	return func(name string) bool { return name == pattern }
}

// Escape returns the pattern that matches only name. A stored name needs it wherever a user's pattern is expected.
func Escape(name string) string {
	if !IsPattern(name) {
		return name
	}
	return strings.NewReplacer("{", `\{`, "}", `\}`).Replace(name)
}

// QuoteForShell keeps text one literal word when advice is pasted into a POSIX shell.
func QuoteForShell(text string) string {
	if !strings.ContainsAny(text, " !\"#$&'()*;<>?[\\`{|}~^") {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// QuotePattern returns the word with which advice selects only name, in a command that takes patterns.
func QuotePattern(name string) string { return QuoteForShell(Escape(name)) }
