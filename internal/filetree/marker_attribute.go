//go:build linux || darwin

package filetree

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

const markerAttribute = "user.bkv.marker"

func readMarkerAttribute(directory string, text []byte) error {
	_, err := unix.Getxattr(directory, markerAttribute, text)
	return err
}

// probeMarkerAttribute returns the error that writeMarkerAttribute would have for want of access, and changes nothing.
func probeMarkerAttribute(directory string) error {
	err := unix.Lremovexattr(directory, markerAttribute+".absent")
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) || errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

func writeMarkerAttribute(directory string, text []byte) error {
	return unix.Lsetxattr(directory, markerAttribute, text, 0)
}
