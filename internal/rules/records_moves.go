package rules

import (
	"bytes"

	"github.com/cuvela/bkv/internal/sliceutil"
)

// KeepsLines reports whether result has every line of text in the same order. That is a cheap proof that no record has moved.
func KeepsLines(text, result []byte) bool {
	if bytes.HasPrefix(result, text) {
		return true
	}
	line, rest, _ := bytes.Cut(text, []byte("\n"))
	for candidate := range bytes.SplitSeq(result, []byte("\n")) {
		if bytes.Equal(candidate, line) {
			if len(rest) == 0 {
				return true
			}
			line, rest, _ = bytes.Cut(rest, []byte("\n"))
		}
	}
	return false
}

// RecordPair names two records of a Log in their order.
type RecordPair [2]string

// ListMoves returns the pairs of records that are neighbors in after, apart from added ones, and that before has in the other order.
// It omits repeated records, which have no identity.
func (r *Rule) ListMoves(before, after []byte) (moves []RecordPair) {
	if KeepsLines(before, after) {
		return nil
	}
	oldRecords, newRecords := r.parseRecords(before), r.parseRecords(after)
	names := listShared(newRecords, oldRecords)
	indexes, isUnique := findIndexes(oldRecords.names, names), func(name string) bool {
		second := formatRowName(getRowKey(name), 2)
		return !oldRecords.hasElement(second) && !newRecords.hasElement(second)
	}
	for index := 1; index < len(names); index++ {
		if indexes[index] < indexes[index-1] && isUnique(names[index-1]) && isUnique(names[index]) {
			moves = append(moves, RecordPair{names[index-1], names[index]})
		}
	}
	return moves
}

// SplitMoves returns those of moves whose order text has, and those whose records it has in the other order.
func (r *Rule) SplitMoves(moves []RecordPair, text []byte) (kept, reversed []RecordPair) {
	indexes := map[string]int{}
	for index, name := range r.parseRecords(text).names {
		indexes[name] = index + 1
	}
	for _, move := range moves {
		if first, second := indexes[move[0]], indexes[move[1]]; 0 < first && first < second {
			kept = append(kept, move)
		} else if 0 < second && second < first {
			reversed = append(reversed, move)
		}
	}
	return kept, reversed
}

// IgnoreMoves returns a rule like r that also deletes a record which the other side has in another position.
func (r *Rule) IgnoreMoves() *Rule {
	adapted := *r
	adapted.ignoresMoves = true
	return &adapted
}

// CompareRecords returns the texts of the records that after adds to before and deletes from it. isOrdered is set if r can read both, and
// their other records have the same order.
func (r *Rule) CompareRecords(before, after []byte) (added, deleted []string, isOrdered bool) {
	oldRecords, newRecords := r.parseRecords(before), r.parseRecords(after)
	isReadable := (len(before) == 0 || len(oldRecords.names) > 0) && (len(after) == 0 || len(newRecords.names) > 0)
	return sliceutil.Map(listUnshared(newRecords, oldRecords), getRowKey), sliceutil.Map(listUnshared(oldRecords, newRecords), getRowKey),
		isReadable && keepsOrder(oldRecords, newRecords)
}

// parseRecords returns none for a text that r cannot merge.
func (r *Rule) parseRecords(text []byte) *recordSequence {
	lines, err := parseLines(string(text))
	if err != nil {
		return nameRecords(nil)
	}
	return nameRecords(splitRecords(lines, r.compileRecordStart()).records)
}
