package cli

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/rules"
)

// newTemplateRecord returns the line for conflict, in which nothing is chosen yet.
func newTemplateRecord(conflict bkv.Conflict) resolveRecord {
	record := resolveRecord{Key: conflict.Key, ConflictID: conflict.ID}
	record.Reason = conflict.Reason
	record.Choices = map[string]string{bkv.TakeOurs: describeChoice(conflict.Ours)}
	if !conflict.HasBaseConflict {
		record.Choices[bkv.TakeBase] = describeChoice(conflict.Base)
	}
	hasDeletion := conflict.Ours == nil && conflict.Base != nil
	for _, side := range conflict.Theirs {
		hasDeletion = hasDeletion || side.Value == nil
		if side.IsConflicting || len(conflict.Cells) == 0 {
			record.Choices[side.Name] = describeChoice(side.Value)
		}
	}
	for _, cell := range conflict.Cells {
		choices := map[string]string{}
		for _, side := range listCellSides(cell) {
			choices[side.name] = side.text
		}
		record.Cells = append(record.Cells, choiceRecord{
			Row: cell.Row, Occurrence: cell.Occurrence, Column: cell.Column, Field: cell.Field, Lines: cell.Lines,
			LegacyNames: rules.Location(cell.CellLocation).GetLegacyNames(), Take: new(""), Choices: choices,
		})
	}
	// Against a deletion, "prefer" merges the edits of several heads. It cannot settle an unreadable value.
	if len(conflict.Cells) > 0 || conflict.HasRule && hasDeletion && len(conflict.Theirs) > 1 {
		record.Prefer = stringList{""}
	} else {
		record.Take = new("")
	}
	return record
}

// writeResolveFile never replaces a file, which may hold choices that were already made. The file holds values, so only its
// owner can read it unless every user can read repository.
func writeResolveFile(repository *bkv.Repository, path string, conflicts []bkv.Conflict) error {
	var lines []byte
	for _, conflict := range conflicts {
		line, err := json.Marshal(newTemplateRecord(conflict), json.Deterministic(true),
			jsontext.SpaceAfterColon(true), jsontext.SpaceAfterComma(true), jsontext.AllowInvalidUTF8(true))
		if err != nil {
			return err
		}
		lines = append(append(lines, line...), '\n')
	}
	mode := os.FileMode(0o600)
	if info, err := os.Stat(filepath.Join(repository.Directory(), filetree.RepositoryDirectory)); err == nil && !filetree.IsPrivate(info) {
		mode = 0o666
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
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
