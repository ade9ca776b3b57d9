package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

const maxAnswerBytes = 4 << 20

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8}}

// open makes a call, and returns an answer other than 200 as an *errorFrame.
func open(ctx context.Context, url string, body []byte) (io.ReadCloser, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	var failure struct {
		Error struct{ Code, Message string }
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(&failure); err != nil {
		return nil, fmt.Errorf("status %d: %w", response.StatusCode, err)
	}
	return nil, &errorFrame{failure.Error.Code, failure.Error.Message}
}

func call(ctx context.Context, url string, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	in, err := open(ctx, url, body)
	if err != nil {
		return err
	}
	defer in.Close()
	text, err := io.ReadAll(io.LimitReader(in, maxAnswerBytes))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

func codeOf(err error) string {
	if refusal := new(errorFrame); errors.As(err, &refusal) {
		return refusal.code
	}
	return ""
}

// way is one of the HTTP calls that answer with a transaction's entry.
type way int

const (
	byReceipt way = iota
	byID
	byPosition
	byFeed
	bySubmitting
	ways
)

func (w way) String() string {
	return [...]string{"/v1/receipts", "/v1/transactions", "/v1/positions", "/v1/feed", "POST"}[w]
}

// ask returns the verified entry that an operator gives for tx, which it holds at position.
func (r *record) ask(ctx context.Context, operator int, w way, tx *sent, position uint64) (entry, error) {
	url := r.g.Operators[operator].ClientURL
	var found struct {
		Transaction, Call hexBytes
		Receipt           receipt
		Receipts          []receipt
	}
	var err error
	p := new(proven)
	switch w {
	case byReceipt:
		err = call(ctx, fmt.Sprintf("%s/v1/receipts/%v", url, tx.id), nil, &found.Receipt)
	case byID:
		err = call(ctx, fmt.Sprintf("%s/v1/transactions/%v", url, tx.id), nil, &found)
	case byPosition:
		err = call(ctx, fmt.Sprintf("%s/v1/positions/%d", url, position), nil, &found)
	case byFeed:
		err = call(ctx, fmt.Sprintf("%s/v1/feed?from=%d&limit=3", url, position), nil, p)
	case bySubmitting:
		if tx.id.inBundle() {
			if err = call(ctx, url+"/v1/bundles", fmt.Appendf(nil, `{"bundle":"%x"}`, tx.body), &found); tx.call < len(found.Receipts) {
				found.Receipt = found.Receipts[tx.call]
			}
			break
		}
		err = call(ctx, url+"/v1/transactions", fmt.Appendf(nil, `{"transaction":"%x"}`, tx.body), &found.Receipt)
	}
	if err != nil {
		return entry{}, err
	}
	if w != byFeed {
		p = found.Receipt.proven()
	}
	if found.Call != nil {
		err := r.g.verifyCall(found.Call, found.Receipt.Entry)
		r.require(checkProofs, operator, err == nil, "%v", err)
	} else if w == byID || w == byPosition {
		p.Transactions = []hexBytes{found.Transaction}
	}
	if !r.proved(operator, p) || !r.certified(operator, p.Certificate) {
		return entry{}, errors.New("the answer did not verify")
	}
	r.claim(p.Entries, w == bySubmitting)
	return p.Entries[0], nil
}
