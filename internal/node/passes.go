package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/door/pass"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// passes keeps the node's Book to the issuers on which the operators agree, and shares the passes of forwarded
// calls. Those go by the lane's link, and so arrive before the segment that lists the call.
type passes struct {
	node *node
	book *pass.Book
	poll *pass.Poll

	failures, dissent rate.Sometimes
}

func newPasses(n *node) *passes {
	p := &passes{node: n, poll: pass.NewPoll(n.Genesis.N(), n.self), failures: rate.Sometimes{Interval: time.Minute}, dissent: rate.Sometimes{Interval: time.Minute}}
	p.book = pass.NewBook(pass.Config{Network: n.Genesis.Network(), Operators: n.Genesis.N(), Reserved: n.ReservedRates, Memory: n.Memory, Peers: p})
	p.read()
	return p
}

func (p *passes) run(ctx context.Context) {
	wait.Every(ctx, time.Second, func() {
		p.read()
		p.node.mesh.Broadcast(peer.Lane, p.ownList())
		if own := p.poll.Own(); len(own.List) > 0 && !own.Equal(p.book.Issuers()) {
			p.dissent.Do(func() {
				p.node.Logger.Warn("the issuers in force are those that most operators name, and differ from this one's", "in_force", p.book.Issuers())
			})
		}
	})
}

func (p *passes) read() {
	if p.node.Issuers == nil {
		return
	}
	own, err := p.node.Issuers()
	if err != nil {
		p.failures.Do(func() {
			p.node.Logger.Error("the issuers cannot be read or noted, so the last list stands", "error", err)
		})
	}
	if own != nil {
		p.note(p.node.self, own)
	}
}

func (p *passes) ownList() []byte { return p.poll.Own().Append([]byte{replica.TagIssuers}) }

func (p *passes) note(operator int, list *protocol.Issuers) {
	if p.poll.Hear(operator, list); !p.node.AdmitsAll && p.poll.Apply(p.book) {
		p.node.Logger.Info("the issuers have changed", "in_force", p.book.Issuers())
	}
}

// Tell implements pass.Peers. What finds no link is told again once one opens.
func (p *passes) Tell(to int, told protocol.Pass) {
	p.node.mesh.Send(to, peer.Lane, told.Append([]byte{replica.TagPass}))
}

// Ask implements pass.Peers.
func (p *passes) Ask(to int, accounts []protocol.PublicKey) {
	p.node.mesh.Send(to, peer.Lane, pass.AppendQuestion([]byte{replica.TagWantPass}, accounts))
}

// hear takes a peer's message.
func (p *passes) hear(from int, message []byte) error {
	r := protocol.NewReader(message[1:])
	switch message[0] {
	case replica.TagWantPass:
		accounts := pass.ReadQuestion(r)
		if err := r.Finish(); err != nil {
			return fmt.Errorf("a question about passes: %w", err)
		}
		p.book.Answer(from, accounts)
		return nil
	case replica.TagIssuers:
		list := r.Issuers()
		if err := r.Finish(); err != nil {
			return fmt.Errorf("a list of issuers: %w", err)
		}
		p.note(from, list)
		return nil
	}
	told := r.Pass()
	if err := r.Finish(); err != nil || !p.book.Wants(&told) {
		return err
	}
	err := told.Verify(p.node.Genesis.Network())
	if err == nil {
		p.book.Learn(told)
	}
	return err
}
