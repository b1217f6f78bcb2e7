package graph

import (
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

func appendLine(objects *object.Memory, parent object.Hash, generation int64, name string, count int) object.Hash {
	for index := range int64(count) {
		commit := object.Commit{Parents: []object.Hash{parent}, Generation: generation + 1 + index, Time: index, Message: name}
		parent, _ = objects.Write(object.KindCommit, commit.Encode())
	}
	return parent
}

// BenchmarkGraph opens the index in each iteration, as a process does.
func BenchmarkGraph(b *testing.B) {
	const count = 50_000
	objects, directory := &object.Memory{}, b.TempDir()
	root, _ := objects.Write(object.KindCommit, (&object.Commit{Generation: 1}).Encode())
	left, right := appendLine(objects, root, 1, "left", count), appendLine(objects, root, 1, "right", count)
	run := func(name string, operation func(*Graph) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				g := Open(vfs.OS, directory, objects, isNeverLost)
				if err := operation(g); err != nil {
					b.Fatal(err)
				}
				_ = g.Close()
			}
		})
	}
	mustAdd(b, Open(vfs.OS, directory, objects, isNeverLost), left, right)
	run("FindMergeBases", func(g *Graph) error {
		_, err := g.FindMergeBases(b.Context(), left, right)
		return err
	})
	run("FindMergeBasesUnindexed", func(*Graph) error {
		_, err := New(objects).FindMergeBases(b.Context(), left, right)
		return err
	})
	run("AddAll", func(*Graph) error { return New(objects).Add(b.Context(), left, right) })
	generation := int64(count)
	run("AddOne", func(g *Graph) error {
		generation++
		left = appendLine(objects, left, generation, "left", 1)
		return g.Add(b.Context(), left)
	})
}
