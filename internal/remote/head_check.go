package remote

import "context"

// HeadCheck checks the size of the pack that holds a ref's head, concurrently with a fetch of that ref.
type HeadCheck struct {
	server *Server
	name   string
	sizes  SizeCheck
}

// StartHeadCheck starts to check the head of the ref name, as ServerState has it. The caller must call Stop.
func (s *Server) StartHeadCheck(ctx context.Context, name string) *HeadCheck {
	check := &HeadCheck{server: s, name: name}
	s.StartSizeCheck(ctx, &check.sizes, check.getLengths())
	return check
}

func (c *HeadCheck) getLengths() PackLengths {
	lengths := PackLengths{}
	if slice := c.server.State.Refs[c.name].Slice; !slice.Pack.IsZero() {
		lengths.AddSlice(slice)
	}
	return lengths
}

// Finish returns a *LossError if the pack of the head that ServerState has now is short.
func (c *HeadCheck) Finish(ctx context.Context) error {
	if err := c.server.FinishSizeCheck(ctx, &c.sizes, c.getLengths()); err != nil {
		return err
	}
	return c.server.ConfirmShortMarkers(ctx)
}

// Stop ends the requests of c.
func (c *HeadCheck) Stop() { c.sizes.Stop() }
