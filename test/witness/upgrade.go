package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"tidewater/internal/localnet"
)

// editionHeight is where lanes have started since the first release: see docs/ledger.md.
const editionHeight = 1 << 48

// rolling spreads the faults among the steps of an upgrade, so that each mix of
// old and new operators meets some. The last fault comes after the last step.
func rolling(n int, faults []episode) (episodes []episode) {
	upgrade := episode{"upgrade", (*player).upgradeNext}
	for step := range n {
		episodes = append(episodes, upgrade, episode{"old-clients", (*player).useOldClients})
		episodes = append(episodes, faults[step*len(faults)/n:(step+1)*len(faults)/n]...)
	}
	return append(episodes, episode{"old-follower", (*player).useOldFollower})
}

// upgradeNext follows the runbook: stop, replace, start.
func (p *player) upgradeNext(ctx context.Context) {
	i := p.all[len(p.upgradedAt)]
	p.upgradedAt[i], _ = p.record.vouchedHead()
	p.programs[i] = p.program
	p.restart(ctx, syscall.SIGTERM, []int{i}, p.span(0, 1), nil)
}

// judgeEditions requires each lane to pass editionHeight after its operator's upgrade, and to stay there.
// If all had passed it before the first upgrade, the old release has the edition too, and they need only stay.
func (s *stamps) judgeEditions(v *verdict, upgradedAt map[int]uint64) {
	inherited, first := true, uint64(math.MaxUint64)
	for _, height := range upgradedAt {
		first = min(first, height)
	}
	for lane := range upgradedAt {
		inherited = inherited && len(s.crossings[lane]) > 0 && s.crossings[lane][0] <= first
	}
	for lane, height := range upgradedAt {
		v.require(checkEdition, len(s.crossings[lane]) == 1 && (inherited || s.crossings[lane][0] > height),
			"operator %d was upgraded after block %d, and its lane crossed 2^48 in blocks %v", lane, height, s.crossings[lane])
	}
}

// runOld runs a command of the old release, which must succeed.
func (p *player) runOld(ctx context.Context, limit time.Duration, arguments ...string) ([]byte, bool) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	out, err := p.runProgram(ctx, p.old, arguments...)
	return out, p.verdict.require(checkOldClients, err == nil, "with %d operators upgraded: %v", len(p.upgradedAt), err)
}

// submitOld submits and reads back with the old release. Its receipt is later held against the feed.
func (p *player) submitOld(ctx context.Context, flags ...string) {
	run := func(arguments ...string) ([]byte, bool) {
		return p.runOld(ctx, readyLimit, append(arguments, flags...)...)
	}
	text, submitted := run("submit", "from the old release")
	if !submitted {
		return
	}
	var got, again receipt
	valid := json.Unmarshal(text, &got) == nil && got.proven().verify(p.g) == nil && p.g.verifyCertificate(got.Certificate) == nil
	if !p.verdict.require(checkOldClients, valid, "submit printed a false receipt: %s", text) {
		return
	}
	p.record.claim([]entry{got.Entry}, false)
	p.must(os.WriteFile(filepath.Join(p.folder, "receipt.json"), text, 0o600))
	p.runOld(ctx, readyLimit, "verify", "receipt.json")
	if text, ok := run("receipt", got.Entry.ID.String()); ok {
		p.verdict.require(checkOldClients, json.Unmarshal(text, &again) == nil && again.Entry == got.Entry, "receipt printed %s for %v", text, got.Entry)
	}
	if text, ok := run("feed", "--from", fmt.Sprint(got.Entry.Position), "--count", "1"); ok {
		var line struct{ ID hash }
		p.verdict.require(checkOldClients, json.Unmarshal(text, &line) == nil && line.ID == got.Entry.ID, "feed printed %s for %v", text, got.Entry)
	}
}

func (p *player) useOldClients(ctx context.Context) {
	p.runOld(ctx, readyLimit, "status")
	p.submitOld(ctx)
	p.submitOld(ctx, "--via", p.g.Operators[p.all[len(p.upgradedAt)-1]].ClientURL)
}

// useOldFollower has the old release copy the whole feed from new operators, and serve a client.
func (p *player) useOldFollower(ctx context.Context) {
	port, err := localnet.FreePorts(1)
	if p.must(err); err != nil {
		return
	}
	address := fmt.Sprint("127.0.0.1:", port)
	follower := exec.Command(p.old, "follow", "--listen", address, "--data-dir", filepath.Join("follower", "data"))
	follower.Dir = p.folder
	if err := follower.Start(); err != nil {
		p.must(err)
		return
	}
	ready := await(ctx, readyLimit, 50*time.Millisecond, func() bool { return call(ctx, "http://"+address+"/health/ready", nil, new(any)) == nil })
	if p.verdict.require(checkOldClients, ready, "the follower was not ready after %v", readyLimit) {
		p.submitOld(ctx, "--via", "http://"+address)
	}
	_ = follower.Process.Kill()
	_ = follower.Wait()
}
