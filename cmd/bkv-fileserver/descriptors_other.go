//go:build !linux

package main

// growDescriptorTable is needed only on Linux.
func growDescriptorTable() {}
