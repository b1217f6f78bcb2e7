// Package sliceutil has the operations on Go slices that the standard library lacks.
package sliceutil

import "slices"

// RemoveDuplicates keeps the first occurrence of each of values, in place.
func RemoveDuplicates[T comparable](values []T) []T {
	isSeen := make(map[T]bool, len(values))
	return slices.DeleteFunc(values, func(value T) bool {
		isDuplicate := isSeen[value]
		isSeen[value] = true
		return isDuplicate
	})
}

// Map returns the result of convert for each of values.
func Map[T, R any](values []T, convert func(T) R) []R {
	results := make([]R, len(values))
	for index, value := range values {
		results[index] = convert(value)
	}
	return results
}

// ListIndexes returns the indexes of values, in ascending order.
func ListIndexes[T any](values []T) []int {
	indexes := make([]int, len(values))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
