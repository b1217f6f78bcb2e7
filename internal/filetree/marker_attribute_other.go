//go:build !linux && !darwin

package filetree

import "errors"

func readMarkerAttribute(string, []byte) error  { return errors.ErrUnsupported }
func probeMarkerAttribute(string) error         { return errors.ErrUnsupported }
func writeMarkerAttribute(string, []byte) error { return errors.ErrUnsupported }
