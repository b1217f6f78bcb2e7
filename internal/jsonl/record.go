// Package jsonl reads and writes keys and values as JSON Lines. A line is one of:
//
//	{"key": KEY, "value": TEXT}
//	{"key": KEY, "value_base64": BASE64}
//	{"key": KEY, "delete": true}
//	{"commit": MESSAGE}
package jsonl

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/tree"
)

// Record is one imported line. An edit has a Key, and a zero Value if it deletes. A commit has no Key.
type Record struct {
	tree.Entry
	Message string
}

// The members of a line, as bits of a set.
const (
	memberKey = 1 << iota
	memberValue
	memberBase64
	memberDelete
	memberCommit
)

func findMember(name []byte) int {
	switch string(name) {
	case "key":
		return memberKey
	case "value":
		return memberValue
	case "value_base64":
		return memberBase64
	case "delete":
		return memberDelete
	case "commit":
		return memberCommit
	}
	return 0
}

// lineParser parses one line at a time, and reuses its buffers for the next.
type lineParser struct {
	prefix  string
	decoder jsontext.Decoder
	input   bytes.Buffer
	name    []byte

	members int    // the members that the line sets
	key     []byte // with prefix
	text    []byte // the string of "value", "value_base64" or "commit"
	decoded []byte
}

// parseLine parses line, which is not blank. It returns the value's bytes if the line sets one.
func (p *lineParser) parseLine(line []byte) ([]byte, error) {
	if err := p.readObject(line); err != nil {
		var syntaxErr *jsontext.SyntacticError
		if errors.As(err, &syntaxErr) {
			return nil, fmt.Errorf("invalid JSON at byte %d: %w; write one JSON object per line, in UTF-8", syntaxErr.ByteOffset+1, syntaxErr.Err)
		}
		return nil, err
	}
	switch p.members {
	case memberCommit:
		return nil, nil
	case memberKey | memberValue, memberKey | memberDelete:
		return p.text, tree.ValidateKey(p.key)
	case memberKey | memberBase64:
		var err error
		if p.decoded, err = base64.StdEncoding.AppendDecode(p.decoded[:0], p.text); err != nil {
			return nil, fmt.Errorf(`"value_base64" is not standard base64 with padding: %w`, err)
		}
		return p.decoded, tree.ValidateKey(p.key)
	}
	return nil, errors.New(`expected "key" with exactly one of "value", "value_base64" and "delete": true, or "commit" alone`)
}

func (p *lineParser) readObject(line []byte) error {
	p.members = 0
	p.input = *bytes.NewBuffer(line) // the decoder reads a bytes.Buffer in place
	p.decoder.Reset(&p.input)
	token, err := p.decoder.ReadToken()
	if err != nil {
		return err
	}
	if token.Kind() != '{' {
		return errors.New(`expected one JSON object per line, such as {"key": "k", "value": "v"}`)
	}
	for p.decoder.PeekKind() != '}' {
		if err := p.readMember(); err != nil {
			return err
		}
	}
	if _, err := p.decoder.ReadToken(); err != nil {
		return err
	}
	if _, err := p.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected text after the object; end each object with LF or CRLF, not a comma or a lone CR")
	}
	return nil
}

func (p *lineParser) readMember() error {
	raw, err := p.decoder.ReadValue()
	if err != nil {
		return err
	}
	p.name = appendUnquoted(p.name[:0], raw)
	member := findMember(p.name)
	if member == 0 {
		return fmt.Errorf(`unknown member %.80q; the members are "key", "value", "value_base64", "delete" and "commit"`, p.name)
	}
	// Testing the kind first keeps the decoder from descending into nested input.
	if kind := p.decoder.PeekKind(); kind == '{' || kind == '[' {
		return p.newTypeError(member)
	}
	if raw, err = p.decoder.ReadValue(); err != nil {
		return err
	}
	switch kind := raw.Kind(); {
	case kind == 'n', kind == 'f' && member == memberDelete:
		return nil // a table exported as JSON Lines has null in its unused columns
	case member == memberDelete && kind == 't':
	case member == memberDelete || kind != '"':
		return p.newTypeError(member)
	case member == memberKey:
		if len(raw) == len(`""`) {
			return tree.ValidateKey(nil)
		}
		p.key = appendUnquoted(append(p.key[:0], p.prefix...), raw)
	default:
		p.text = appendUnquoted(p.text[:0], raw)
	}
	p.members |= member
	return nil
}

func (p *lineParser) newTypeError(member int) error {
	if member == memberDelete {
		return errors.New(`"delete" must be true or false`)
	}
	return fmt.Errorf("%q must be a JSON string; put its text in double quotes", p.name)
}

// appendUnquoted appends the text of a JSON string that the decoder has already validated.
func appendUnquoted(buffer, quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return append(buffer, quoted[1:len(quoted)-1]...)
	}
	buffer, _ = jsontext.AppendUnquote(buffer, quoted)
	return buffer
}

func newLineError(lineNumber int, cause error) error {
	return failure.Errorf(failure.ErrInvalid, "line %d: %w", lineNumber, cause)
}
