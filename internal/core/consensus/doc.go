// Package consensus agrees on a chain of blocks and on the result of each.
//
// A view has one leader, which proposes a block every tick without waiting for
// votes. A quorum of prepare votes certifies a block, the host then orders it,
// and a quorum of commit votes over the result makes it and its ancestors final.
// docs/protocol.md has the rules and why they are safe.
//
// A Machine is a pure state machine for one goroutine: messages and time go in,
// and calls to a Host come out. It assumes authenticated links that may lose,
// repeat and reorder messages. Whatever progress needs is resent or fetched, and
// no peer can make a table grow past its limit. Decode, Verify and Machine.Needs
// are safe on any goroutine, so that signatures are checked off the deciding loop.
package consensus
