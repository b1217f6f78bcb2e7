package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cuvela/bkv"
)

// maxResolveFileSize bounds a --resolve file, which is held in memory. "file" streams a value of any size.
const maxResolveFileSize = 128 << 20

// resolveRecord is one line of a --resolve file.
type resolveRecord struct {
	Key         string  `json:"key"`
	Take        *string `json:"take,omitzero"`
	Prefer      *string `json:"prefer,omitzero"`
	Value       *string `json:"value,omitzero"`
	ValueBase64 []byte  `json:"value_base64,omitzero"`
	File        string  `json:"file,omitzero"`
	Delete      bool    `json:"delete,omitzero"`
	// Reason and Choices only inform the person who fills in the file.
	Reason     string            `json:"reason,omitzero"`
	Choices    map[string]string `json:"choices,omitzero"`
	ConflictID string            `json:"conflict_id,omitzero"`
}

// readResolveFile skips the records in which nothing is chosen yet.
func readResolveFile(path string) (resolutions []bkv.Resolution, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, newUsageError("--resolve: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(encoding.Nop.NewDecoder())), maxResolveFileSize+1))
	if err != nil {
		return nil, newUsageError("--resolve: %w", err)
	}
	if len(data) > maxResolveFileSize {
		return nil, newUsageError(`%s is larger than %s; give large values as "file": PATH`, path, formatBytes(maxResolveFileSize))
	}
	text := string(data)
	decoder, isSeen := jsontext.NewDecoder(strings.NewReader(text)), map[string]bool{}
	for {
		start := len(text) - len(strings.TrimLeft(text[decoder.InputOffset():], " \t\r\n"))
		var record resolveRecord
		err := json.UnmarshalDecode(decoder, &record, json.RejectUnknownMembers(true))
		switch {
		case errors.Is(err, io.EOF):
			return resolutions, nil
		case err != nil:
		case record.Key == "":
			err = errors.New(`"key" is missing`)
		case isSeen[record.Key]:
			err = fmt.Errorf("key %q appears twice", record.Key)
		case record.Value != nil && record.ValueBase64 != nil:
			err = errors.New(`both "value" and "value_base64" are set`)
		}
		if err != nil {
			return nil, newUsageError(`%s: line %d: %w; expected for example {"key": "k", "take": "ours"} or {"key": "k", "value": "text"}`,
				path, 1+strings.Count(text[:start], "\n"), err)
		}
		isSeen[record.Key] = true
		resolution := bkv.Resolution{
			Key: record.Key, Take: *cmp.Or(record.Take, new("")), Prefer: *cmp.Or(record.Prefer, new("")),
			Value: record.ValueBase64, ValuePath: record.File, Delete: record.Delete, ConflictID: record.ConflictID,
		}
		if record.Value != nil {
			resolution.Value = append([]byte{}, *record.Value...)
		}
		if record.File != "" && !filepath.IsAbs(record.File) {
			resolution.ValuePath = filepath.Join(filepath.Dir(path), record.File)
		}
		if resolution.Take != "" || resolution.Prefer != "" || resolution.Value != nil || resolution.ValuePath != "" || resolution.Delete {
			resolutions = append(resolutions, resolution)
		}
	}
}

// writeResolveFile never replaces a file, which may hold choices that were already made.
func writeResolveFile(path string, conflicts []bkv.Conflict) error {
	var lines []byte
	for _, conflict := range conflicts {
		choices := map[string]string{bkv.TakeOurs: describeChoice(conflict.Ours)}
		if !conflict.HasBaseConflict {
			choices[bkv.TakeBase] = describeChoice(conflict.Base)
		}
		for _, side := range conflict.Theirs {
			choices[side.Name] = describeChoice(side.Value)
		}
		record := resolveRecord{Key: conflict.Key, Reason: conflict.Reason, Choices: choices, ConflictID: conflict.ID}
		if conflict.HasRule {
			record.Prefer = new("")
		} else {
			record.Take = new("")
		}
		line, err := json.Marshal(record, json.Deterministic(true), jsontext.SpaceAfterColon(true), jsontext.SpaceAfterComma(true), jsontext.AllowInvalidUTF8(true))
		if err != nil {
			return err
		}
		lines = append(append(lines, line...), '\n')
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Close())
}

func describeChoice(summary *bkv.ValueSummary) string {
	if summary != nil && summary.Text != nil && summary.Size <= maxShownTextLength {
		return *summary.Text
	}
	return describeValue(summary)
}
