// Package sliceutil has the operations on Go slices that the standard library lacks.
package sliceutil
