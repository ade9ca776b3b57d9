package main

import (
	"encoding/json"
	"fmt"
	"os"

	"tidewater/evm/contracts"
	"tidewater/internal/config"
)

type encodeCommand struct {
	Files []string `arg:"" help:"Each is a genesis, handover, certificate or receipt, or a node's answer to a lookup."`
}

func (c *encodeCommand) Run() error {
	var all []contracts.Invocation
	for _, path := range c.Files {
		text, err := config.ReadTextUpTo(path, maxFileBytes)
		if err != nil {
			return err
		}
		invocations, err := contracts.Encode(text)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, invocations...)
	}
	return json.NewEncoder(os.Stdout).Encode(all)
}
