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
	"cmp"
	"fmt"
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

// Compile returns a function that reports whether its argument matches pattern, in time linear in each of the two.
func Compile(pattern string) func(text string) bool {
	if strings.ContainsAny(pattern, `[{\`) || strings.Contains(pattern, "**/") {
		// Package doublestar would try each combination of alternatives.
		if expression, err := regexp.Compile(convertToExpression(pattern)); err == nil && IsBalanced(pattern) {
			return func(text string) bool { return MatchWildcards(pattern, text) || expression.MatchString(text) }
		}
	}
	return func(text string) bool { return MatchWildcards(pattern, text) }
}

// tokenPattern finds the next part of a glob. memberPattern finds the next character or range of a set.
var (
	tokenPattern  = regexp.MustCompile(`(?s)\*\*/|\[(?:\\.|[^\]])*\]|\\?.`)
	memberPattern = regexp.MustCompile(`(?s)\\?(.)(?:-\\?(.))?`)
)

// convertToExpression returns the regular expression of pattern, which is balanced.
func convertToExpression(pattern string) string {
	expression, depth, previous := []string{"(?s)^"}, 0, "/"
	for _, token := range tokenPattern.FindAllString(pattern, -1) {
		var converted string
		switch {
		case token == "**/" && strings.HasSuffix(previous, "/"):
			converted = "(?:.*/)?"
		case token == "**/" || token == "*" || token == "?":
			converted = map[string]string{"**/": ".*/", "*": ".*", "?": "."}[token]
		case token == "{":
			converted, depth = "(?:", depth+1
		case token == "}":
			converted, depth = ")", depth-1
		case token == "," && depth > 0:
			converted = "|"
		case token[0] == '[' && len(token) > 2:
			converted = convertSet(token[1 : len(token)-1])
		default:
			converted = regexp.QuoteMeta(strings.ToValidUTF8(strings.TrimPrefix(token, `\`), "\uFFFD"))
		}
		expression, previous = append(expression, converted), token
	}
	return strings.Join(expression, "") + "$"
}

// convertSet returns the character class of members, the text between the brackets of a set.
func convertSet(members string) string {
	class := "["
	if members[0] == '!' || members[0] == '^' {
		class, members = "[^", members[1:]
	}
	for _, match := range memberPattern.FindAllStringSubmatch(members, -1) {
		first, _ := utf8.DecodeRuneInString(match[1])
		last, _ := utf8.DecodeRuneInString(cmp.Or(match[2], match[1]))
		class += fmt.Sprintf(`\x{%x}-\x{%x}`, first, max(first, last))
	}
	return class + "]"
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
