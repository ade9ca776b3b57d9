package main

import (
	"errors"
	"slices"

	"tidewater/protocol"
)

const (
	// nonceWindow is how many later orders and cancels of its key may overtake an order.
	nonceWindow = 128
	// maxAccounts bounds a book's first keys, its guests, and the accounts with early cancels.
	maxAccounts = 10_000
)

var (
	errSpent       = errors.New("that nonce is spent")
	errNonceTooLow = errors.New("that nonce is too far below the key's latest")
	errNoRoom      = errors.New("the book takes no more keys for now")
)

// window holds a key's highest spent nonces, in rising order. Once there are
// nonceWindow of them, all below count as spent too. So it is bounded, and yet a
// replacement is recognised however late it is signed.
type window []uint64

// check says why a nonce cannot be spent, if it cannot.
func (w window) check(nonce uint64) error {
	switch at, found := slices.BinarySearch(w, nonce); {
	case found:
		return errSpent
	case at == 0 && len(w) == nonceWindow:
		return errNonceTooLow
	}
	return nil
}

type spent map[protocol.PublicKey]window

// add spends a nonce, or says why it cannot be spent.
func (s *spent) add(key protocol.PublicKey, nonce uint64) error {
	nonces, known := (*s)[key]
	switch err := nonces.check(nonce); {
	case err != nil:
		return err
	case !known && len(*s) == maxAccounts:
		return errNoRoom
	case *s == nil:
		*s = spent{}
	}
	at, _ := slices.BinarySearch(nonces, nonce)
	nonces = slices.Insert(nonces, at, nonce)
	(*s)[key] = nonces[max(len(nonces)-nonceWindow, 0):]
	return nil
}
