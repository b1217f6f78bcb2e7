// Package glob is the one pattern grammar for keys, file paths, ref names and authors. A pattern covers the whole text.
//
//   - any characters, including "/"
//     ?      one character
//     [a-z]  one character of the set, or with [!a-z] of its complement
//     {a,b}  one of the alternatives, which are patterns
//     **/    any number of directories, or none
//     \c     the character c
//
// A pattern also matches with only * and ? as wildcards, so "run[1].csv" matches that name as well as "run1.csv".
package glob

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
)

// wildcardPattern finds the syntax that no ref name has by accident. Braces without a comma are common in names and revisions.
var wildcardPattern = regexp.MustCompile(`[*?[]|\{.*,.*\}`)

// IsPattern reports whether text has a wildcard, a set or alternatives.
func IsPattern(text string) bool {
	return strings.ContainsAny(text, "*?[{") && wildcardPattern.MatchString(text)
}

// IsBalanced reports whether each bracket, brace and backslash of pattern is complete. Otherwise only * and ? are wildcards.
func IsBalanced(pattern string) bool { return doublestar.ValidatePattern(pattern) }

// GetLiteralPrefix returns the text with which every match of pattern starts.
func GetLiteralPrefix(pattern string) string {
	if index := strings.IndexAny(pattern, `*?[{\`); index >= 0 {
		return pattern[:index]
	}
	return pattern
}

// separatorReplacer hides "/" from package doublestar, whose wildcards would stop there. No key, path or name contains NUL.
var separatorReplacer = strings.NewReplacer("/**/", "\x00{,*\x00}", "/", "\x00")

// Compile returns a function that reports whether its argument matches pattern.
func Compile(pattern string) func(text string) bool {
	if !strings.ContainsAny(pattern, `[{\`) && !strings.Contains(pattern, "**/") || !IsBalanced(pattern) {
		return func(text string) bool { return MatchWildcards(pattern, text) }
	}
	expression := separatorReplacer.Replace("/" + pattern)[1:]
	return func(text string) bool {
		return MatchWildcards(pattern, text) || doublestar.MatchUnvalidated(expression, strings.ReplaceAll(text, "/", "\x00"))
	}
}

// Match reports whether text matches pattern.
func Match(pattern, text string) bool { return Compile(pattern)(text) }

// MatchWildcards is Match with only * and ? as wildcards. Merge rules use it, because a stored rule must select the same keys
// in every release.
func MatchWildcards(pattern, name string) bool {
	// After a mismatch, matching resumes behind the latest *, which absorbs one more character.
	var resumePattern, resumeName string
	hasStar := false
	for name != "" {
		_, width := utf8.DecodeRuneInString(name)
		switch {
		case strings.HasPrefix(pattern, "*"):
			pattern = pattern[1:]
			resumePattern, resumeName, hasStar = pattern, name, true
		case strings.HasPrefix(pattern, "?"):
			pattern, name = pattern[1:], name[width:]
		case strings.HasPrefix(pattern, name[:width]):
			pattern, name = pattern[width:], name[width:]
		case hasStar:
			_, width = utf8.DecodeRuneInString(resumeName)
			resumeName = resumeName[width:]
			pattern, name = resumePattern, resumeName
		default:
			return false
		}
	}
	return strings.Trim(pattern, "*") == ""
}
