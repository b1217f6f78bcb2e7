package failure

// PartialError reports an operation that completed on only one server of a pair. It matches ErrPartial.
// It does not match the classes of its causes, which describe a server and not the operation.
type PartialError struct {
	// Message says what was done, what was not, and how to complete it.
	Message string
	// CompletedURL is the server on which the operation completed.
	CompletedURL string
	// Causes holds the error of each other server by its URL. It is empty if the caller gave only one
	// URL of the pair.
	Causes map[string]error
}

func (e *PartialError) Error() string { return e.Message }

func (e *PartialError) Unwrap() error { return ErrPartial }
