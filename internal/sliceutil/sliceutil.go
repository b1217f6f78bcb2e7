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
