package book

import (
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater/protocol"
)

const (
	symbols = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	markets = 1 + len(symbols)*len(symbols)
)

// Market is a market's number. Its name has two digits or capitals, and begins the payload, so it is the call's topic.
// Market 0 has no name.
type Market uint16

func marketOf(name []byte) Market {
	if len(name) != 2 {
		return 0
	}
	high, low := strings.IndexByte(symbols, name[0]), strings.IndexByte(symbols, name[1])
	if high < 0 || low < 0 {
		return 0
	}
	return Market(1 + high*len(symbols) + low)
}

func (m Market) append(to []byte) []byte {
	if m == 0 {
		return to
	}
	return append(to, symbols[int(m-1)/len(symbols)], symbols[int(m-1)%len(symbols)])
}

type verb uint8

const (
	junk           verb = iota
	place               // [MARKET] buy|sell QUANTITY at PRICE
	cancelOne           // [MARKET] cancel NONCE
	cancelOf            // [MARKET] cancel NONCE of KEY
	cancelAll           // cancel all
	cancelAllAfter      // cancel all after MILLISECONDS
)

// request is a parsed payload.
type request struct {
	verb   verb
	terms  terms
	number uint64
	key    protocol.PublicKey
}

func (r *request) parse(payload []byte) {
	*r = request{}
	if len(payload) > 2 && payload[2] == ' ' {
		if r.terms.Market = marketOf(payload[:2]); r.terms.Market != 0 {
			payload = payload[3:]
		}
	}
	var words [4][]byte
	count := split(payload, &words)
	is := func(i int, word string) bool { return string(words[i]) == word }
	switch all := is(1, "all") && r.terms.Market == 0; {
	case count == 4 && (is(0, "buy") || is(0, "sell")):
		if is(2, "at") && parseNumber(words[1], &r.terms.Quantity) && parseNumber(words[3], &r.terms.Price) && r.terms.Quantity > 0 {
			r.verb, r.terms.Sells = place, is(0, "sell")
		}
	case !is(0, "cancel"):
	case count == 2 && all:
		r.verb = cancelAll
	case count == 4 && all && is(2, "after") && parseNumber(words[3], &r.number):
		r.verb = cancelAllAfter
	case count == 2 && parseNumber(words[1], &r.number):
		r.verb = cancelOne
	case count == 4 && is(2, "of") && parseNumber(words[1], &r.number) && parseKey(words[3], &r.key):
		r.verb = cancelOf
	}
}

func parseKey(word []byte, into *protocol.PublicKey) bool {
	var key protocol.PublicKey // it alone goes on the heap
	err := key.UnmarshalText(word)
	*into = key
	return err == nil
}

// split is bytes.Fields for up to four words, and returns 0 for more. It and parseNumber
// do without the library, which took a tenth of the book's time.
func split(text []byte, words *[4][]byte) (count int) {
	for start, at := 0, 0; at <= len(text); {
		for at < len(text) && text[at]-'!' < utf8.RuneSelf-'!' {
			at++
		}
		size := 1
		if at < len(text) && text[at] != ' ' {
			var next rune
			if next, size = utf8.DecodeRune(text[at:]); !unicode.IsSpace(next) {
				at += size
				continue
			}
		}
		if at > start {
			if count == len(words) {
				return 0
			}
			words[count], count = text[start:at], count+1
		}
		start, at = at+size, at+size
	}
	return count
}

func parseNumber(word []byte, into *uint64) bool {
	const surelyFits = 19
	var value uint64
	for i, digit := range word {
		if digit -= '0'; digit > 9 || i >= surelyFits && value > (math.MaxUint64-uint64(digit))/10 {
			return false
		}
		value = 10*value + uint64(digit)
	}
	*into = value
	return len(word) > 0
}
