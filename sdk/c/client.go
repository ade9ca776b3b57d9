package main

// #include "exports.h"
import "C"

import (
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

//export tw_connect
func tw_connect(genesis *C.const_char, relays *C.const_text, relayCount C.size_t, timeout C.int64_t, handle *C.tw_client, out *C.tw_error) C.tw_status {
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
		return open(&handle.id, func() (*client.Client, error) { return dial(config, timeout) })
	})
}

// dial is client.Dial, but tells a bad configuration from a network that cannot be reached.
func dial(config client.Config, timeout C.int64_t) (*client.Client, error) {
	c, err := client.New(config)
	if err != nil {
		return nil, invalidError{err}
	}
	ctx, cancel := within(timeout)
	defer cancel()
	if err := c.Wait(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

//export tw_carry
func tw_carry(handle C.tw_client, text *C.const_char, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		c, err := find[*client.Client]("client", handle.id)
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

//export tw_allowance
func tw_allowance(handle C.tw_client, rate *C.double, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		c, err := find[*client.Client]("client", handle.id)
		if err = errors.Join(err, needed("rate", rate)); err == nil {
			*rate = C.double(c.Allowance())
		}
		return err
	})
}

//export tw_await
func tw_await(handle C.tw_client, id *C.const_hash, timeout C.int64_t, entry *C.tw_entry, text **C.char, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		c, err := find[*client.Client]("client", handle.id)
		if err := errors.Join(err, needed("id", id), needed("entry", entry)); err != nil {
			return err
		}
		ctx, cancel := within(timeout)
		defer cancel()
		receipt, err := c.Await(ctx, *bytesOf(id))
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
		*text = C.CString(string(encoded))
	}
	return err
}

//export tw_verify_receipt
func tw_verify_receipt(genesis, text *C.const_char, entry *C.tw_entry, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		g, err := parseGenesis(genesis)
		if err := errors.Join(err, needed("entry", entry)); err != nil {
			return err
		}
		var receipt protocol.Receipt
		if err = json.Unmarshal([]byte(C.GoString(text)), &receipt); err == nil {
			err = receipt.Verify(g)
		}
		if err != nil {
			return invalid("the receipt is not valid: %w", err)
		}
		*entry = entryOf(receipt.Entry)
		return nil
	})
}
