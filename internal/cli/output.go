package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/term"

	"github.com/cuvela/bkv/internal/pipeline"
)

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

// isUnsafe reports whether character can make a terminal act, or reorder the text around it.
func isUnsafe(character rune) bool {
	return unicode.IsControl(character) || (character >= 0x061c && unicode.Is(unicode.Bidi_Control, character))
}

// escapeControls replaces invalid UTF-8, and unsafe characters other than newline and tab. It uses
// the escapes of JSON, so that JSON stays valid.
func escapeControls(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if isUnsafe(character) && character != '\n' && character != '\t' {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// formatKey quotes a key that a terminal would not show as one line of text. Scripts get the key as it is.
func (a *app) formatKey(key string) string {
	if a.stdoutIsTerminal && strings.ContainsFunc(key, isUnsafe) {
		return strconv.Quote(key)
	}
	return key
}

// printText writes text to stdout, escaped on a terminal. Main reports a write error, when it flushes.
func (a *app) printText(text string) {
	if a.stdoutIsTerminal {
		text = escapeControls(text)
	}
	_, _ = a.stdout.WriteString(text)
}

// printf is printText with formatting.
func (a *app) printf(format string, args ...any) { a.printText(fmt.Sprintf(format, args...)) }

// printSummary prints a line that says what a command did, unless --quiet is set.
func (a *app) printSummary(format string, args ...any) {
	if !a.quiet {
		a.printf(format+"\n", args...)
	}
}

// printDiagnostic writes "bkv: LEVEL: MESSAGE" to stderr. It is safe for concurrent use.
func (a *app) printDiagnostic(level, message string) {
	a.progress.printAbove(a.stderr, "bkv: "+level+": "+escapeControls(message)+"\n")
}

// printWarning is printDiagnostic for a problem that does not fail the command.
func (a *app) printWarning(message string) { a.printDiagnostic("warning", message) }

// encodeJSON returns the members of all parts, which must marshal as objects, as one line.
func encodeJSON(parts ...any) (string, error) {
	var members []string
	for _, part := range parts {
		var buffer bytes.Buffer
		encoder := json.NewEncoder(&buffer)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(part); err != nil {
			return "", err
		}
		if text := buffer.String(); strings.HasPrefix(text, `{"`) {
			members = append(members, text[1:len(text)-len("}\n")])
		}
	}
	return "{" + strings.Join(members, ",") + "}\n", nil
}

// joinedResult is a result that consists of the members of several objects.
type joinedResult []any

// printResult ends a command that has one result, and returns err. With --json it prints result,
// extended by "error" and "exit_code" if err is not nil. Otherwise it calls printHuman, if that is
// not nil and the command succeeded.
func (a *app) printResult(result any, err error, printHuman func()) error {
	a.progress.stop()
	if !a.json {
		if err == nil && printHuman != nil {
			printHuman()
		}
		return err
	}
	err = a.addPartialRevision(err)
	parts, isJoined := result.(joinedResult)
	if !isJoined {
		parts = joinedResult{result}
	}
	if err != nil {
		parts = append(parts, map[string]any{"error": describeError(err), "exit_code": getExitCode(err)})
	}
	line, encodeErr := encodeJSON(parts...)
	if encodeErr != nil {
		return encodeErr
	}
	a.printText(line)
	a.hasPrintedJSON = true
	return err
}

// printList prints each item: as a line of JSON with --json, otherwise with printHuman.
func printList[T any](a *app, items iter.Seq2[T, error], printHuman func(T)) error {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	for item, err := range items {
		if err != nil {
			return err
		}
		if !a.json {
			printHuman(item)
			continue
		}
		line.Reset()
		if err := encoder.Encode(item); err != nil {
			return err
		}
		a.printText(line.String())
	}
	return nil
}

// iterateSlice yields items, and then err if it is not nil.
func iterateSlice[T any](items []T, err error) iter.Seq2[T, error] {
	if err != nil {
		return pipeline.Concat(pipeline.IterateSlice(items), pipeline.Fail[T](err))
	}
	return pipeline.IterateSlice(items)
}

// formatCount returns "1 key" or "2 keys".
func formatCount[T int | int64](count T, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

func formatBytes(byteCount int64) string {
	if byteCount < 1024 {
		return fmt.Sprintf("%d B", byteCount)
	}
	scaled, unit := float64(byteCount)/1024, 0
	for ; scaled >= 1024; unit++ {
		scaled /= 1024
	}
	return fmt.Sprintf("%.1f %ciB", scaled, "KMGTPE"[unit])
}
