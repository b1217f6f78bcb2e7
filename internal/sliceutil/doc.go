// Package sliceutil has the operations on Go slices that the standard library lacks.
package sliceutil

// ListIndexes returns the indexes of values, in ascending order.
func ListIndexes[T any](values []T) []int {
	indexes := make([]int, len(values))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
