package sim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// The value model predicts the content of a commit without any three-way merge. A write supersedes the
// writes to its register in the commit's ancestors. A register has the value of the one write that nothing
// supersedes, or is absent. Two such writes are a conflict, which no commit may contain.

// register is a key, or for a key with a merge rule one of its fields, rows or lines.
type register struct{ key, part string }

func compareRegisters(a, b register) int {
	return strings.Compare(a.key+"\x00"+a.part, b.key+"\x00"+b.part)
}

// edits maps registers to their new values. The empty value is a deletion.
type edits map[register]string

// valueState is the model of one commit. Its sets have a bit for each index in valueModel.writeIndexes.
type valueState struct{ included, superseded big.Int }

type valueModel struct {
	// edits has the edits of each commit of the workload, by the first line of its message.
	edits map[string]edits
	// isModelled has the keys in edits.
	isModelled map[string]bool
	// writeIndexes numbers the values that each register has been given.
	writeIndexes map[register]map[string]int
	writeCount   int
	states       map[object.Hash]*valueState
}

func newValueModel() *valueModel {
	return &valueModel{
		edits: map[string]edits{}, isModelled: map[string]bool{},
		writeIndexes: map[register]map[string]int{}, states: map[object.Hash]*valueState{},
	}
}

// addEdits returns the message for the commit that makes changes.
func (m *valueModel) addEdits(changes edits) (message string) {
	message = fmt.Sprint("edit ", len(m.edits))
	m.edits[message] = changes
	for target := range changes {
		m.isModelled[target.key] = true
	}
	return message
}

func (m *valueModel) getWriteIndex(target register, content string) int {
	if m.writeIndexes[target] == nil {
		m.writeIndexes[target] = map[string]int{}
	}
	if _, found := m.writeIndexes[target][content]; !found {
		m.writeIndexes[target][content] = m.writeCount
		m.writeCount++
	}
	return m.writeIndexes[target][content]
}

func (m *valueModel) applyEdits(state *valueState, changes edits) {
	for target, content := range changes {
		for earlier, index := range m.writeIndexes[target] {
			if earlier != content && state.included.Bit(index) == 1 {
				state.superseded.SetBit(&state.superseded, index, 1)
			}
		}
		if content != "" {
			state.included.SetBit(&state.included, m.getWriteIndex(target, content), 1)
		}
	}
}

// listCurrentValues returns, in order, the values of target that no write in state supersedes.
func (m *valueModel) listCurrentValues(state *valueState, target register) (current []string) {
	for content, index := range m.writeIndexes[target] {
		if state.included.Bit(index) == 1 && state.superseded.Bit(index) == 0 {
			current = append(current, content)
		}
	}
	slices.Sort(current)
	return current
}

// findResolutions returns the resolved values in values, the content of a merge, that its parents lack.
func (m *valueModel) findResolutions(parents *valueState, values map[string][]byte) edits {
	resolutions := decodeRegisters(values)
	maps.DeleteFunc(resolutions, func(target register, content string) bool {
		return !strings.HasPrefix(content, resolvedPrefix) || parents.included.Bit(m.getWriteIndex(target, content)) == 1
	})
	return resolutions
}

// findMismatch describes a difference between state and values, or is empty. values has every key of the
// commit, with a nil value if that was not read.
func (m *valueModel) findMismatch(state *valueState, values map[string][]byte) string {
	actual := decodeRegisters(values)
	targets := slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(m.writeIndexes))
	var mismatches []string
	for _, target := range targets {
		expected := m.listCurrentValues(state, target)
		isEqual := len(expected) <= 1 && actual[target] == strings.Join(expected, "")
		if content, isListed := values[target.key]; isListed && content == nil {
			isEqual = len(expected) == 1 || target.part != ""
		}
		if !isEqual && m.isModelled[target.key] {
			mismatches = append(mismatches, fmt.Sprintf("%v is %q, expected %q", target, actual[target], expected))
		}
	}
	slices.Sort(mismatches)
	return strings.Join(mismatches, "; ")
}

