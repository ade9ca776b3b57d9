package client

import "time"

// HoldSource returns the number of c's source, which from now on ranks as the
// nearest. So it is left for its conduct only, never for one slow round trip.
func HoldSource(c *Client) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.source.bias = -time.Hour
	return c.source.number
}

// TakenForCensor reports whether c has shunned a node for more than being slow.
func TakenForCensor(c *Client, number int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.links[number].strikes > censorDoublings
}
