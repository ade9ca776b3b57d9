package protocol

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// IssuersPath is where a node gives the Issuers in force.
const IssuersPath = "/v1/issuers"

// Limits of Issuers.
const (
	MaxIssuers   = 8
	MaxIssuerURL = 200
)

// LeastFree is the smallest free part. Each of MaxOperators can then still admit a short call every second.
var LeastFree = Quota{Calls: 200, Bytes: 100_000}

// Issuers says whose passes a network takes, and what it takes without one. With an empty List it needs no passes.
// As a frame, it holds until the next.
type Issuers struct {
	// Free is the most that all traffic with no pass adds to the feed. It is zero if List is empty.
	Free Quota `json:"free"`
	// List is in ascending order of keys.
	List []Issuer `json:"issuers"`
}

// Issuer is one that may sign passes.
type Issuer struct {
	Key PublicKey `json:"key"`
	// Total is the most that an operator admits under all its passes together.
	Total Quota `json:"total"`
	// URL says where to get a pass. It may be empty.
	URL string `json:"url"`
}

// Names reports whether a key is that of an issuer.
func (s *Issuers) Names(key PublicKey) bool {
	return slices.ContainsFunc(s.List, func(issuer Issuer) bool { return issuer.Key == key })
}

// Equal reports whether both say the same.
func (s *Issuers) Equal(other *Issuers) bool {
	return s.Free == other.Free && slices.Equal(s.List, other.List)
}

// Sort puts List in its order.
func (s *Issuers) Sort() { slices.SortFunc(s.List, byKey) }

func byKey(a, b Issuer) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// Validate checks the limits.
func (s *Issuers) Validate() error {
	switch {
	case len(s.List) > MaxIssuers:
		return fmt.Errorf("there are %d issuers, and the most is %d", len(s.List), MaxIssuers)
	case len(s.List) == 0 && s.Free != Quota{}:
		return errors.New("a free part needs an issuer")
	case len(s.List) > 0 && (s.Free.Calls < LeastFree.Calls || s.Free.Bytes < LeastFree.Bytes):
		return fmt.Errorf("the free part must be at least %d calls and %d bytes a second", LeastFree.Calls, LeastFree.Bytes)
	}
	for i, issuer := range s.List {
		switch {
		case i > 0 && byKey(s.List[i-1], issuer) >= 0:
			return fmt.Errorf("the issuer %s is named twice, or out of order", issuer.Key)
		case issuer.Total.Calls == 0 || issuer.Total.Bytes == 0:
			return fmt.Errorf("the issuer %s must be allowed some calls and some bytes", issuer.Key)
		case len(issuer.URL) > MaxIssuerURL || strings.ContainsFunc(issuer.URL, func(r rune) bool { return r <= ' ' || r > '~' }):
			return fmt.Errorf("the URL of the issuer %s must be at most %d ASCII characters, with no spaces", issuer.Key, MaxIssuerURL)
		}
	}
	return nil
}

// Append appends the fields that Reader.Issuers reads.
func (s *Issuers) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(s.Free.append(b), uint32(len(s.List)))
	for _, issuer := range s.List {
		b = issuer.Total.append(append(b, issuer.Key[:]...))
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(issuer.URL))), issuer.URL...)
	}
	return b
}

// AppendFrame implements Frame.
func (s *Issuers) AppendFrame(b []byte) []byte { return s.Append(append(b, byte(KindIssuers))) }

// Issuers reads a valid list.
func (r *Reader) Issuers() *Issuers {
	s := &Issuers{Free: Quota{r.Uint32(), r.Uint32()}}
	for range r.Count(len(PublicKey{}), MaxIssuers) {
		s.List = append(s.List, Issuer{PublicKey(r.Hash()), r.quota(), string(r.Bytes(r.Count(1, MaxIssuerURL)))})
	}
	if err := s.Validate(); err != nil {
		r.Fail(err)
	}
	return s
}

// MedianIssuers returns what several valid lists agree on: the issuers that over half of them name, and the median of
// each number among those that give one. So a minority can neither add nor remove an issuer, and a number
// lies between two honest ones unless most of those who give it lie.
func MedianIssuers(lists []*Issuers) *Issuers { return CommonIssuers(lists, len(lists)/2+1) }

// CommonIssuers is MedianIssuers for those that at least so many lists name.
func CommonIssuers(lists []*Issuers, least int) *Issuers {
	var free []Quota
	named := map[PublicKey][]Issuer{}
	for _, list := range lists {
		if len(list.List) > 0 {
			free = append(free, list.Free)
		}
		for _, issuer := range list.List {
			named[issuer.Key] = append(named[issuer.Key], issuer)
		}
	}
	agreed := new(Issuers)
	for key, copies := range named {
		if len(copies) >= least {
			var totals []Quota
			var urls []string
			for _, issuer := range copies {
				totals, urls = append(totals, issuer.Total), append(urls, issuer.URL)
			}
			agreed.List = append(agreed.List, Issuer{key, medianQuota(totals), majority(urls)})
		}
	}
	if len(agreed.List) > 0 {
		agreed.Free = medianQuota(free)
	}
	// Majorities differ, so more can pass than any one list has.
	slices.SortFunc(agreed.List, func(a, b Issuer) int { return cmp.Or(len(named[b.Key])-len(named[a.Key]), byKey(a, b)) })
	agreed.List = agreed.List[:min(len(agreed.List), MaxIssuers)]
	agreed.Sort()
	return agreed
}

func medianQuota(quotas []Quota) Quota {
	var calls, sizes []uint32
	for _, q := range quotas {
		calls, sizes = append(calls, q.Calls), append(sizes, q.Bytes)
	}
	return Quota{median(calls), median(sizes)}
}

func median[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}

// majority returns the text that over half of them are, or else the empty one.
func majority(texts []string) string {
	middle := median(texts)
	if others := slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return text == middle }); 2*len(others) >= len(texts) {
		return ""
	}
	return middle
}