// checkCommits checks the merges among commit and its ancestors (promise 5), and returns the model of
// commit. Some server must have had its closure.
func (w *world) checkCommits(commit object.Hash) *valueState {
	model := w.history.values
	if state := model.states[commit]; state != nil {
		return state
	}
	decoded, err := object.ReadCommit(context.Background(), &w.history.objects, commit)
	w.require(err == nil, "promise 2: no server has had commit %.8s: %v", commit, err)
	state := &valueState{}
	for _, parent := range decoded.Parents {
		inherited := w.checkCommits(parent)
		state.included.Or(&state.included, &inherited.included)
		state.superseded.Or(&state.superseded, &inherited.superseded)
	}
	model.states[commit] = state
	subject, _, _ := strings.Cut(decoded.Message, "\n")
	model.applyEdits(state, model.edits[subject])
	if original, isSalvage := strings.CutPrefix(subject, salvageSubjectPrefix); isSalvage {
		w.checkSalvage(state, commit, decoded, original)
	}
	if len(decoded.Parents) < 2 {
		return state
	}

	values := w.readStoredValues(decoded.Tree)
	resolutions := model.findResolutions(state, values)
	model.applyEdits(state, resolutions)
	if len(resolutions) == 0 {
		w.checkMerge(commit, decoded.Parents)
		w.countRuleMerges(values, decoded.Parents)
	}
	mismatch := model.findMismatch(state, values)
	w.require(mismatch == "", "promise 5: the merge %.8s has lost an edit or hidden a conflict: %s", commit, mismatch)
	return state
}

// salvageSubjectPrefix and the hash of a discarded commit are the message of the commit in which --accept-loss keeps its
// intact values.
const salvageSubjectPrefix = "Keep the intact values of commit "

// checkSalvage updates state, the model of the parent of commit, and checks commit against it. Each key that commit changes
// must have the value that the model predicts for the discarded commit originalName.
func (w *world) checkSalvage(state *valueState, commit object.Hash, decoded *object.Commit, originalName string) {
	original, err := object.ParseHash(originalName)
	w.require(err == nil, "accepted loss: commit %.8s names no discarded commit: %v", commit, err)
	model, originalState := w.history.values, w.checkCommits(original)
	values, inherited := w.readStoredValues(decoded.Tree), map[string][]byte{}
	for _, hash := range decoded.Parents {
		parent, _ := object.ReadCommit(context.Background(), &w.history.objects, hash) // checkCommits has read it
		inherited = w.readStoredValues(parent.Tree)
	}
	changes := edits{}
	for target := range model.writeIndexes {
		if content, found := values[target.key]; found && !bytes.Equal(content, inherited[target.key]) {
			changes[target] = strings.Join(model.listCurrentValues(originalState, target), "")
		}
	}
	model.applyEdits(state, changes)
	for target, content := range changes { // The discarded commit can be on a side of a merge that the parent has overwritten.
		if content != "" {
			state.superseded.SetBit(&state.superseded, model.getWriteIndex(target, content), 0)
		}
	}
	mismatch := model.findMismatch(state, values)
	w.require(mismatch == "", "accepted loss: commit %.8s has a wrong value of %.8s: %s", commit, original, mismatch)
}

// countRuleMerges adds to the coverage each value of a merge that no one of its parents has.
func (w *world) countRuleMerges(values map[string][]byte, parents []object.Hash) {
	model := w.history.values
	for _, key := range []string{documentKey, tableKey, logKey} {
		merged := decodeRegisters(map[string][]byte{key: values[key]})
		includesAll := func(parent object.Hash) bool {
			for target, content := range merged {
				if model.states[parent].included.Bit(model.getWriteIndex(target, content)) == 0 {
					return false
				}
			}
			return true
		}
		if !slices.ContainsFunc(parents, includesAll) {
			w.countEvent("merge: by the rule for " + key)
		}
	}
}

func (w *world) readStoredValues(root object.Hash) map[string][]byte {
	ctx, values := context.Background(), map[string][]byte{}
	for entry, err := range tree.Scan(ctx, &w.history.objects, root, nil) {
		if err == nil {
			values[string(entry.Key)], err = value.ReadAll(ctx, &w.history.objects, entry.Value, math.MaxInt32)
		}
		w.require(err == nil, "promise 2: no server has had all of tree %.8s: %v", root, err)
	}
	return values
}

// checkValues checks what p has read at head against the model (promise 2). values has every listed key,
// with a nil value if that was not read.
func (w *world) checkValues(p *process, head object.Hash, values map[string][]byte) {
	mismatch := w.history.values.findMismatch(w.checkCommits(head), values)
	w.require(mismatch == "", "promise 2: %s read a wrong value at %.8s: %s", p.name, head, mismatch)
}
