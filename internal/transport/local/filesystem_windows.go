package local

import (
	"errors"

	"golang.org/x/sys/windows"
)

const nonblockingFlag = 0

func isDiskFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}

// getNetworkFileSystemType returns "" for a local file system.
func getNetworkFileSystemType(directory string) (string, error) {
	encodedDirectory, err := windows.UTF16PtrFromString(directory)
	if err != nil {
		return "", err
	}
	volume := make([]uint16, windows.MAX_LONG_PATH)
	if err := windows.GetVolumePathName(encodedDirectory, &volume[0], windows.MAX_LONG_PATH); err != nil {
		return "", err
	}
	if windows.GetDriveType(&volume[0]) == windows.DRIVE_REMOTE {
		return "SMB", nil
	}
	return "", nil
}
