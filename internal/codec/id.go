package codec

import (
	"crypto/sha256"
	"encoding/hex"
)

// IDSize is the length of an ID in bytes.
const IDSize = 8

// ID is a random identifier or a digest. The zero value means that there is none.
type ID [IDSize]byte

// ComputeDigest returns the first IDSize bytes of the SHA-256 hash of data.
func ComputeDigest(data []byte) ID {
	sum := sha256.Sum256(data)
	return ID(sum[:IDSize])
}

// ParseID decodes the result of String.
func ParseID(text string) (id ID, isValid bool) {
	data, err := hex.DecodeString(text)
	copy(id[:], data)
	return id, err == nil && id.String() == text
}

// IsZero reports whether id is the zero value.
func (id ID) IsZero() bool { return id == ID{} }

// String returns 16 lower-case hexadecimal digits.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	parsed, isValid := ParseID(string(text))
	*id = parsed
	return (&Decoder{failed: !isValid}).Finish("ID")
}

// ReadID returns the next IDSize bytes.
func (d *Decoder) ReadID() (id ID) {
	d.ReadInto(id[:])
	return id
}
