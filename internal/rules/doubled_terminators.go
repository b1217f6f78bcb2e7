package rules

import (
	"slices"
	"strings"
)

// doubledTerminator is what a program writes on Windows if it passes CRLF to a file in text mode, as Python's csv can.
// cutLine reads it as CR and a blank line.
const doubledTerminator = "\r\r\n"

// shortenDoubledTerminators replaces doubledTerminator by CR if a side has converted all of its lines to it, so that it
// merges as a line ending. restore undoes that in the merged text.
func (r *Rule) shortenDoubledTerminators(texts versions[string]) (shortened versions[string], restore func(string) string) {
	isConverted := func(text string) bool {
		_, terminator, rest := cutLine(text)
		return terminator == "\r" && strings.HasPrefix(rest, "\r\n")
	}
	isAmbiguous := func(text string) bool {
		return strings.Contains(text, doubledTerminator+"\n") ||
			strings.Contains(strings.NewReplacer(doubledTerminator, "", "\r\n", "").Replace(text), "\r")
	}
	if r.Strategy == JSON || !slices.ContainsFunc(texts[:], isConverted) || strings.Contains(texts[baseIndex], doubledTerminator) ||
		slices.ContainsFunc(texts[:], isAmbiguous) {
		return texts, func(merged string) string { return merged }
	}
	shortened = mapVersions(texts, func(text string) string { return strings.ReplaceAll(text, doubledTerminator, "\r") })
	return shortened, strings.NewReplacer("\r\n", "\r\n", "\r", doubledTerminator).Replace
}
