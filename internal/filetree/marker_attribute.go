//go:build linux || darwin

package filetree

import "golang.org/x/sys/unix"

const markerAttribute = "user.bkv.marker"

func readMarkerAttribute(directory string, text []byte) error {
	_, err := unix.Getxattr(directory, markerAttribute, text)
	return err
}

func writeMarkerAttribute(directory string, text []byte) error {
	return unix.Lsetxattr(directory, markerAttribute, text, 0)
}
