package main

// #include "exports.h"
import "C"

import (
	"errors"

	"tidewater/protocol"
)

func openKey(key *C.tw_key, out *C.tw_error, build func() (*protocol.PrivateKey, error)) C.tw_status {
	return answer(out, func() error {
		if err := needed("key", key); err != nil {
			return err
		}
		return open(&key.id, build)
	})
}

//export go_tw_key_generate
func go_tw_key_generate(key *C.tw_key, out *C.tw_error) C.tw_status {
	return openKey(key, out, func() (*protocol.PrivateKey, error) { return protocol.GenerateKey(), nil })
}

//export go_tw_key_from_seed
func go_tw_key_from_seed(seed *C.const_hash, key *C.tw_key, out *C.tw_error) C.tw_status {
	return openKey(key, out, func() (*protocol.PrivateKey, error) {
		if err := needed("seed", seed); err != nil {
			return nil, err
		}
		return protocol.KeyFromSeed(*bytesOf(seed)), nil
	})
}

//export go_tw_key_from_pem
func go_tw_key_from_pem(text *C.const_char, key *C.tw_key, out *C.tw_error) C.tw_status {
	return openKey(key, out, func() (*protocol.PrivateKey, error) {
		private, err := protocol.KeyFromPEM([]byte(C.GoString(text)))
		if err != nil {
			return nil, invalid("the text is %w", err)
		}
		return private, nil
	})
}

//export go_tw_key_account
func go_tw_key_account(key C.tw_key, account *C.tw_hash, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		private, err := find[*protocol.PrivateKey]("key", key.id)
		if err = errors.Join(err, needed("account", account)); err == nil {
			*account = hashOf(private.Public())
		}
		return err
	})
}
