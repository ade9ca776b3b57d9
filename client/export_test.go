package client

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"time"

	"tidewater/client/sender"
	"tidewater/protocol/advice"
)

// HoldSource returns the number of c's source, which from now on ranks as the
// nearest. So it is left for its conduct only, never for one slow round trip.
func HoldSource(c *Client) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	source := slices.IndexFunc(c.links, func(l *link) bool { return c.sender.Node(l.number).Source })
	c.sender.SetBias(source, -time.Hour)
	return source
}

// TakenForCensor reports whether c has shunned a node for more than being slow.
func TakenForCensor(c *Client, number int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sender.Node(number).Censor
}

// Resolving returns config, with every host name standing for addresses.
func Resolving(config Config, addresses ...netip.Addr) Config {
	config.resolve = func(context.Context, string, string) ([]netip.Addr, error) { return addresses, nil }
	return config
}

// Sleep leaves c as a machine's sleep would: no time has passed for it since the nodes spoke, but for the wall clock's.
func Sleep(c *Client, d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		c.sender.Spoke(l.number, time.Now().Round(0).Add(-d))
	}
}

// JumpWallClock leaves c as if the wall clock had just jumped against the monotonic clock.
func JumpWallClock(c *Client, jump time.Duration) { c.jumps.Add(-int64(jump)) }

// Refusers returns how many nodes have sent a refusal.
func Refusers(c *Client) (count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for number := range c.links {
		count += min(c.sender.Node(number).Refusals, 1)
	}
	return count
}

// LastTrip returns the round trip by which a node's Heads are dated.
func LastTrip(c *Client, number int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sender.Node(number).LastTrip
}

// SpendLookups uses up an hour of c's budget for lookups.
func SpendLookups(c *Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookups.Take(time.Since(c.began), 3600*advice.BudgetRate, math.MaxInt)
}

// Returning returns config, with a shorter time for going back to a door.
func Returning(config Config, within time.Duration) Config {
	config.returnWithin = within
	return config
}

// OwnDoor returns the door of a node that c's lot fell on.
func OwnDoor(c *Client, number int) string { return c.links[number].doors.own() }

// NodeOf describes a node without probing it.
func NodeOf(c *Client, number int) sender.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sender.Node(number)
}
