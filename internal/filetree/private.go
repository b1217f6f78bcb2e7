package filetree

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
)

// IsPrivate reports whether the mode of a file denies other users to read it.
func IsPrivate(info fs.FileInfo) bool { return info.Mode().Perm()&0o004 == 0 }

// ProtectStore closes storeDirectory to the users who cannot read the file at path, which info describes. Call it
// before any byte of that file is stored.
func ProtectStore(storeDirectory, path string, info fs.FileInfo) error {
	if !IsPrivate(info) {
		return nil
	}
	storeInfo, err := os.Stat(storeDirectory)
	if err != nil {
		return err
	}
	deniedBits := fs.FileMode(0o077)
	if info.Mode()&0o040 != 0 && storeInfo.Mode()&0o070 != 0 && haveSameGroup(info, storeInfo) &&
		admitsReadersOf(path, storeDirectory, getGroupID(storeInfo)) {
		deniedBits = 0o007
	}
	if storeInfo.Mode()&deniedBits == 0 {
		return nil
	}
	if err := os.Chmod(storeDirectory, storeInfo.Mode()&^deniedBits); err != nil {
		return fmt.Errorf("it has the mode %04o, but other users can read the repository: %w", info.Mode().Perm(), err)
	}
	return nil
}

// admitsReadersOf reports whether each user or group that the access control list of directory admits can read path.
// groupID is the owning group of both.
func admitsReadersOf(path, directory string, groupID uint32) bool {
	permissions, directoryPermissions := readAccessControlList(path, groupID), readAccessControlList(directory, groupID)
	for entry, access := range permissions { // the entry of a user overrides those of its groups
		if _, found := directoryPermissions[entry]; !found && entry.tag == namedUserTag && access&readPermission == 0 {
			return false
		}
	}
	for entry, access := range directoryPermissions {
		if access != 0 && permissions[entry]&readPermission == 0 {
			return false
		}
	}
	return true
}

// accessEntry identifies a user or a group in an access control list.
type accessEntry struct {
	tag uint16
	id  uint32
}

const (
	readPermission = 4

	namedUserTag, owningGroupTag, namedGroupTag = 2, 4, 8
)

// readAccessControlList returns the permissions of the entries that the group bits of the mode of path limit. The owning
// group, groupID, counts as a named one.
func readAccessControlList(path string, groupID uint32) map[accessEntry]uint16 {
	const headerSize, entrySize = 4, 8
	owningGroup := accessEntry{namedGroupTag, groupID}
	permissions := map[accessEntry]uint16{owningGroup: readPermission}
	for list := getAccessControlList(path); len(list) >= headerSize+entrySize; list = list[entrySize:] {
		encoded := list[headerSize:]
		switch tag, access := binary.LittleEndian.Uint16(encoded), binary.LittleEndian.Uint16(encoded[2:]); tag {
		case owningGroupTag: // it precedes the named groups
			permissions[owningGroup] = access
		case namedUserTag, namedGroupTag:
			permissions[accessEntry{tag, binary.LittleEndian.Uint32(encoded[4:])}] |= access
		}
	}
	return permissions
}

// HasAccessControlList reports whether the group bits of the mode of path are the mask of an access control list.
func HasAccessControlList(path string) bool { return getAccessControlList(path) != nil }
