//go:build !linux && !darwin && !windows

package filetree

// GetDirectoryID returns zero, which stands for an unknown ID.
func GetDirectoryID(string) DirectoryID { return DirectoryID{} }
