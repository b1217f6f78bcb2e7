package pipeline

import (
	"context"
	"iter"
)

// CountOne is the weight function with which Group limits the number of items.
func CountOne[T any](T) int64 { return 1 }

// IterateSlice yields items.
func IterateSlice[T any](items []T) iter.Seq2[T, error] {
	return Flatten(func(yield func([]T, error) bool) { yield(items, nil) })
}

// Concat yields the items of each of sequences in turn, and ends at the first error.
func Concat[T any](sequences ...iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, sequence := range sequences {
			for item, err := range sequence {
				if !yield(item, err) || err != nil {
					return
				}
			}
		}
	}
}

// Filter yields the items for which isSelected returns true, and every error.
func Filter[T any](items iter.Seq2[T, error], isSelected func(T) bool) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for item, err := range items {
			if (err != nil || isSelected(item)) && !yield(item, err) {
				return
			}
		}
	}
}

// ForEach calls run for each input concurrently, as Map does, and returns the first error.
func ForEach[T any](ctx context.Context, inputs iter.Seq2[T, error], run func(context.Context, T) error) error {
	transform := func(ctx context.Context, input T) (struct{}, error) { return struct{}{}, run(ctx, input) }
	for _, err := range Map(ctx, inputs, transform) {
		if err != nil {
			return err
		}
	}
	return nil
}

// FindFirst returns the first of items, and whether there is one.
func FindFirst[T any](items iter.Seq2[T, error]) (first T, found bool, _ error) {
	for item, err := range items {
		return item, err == nil, err
	}
	return first, false, nil
}
