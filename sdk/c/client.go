package main

// #include "exports.h"
import "C"

import (
	"context"
	"encoding/json"
	"errors"

	"tidewater/client"
	"tidewater/protocol"
)

func parseGenesis(text *C.const_char) (*protocol.Genesis, error) {
	genesis, err := protocol.ParseGenesis([]byte(C.GoString(text)))
	if err != nil {
		return nil, invalid("genesis must be the text of genesis.json: %w", err)
	}
	return genesis, nil
}

//export go_tw_connect
func go_tw_connect(genesis *C.const_char, relays *C.const_text, relayCount C.size_t, timeout C.int64_t, handle *C.tw_client, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		g, genesisErr := parseGenesis(genesis)
		urls, err := array("relays", relays, relayCount)
		if err := errors.Join(genesisErr, err, needed("client", handle)); err != nil {
			return err
		}
		config := client.Config{Genesis: g}
		for _, url := range urls {
			config.Relays = append(config.Relays, C.GoString(url))
		}
		return open(&handle.id, func() (*session, error) { return dial(config, timeout) })
	})
}

// dial is client.Dial, but tells a bad configuration from a network that cannot be reached.
func dial(config client.Config, timeout C.int64_t) (*session, error) {
	c, err := client.New(config)
	if err != nil {
		return nil, invalidError{err}
	}
	if timeout == 0 {
		return newSession(c), nil
	}
	reached := make(chan error, 1)
	go func() { reached <- c.Wait(context.Background()) }()
	err, inTime := receive(reached, timeout)
	if !inTime {
		err = context.DeadlineExceeded
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return newSession(c), nil
}

//export go_tw_carry
func go_tw_carry(handle C.tw_client, text *C.const_char, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		c, err := find[*session]("client", handle.id)
		if err != nil {
			return err
		}
		pass, err := protocol.ParsePass(C.GoString(text))
		if err == nil {
			err = c.Carry(pass)
		}
		if err != nil {
			return invalidError{err}
		}
		return nil
	})
}

//export go_tw_allowance
func go_tw_allowance(handle C.tw_client, rate *C.double, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		c, err := find[*session]("client", handle.id)
		if err = errors.Join(err, needed("rate", rate)); err == nil {
			*rate = C.double(c.Allowance())
		}
		return err
	})
}

//export go_tw_await
func go_tw_await(handle C.tw_client, id *C.const_hash, timeout C.int64_t, entry *C.tw_entry, text **C.char, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		c, err := find[*session]("client", handle.id)
		if err := errors.Join(err, needed("id", id), needed("entry", entry)); err != nil {
			return err
		}
		receipt, err := c.outcome(*bytesOf(id), timeout)
		if err != nil {
			return err
		}
		if *entry = entryOf(receipt.Entry); text == nil {
			return nil
		}
		return giveReceipt(receipt, text)
	})
}

func giveReceipt(receipt *protocol.Receipt, text **C.char) error {
	encoded, err := json.Marshal(receipt)
	if err == nil {
		give(text, C.CString(string(encoded)))
	}
	return err
}

//export go_tw_verify_receipt
func go_tw_verify_receipt(genesis, text *C.const_char, entry *C.tw_entry, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		g, err := parseGenesis(genesis)
		if err := errors.Join(err, needed("entry", entry)); err != nil {
			return err
		}
		var receipt protocol.Receipt
		if err = protocol.DecodeStrictly([]byte(C.GoString(text)), &receipt); err == nil {
			err = receipt.Verify(g)
		}
		if err != nil {
			return invalid("the receipt is not valid: %w", err)
		}
		*entry = entryOf(receipt.Entry)
		return nil
	})
}
