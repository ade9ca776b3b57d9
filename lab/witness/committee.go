package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Like wire.go, the checks here are written from docs/wire-format.md.

const (
	termViewBits   = 40
	termHeightBits = 50
)

type committee struct {
	Network   hash              `json:"network"`
	Epoch     uint64            `json:"epoch"`
	Operators []operator        `json:"operators"`
	Leaders   []int             `json:"leaders"`
	Params    map[string]uint32 `json:"params"`
}

type handover struct {
	Committee   committee    `json:"committee"`
	Block       hash         `json:"block"`
	Certificate *certificate `json:"certificate"`
}

// handovers are those that have been verified, in order.
type handovers struct {
	sync.Mutex
	list []*handover
}

func (h *handovers) known() []*handover {
	h.Lock()
	defer h.Unlock()
	return h.list
}

func (h *handover) seam() hash {
	c := h.Committee
	b := append(big.AppendUint64(append(tag("next"), c.Network[:]...), c.Epoch), byte(len(c.Operators)))
	for _, o := range c.Operators {
		b = appendText(appendText(append(appendText(b, o.Name), o.Key[:]...), o.PeerAddress), o.ClientURL)
	}
	for _, leader := range c.Leaders {
		b = append(b, byte(leader))
	}
	for _, name := range paramNames {
		b = big.AppendUint32(b, c.Params[name])
	}
	named := sha256.Sum256(b)
	return sha256.Sum256(slices.Concat(tag("seam"), h.Block[:], named[:]))
}

// members returns the operators of a term, after asking for any handovers that lead to it.
func (g *network) members(term uint64) ([]operator, error) {
	for failures := 0; uint64(len(g.handovers.known())) < term; {
		if err := g.learn(g.Operators[failures%g.n].ClientURL); err != nil {
			if failures++; failures == 10*g.n {
				return nil, fmt.Errorf("no operator proves the committee of term %d: %w", term, err)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	if term == 0 {
		return g.Operators, nil
	}
	return g.handovers.known()[term-1].Committee.Operators, nil
}

func (g *network) learn(url string) error {
	term, h := uint64(len(g.handovers.known())), new(handover)
	if err := call(context.Background(), fmt.Sprintf("%s/v1/committees/%d", url, g.Epoch+term+1), nil, h); err != nil {
		return err
	}
	if c := h.Committee; h.Certificate == nil || h.Certificate.View>>termViewBits != term || h.Certificate.Block != h.seam() ||
		c.Network != g.id || c.Epoch != g.Epoch+term+1 || len(c.Operators) != g.n {
		return fmt.Errorf("%s serves a handover that does not name its committee", url)
	}
	if err := g.verifyCertificate(h.Certificate); err != nil {
		return err
	}
	g.handovers.Lock()
	defer g.handovers.Unlock()
	if uint64(len(g.handovers.list)) == term {
		g.handovers.list = append(g.handovers.list, h)
	}
	return nil
}

// seams are the faults that change the committee, with the documented commands.
var seams = []episode{
	{"rotate-every-key", func(p *player, ctx context.Context) { p.rotate(ctx, p.all, func() {}) }},
	{"rotate-and-kill-all", func(p *player, ctx context.Context) {
		p.rotate(ctx, p.dice.Perm(p.g.n)[:1+p.dice.IntN(p.g.n)], func() {
			sleep(ctx, p.span(.05, .3))
			p.killAll(ctx, p.victims())
		})
	}},
	{"rotate-while-away", func(p *player, ctx context.Context) {
		victims := p.victims()
		p.end(syscall.SIGKILL, victims...)
		p.rotate(ctx, p.all, func() {})
		p.start(victims...)
	}},
}

// rotate gives some operators new keys, and plays a fault as the change is submitted.
func (p *player) rotate(ctx context.Context, operators []int, meanwhile func()) {
	p.say("  new keys for %v", operators)
	write := func(name string, arguments ...string) string {
		out, err := p.run(ctx, arguments...)
		p.must(err)
		p.must(os.WriteFile(name, out, 0o600))
		return name
	}
	proposal := p.file(0, fmt.Sprint("proposal-", p.dice.Uint32()))
	propose := []string{"committee", "propose", "-o", proposal, "--hold", fmt.Sprintf("%dms", 150+p.dice.IntN(100))}
	for _, i := range operators {
		o, key := p.g.Operators[i], p.file(i, "operator.key.next")
		write(p.file(i, "public"), "keygen", key)
		propose = append(propose, write(p.file(i, "card.json"),
			"card", "--key", key, "--network", p.g.Name, "--name", o.Name, "--peer-address", o.PeerAddress, "--client-url", o.ClientURL))
	}
	write(p.file(0, "proposed"), propose...)
	submit := []string{"committee", "submit", "--force", proposal}
	for _, i := range p.dice.Perm(p.g.n)[:p.g.quorum] {
		submit = append(submit, write(p.file(i, "approval.json"), "committee", "approve", "--key", p.file(i, "operator.key"), proposal))
	}
	// A change that no block has named is lost when all stop, and is then handed in again.
	hurried, cancel := context.WithCancel(ctx)
	var submitting sync.WaitGroup
	submitting.Go(func() { _, _ = p.run(hurried, submit...) })
	meanwhile()
	defer submitting.Wait()
	defer cancel()
	var err error
	took := await(ctx, readyLimit, 100*time.Millisecond, func() bool {
		_, err = p.run(ctx, append(submit, "--timeout", "5s")...)
		return err == nil
	})
	p.verdict.require(checkRecovery, took, "the change of committee did not take effect: %v", err)
}
