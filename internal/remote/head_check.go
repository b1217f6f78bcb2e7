package remote

import "context"

// HeadCheck checks the size of the pack that holds a ref's head, concurrently with a fetch of that ref.
type HeadCheck struct {
	server *Server
	name   string
	sizes  sizeCheck
}

// StartHeadCheck starts to check the head of the ref name, as Memory has it. The caller must call Stop.
func (s *Server) StartHeadCheck(ctx context.Context, name string) *HeadCheck {
	check := &HeadCheck{server: s, name: name}
	s.startSizeCheck(ctx, &check.sizes, check.getLengths())
	return check
}

func (c *HeadCheck) getLengths() packLengths {
	lengths := packLengths{}
	if slice := c.server.Memory.Refs[c.name].Slice; !slice.Pack.IsZero() {
		lengths.addSlice(slice)
	}
	return lengths
}

// Finish returns a *LossError if the pack of the head that Memory has now is short.
func (c *HeadCheck) Finish(ctx context.Context) error {
	return c.server.finishSizeCheck(ctx, &c.sizes, c.getLengths())
}

// Stop ends the requests of c.
func (c *HeadCheck) Stop() { c.sizes.stop() }
