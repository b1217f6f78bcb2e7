package object

// AbbreviationSize is the number of bytes that Abbreviate keeps. An object index has keys of this size.
const AbbreviationSize = 8

// Abbreviate returns the first AbbreviationSize bytes of h, followed by zeros.
func (h Hash) Abbreviate() (abbreviation Hash) {
	copy(abbreviation[:AbbreviationSize], h[:])
	return abbreviation
}

// IsAbbreviated reports whether h is a result of Abbreviate. No object has such a hash.
func (h Hash) IsAbbreviated() bool { return h == h.Abbreviate() }

// Matches reports whether query is h or its abbreviation.
func (h Hash) Matches(query Hash) bool { return h == query || h.Abbreviate() == query }
