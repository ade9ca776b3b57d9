package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidewater/internal/localnet"
)

// upgrading gives the old release a history with faults in it, upgrades it under load by a signal,
// and plays the faults. An old disk is then one that the old release wrote.
func upgrading(signal syscall.Signal, faults []episode) []episode {
	upgrade := episode{"upgrade", func(p *player, ctx context.Context) { p.upgrade(ctx, signal) }}
	clients := episode{"old-clients", (*player).useOldClients}
	return slices.Concat(named(deck, "kill", "pause"), []episode{upgrade, clients}, faults, []episode{clients, {"change-rules", (*player).changeRules}})
}

// changeRules approves the new edition, by docs/epochs.md.
func (p *player) changeRules(ctx context.Context) {
	p.runOld(ctx, time.Hour, "audit", "--skip-signatures")
	submit := []string{"rules", "submit"}
	for _, i := range p.all[p.g.f:] {
		approval, err := p.run(ctx, "rules", "approve", "--key", p.file(i, "operator.key"))
		p.must(errors.Join(err, os.WriteFile(p.file(i, "approval.json"), approval, 0o600)))
		submit = append(submit, p.file(i, "approval.json"))
	}
	_, err := p.run(ctx, submit...)
	p.verdict.require(checkRecovery, err == nil, "the rules did not change: %v", err)
	sleep(ctx, 2*time.Second)
	p.killAll(ctx, nil)
}

// upgrade follows the runbook: stop all, replace, start. A follower of the old release runs through it.
func (p *player) upgrade(ctx context.Context, signal syscall.Signal) {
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
	sleep(ctx, p.span(1, 2))
	p.running = p.program
	p.record.with(func() {
		for _, h := range p.record.heads {
			p.oldTop = max(p.oldTop, h.height)
		}
	})
	p.restart(ctx, signal, p.all, p.span(.3, 1), nil)
	ready := p.awaitReady(ctx, "the upgrade") &&
		await(ctx, readyLimit, 50*time.Millisecond, func() bool { return call(ctx, "http://"+address+"/health/ready", nil, new(any)) == nil })
	if p.verdict.require(checkOldClients, ready, "the follower was not ready after %v", readyLimit) {
		p.submitOld(ctx, "--via", "http://"+address)
	}
	_ = follower.Process.Kill()
	_ = follower.Wait()
}

// runOld runs a command of the old release, which must succeed.
func (p *player) runOld(ctx context.Context, limit time.Duration, arguments ...string) ([]byte, bool) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	out, err := p.runProgram(ctx, p.old, arguments...)
	return out, p.verdict.require(checkOldClients, err == nil, "%v", err)
}

// auditOld requires that the old release can still audit its own blocks. It cannot know the rule of later ones, and must not pass them.
func (p *player) auditOld(ctx context.Context) {
	p.runOld(ctx, time.Hour, "audit", "--skip-signatures", "--to", fmt.Sprint(p.oldTop))
	const cause = "needs a later release"
	_, err := p.runProgram(ctx, p.old, "audit", "--skip-signatures")
	p.verdict.require(checkOldClients, strings.Contains(fmt.Sprint(err), cause), "its audit of the new blocks did not say %q: %v", cause, err)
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
	p.submitOld(ctx, "--via", p.g.Operators[p.dice.IntN(p.g.n)].ClientURL)
}
