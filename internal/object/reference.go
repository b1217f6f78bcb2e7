package object

// Reference is the address of an object, with the kind that its referrer implies.
type Reference struct {
	Hash Hash
	Kind Kind
}
