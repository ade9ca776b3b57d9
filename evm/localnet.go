package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewater/internal/localnet"
)

const (
	operators    = 5
	startTimeout = 2 * time.Minute
)

//go:embed localnet.json
var localRollup []byte

// testKeys are those of the accounts in localnet.json, and the first two of Hardhat and Anvil.
var testKeys = []string{
	"0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80",
	"0x59c6995e998f97a5a0044966f0945389dc9e86dae88c7a8412f4603b6b78690d",
}

type localnetCommand struct {
	Dir    string `default:"localnet" help:"The folder for all of it. One that holds a network is resumed."`
	Port   int    `default:"7200" help:"The first of 15 ports for a new network's operators, or 0 for any free ones."`
	Listen string `default:"127.0.0.1:8545" help:"Where wallets connect, by HTTP or WebSocket."`
}

func (c *localnetCommand) Run(ctx context.Context) (err error) {
	run := runCommand{Genesis: localnet.GenesisPath(c.Dir), Rollup: filepath.Join(c.Dir, "rollup.json"), DataDir: filepath.Join(c.Dir, "evm"), Listen: c.Listen}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	var network *localnet.Network
	if exists(run.Genesis) {
		network, err = localnet.Open(binary, c.Dir)
	} else {
		network, err = localnet.Create(binary, c.Dir, localnet.Options{Operators: operators, Port: c.Port})
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.StopAll()) }()
	if !exists(run.Rollup) {
		if err := os.WriteFile(run.Rollup, localRollup, 0o644); err != nil {
			return err
		}
	}
	fmt.Fprintf(os.Stderr, "Starting a network in %s. These keys have funds, and everybody knows them:\n  %s\n  %s\n", c.Dir, testKeys[0], testKeys[1])
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := network.StartAll(starting); err != nil {
		return err
	}
	return run.Run(ctx)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
