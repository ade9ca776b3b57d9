package desk

import "tidewater/internal/door/deskapi"

// Confirm tells a caller that its transaction is sure to be ordered: see Frame.Confirm. It may be called as Refuse may.
func (c *Client) Confirm() {
	out := outgoing{line: c.line}
	out.confirm(c)
	out.flush()
}

func (o *outgoing) confirm(c *Client) {
	o.Sends = append(o.Sends, deskapi.Send{Stream: c.stream, Frame: deskapi.NoFrame, Certificate: deskapi.NoFrame})
}
