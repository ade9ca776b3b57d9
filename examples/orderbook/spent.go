package main

import (
	"errors"
	"slices"

	"tidewater/protocol"
)

const (
	// nonceWindow is how many later orders and cancels of its account may overtake an order.
	nonceWindow = 128
	// maxAccounts bounds a book's first accounts, and also its guests.
	maxAccounts = 10_000
)

var (
	errSpent       = errors.New("that nonce is spent")
	errNonceTooLow = errors.New("that nonce is too far below the account's latest")
	errNoRoom      = errors.New("the book takes no more accounts for now")
)

// spent holds each account's highest spent nonces, in rising order. Once there are
// nonceWindow of them, all below count as spent too. So it is bounded, and yet a
// replacement is recognised however late it is signed.
type spent map[protocol.PublicKey][]uint64

// add spends a nonce, or says why it cannot be spent.
func (s *spent) add(account protocol.PublicKey, nonce uint64) error {
	nonces, known := (*s)[account]
	at, found := slices.BinarySearch(nonces, nonce)
	switch {
	case found:
		return errSpent
	case at == 0 && len(nonces) == nonceWindow:
		return errNonceTooLow
	case !known && len(*s) == maxAccounts:
		return errNoRoom
	case *s == nil:
		*s = spent{}
	}
	nonces = slices.Insert(nonces, at, nonce)
	(*s)[account] = nonces[max(len(nonces)-nonceWindow, 0):]
	return nil
}
