package config

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidewater/protocol"
)

// CardVersion is the version of the card format.
const CardVersion = 1

// Names and addresses are plain ASCII, so that what people compare on a screen
// is what the file says.
var (
	validName    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	validAddress = regexp.MustCompile(`^[!-~]{1,300}$`)
)

// Card is an operator's public application to join one network. Its signature
// proves that whoever holds the key chose the name and the addresses. It does
// not prove who that is.
type Card struct {
	Version int `json:"version"`
	// Network is the name of the network, whose ID does not exist yet.
	Network string `json:"network"`
	protocol.Operator
	Signature protocol.Signature `json:"signature"`
}

// NewCard signs a card for operator, whose Key it fills in.
func NewCard(network string, operator protocol.Operator, key *protocol.PrivateKey) (Card, error) {
	operator.Key = key.Public()
	card := Card{Version: CardVersion, Network: network, Operator: operator}
	card.Signature = protocol.Signature(ed25519.Sign(key.Std(), card.message()))
	return card, card.check()
}

// ReadCard reads and verifies a card.
func ReadCard(path string) (Card, error) {
	text, err := ReadText(path)
	if err != nil {
		return Card{}, err
	}
	card, err := parseCard(text)
	if err != nil {
		return Card{}, fmt.Errorf("card %s: %w", path, ExplainJSON(text, err))
	}
	return card, nil
}

func parseCard(text []byte) (Card, error) {
	var card Card
	if err := protocol.DecodeStrictly(text, &card); err != nil {
		return Card{}, err
	}
	return card, card.check()
}

func (c Card) message() []byte {
	b := append([]byte("tidewater1:card\x00"), c.Key[:]...)
	for _, text := range []string{c.Network, c.Name, c.PeerAddress, c.ClientURL} {
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(text))), text...)
	}
	return b
}

func (c Card) check() error {
	if c.Version != CardVersion {
		return fmt.Errorf("version is %d, and this program reads version %d", c.Version, CardVersion)
	}
	if err := cmp.Or(checkName(c.Network), checkOperator(c.Operator)); err != nil {
		return err
	}
	if !ed25519.Verify(c.Key[:], c.message(), c.Signature[:]) {
		return errors.New("the signature does not match; the card was changed after its operator made it")
	}
	return nil
}

func checkOperator(o protocol.Operator) error {
	if err := checkName(o.Name); err != nil {
		return err
	}
	host, port, err := splitAddress(o.PeerAddress)
	if ip := net.ParseIP(host); err != nil || host == "" || port == 0 || ip.IsUnspecified() || !validAddress.MatchString(o.PeerAddress) {
		return fmt.Errorf("peer address %q is not a HOST:PORT that others can dial", o.PeerAddress)
	}
	if _, err = urlAddress(o.ClientURL); err == nil && strings.ContainsAny(o.ClientURL, "@?#") {
		return fmt.Errorf("client URL %q would be refused by clients: leave out any @, ? or #", o.ClientURL)
	}
	return err
}

// clash names what two operators have in common and must not. It is empty if there is nothing.
func clash(a, b protocol.Operator) string {
	switch {
	case a.Name == b.Name:
		return "name " + a.Name
	case a.Key == b.Key:
		return "key " + a.Key.String()
	case a.PeerAddress == b.PeerAddress:
		return "peer address " + a.PeerAddress
	case a.ClientURL == b.ClientURL:
		return "client URL " + a.ClientURL
	}
	return ""
}

func checkName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("the name %q is not 1 to 64 letters, digits, dots, dashes and underscores", name)
	}
	return nil
}

// OddName returns a warning if the key ceremony could not have produced g's
// name, or else "". It is only a warning because a running network cannot
// change its name.
func OddName(g *protocol.Genesis) string {
	const advice = "; the file was edited or made by hand, so do not start a new network from it"
	if g.Name == "" {
		return "the network has no name" + advice
	}
	if err := checkName(g.Name); err != nil {
		return err.Error() + advice
	}
	return ""
}

func splitAddress(address string) (host string, port uint64, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.ParseUint(portText, 10, 16)
	}
	return host, port, err
}

// urlAddress returns the HOST:PORT of a client URL.
func urlAddress(clientURL string) (string, error) {
	if parsed, err := url.Parse(clientURL); err == nil && validAddress.MatchString(clientURL) &&
		parsed.Hostname() != "" && parsed.User == nil && parsed.RawQuery+parsed.Fragment == "" {
		if usual, ok := map[string]string{"http": "80", "https": "443"}[parsed.Scheme]; ok {
			address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), usual))
			if _, port, err := splitAddress(address); err == nil && port != 0 {
				return address, nil
			}
		}
	}
	return "", fmt.Errorf("client URL %q is not like https://HOST:PORT or http://HOST:PORT", clientURL)
}

// Assemble makes a genesis of cards. The result does not depend on their order:
// operators are numbered by name. leaders names the first to lead, in order of
// succession, and the others follow by number.
func Assemble(cards []Card, leaders []string, params protocol.Params) (*protocol.Genesis, error) {
	if len(cards) == 0 {
		return nil, errors.New("a genesis needs cards")
	}
	cards = slices.SortedFunc(slices.Values(cards), func(a, b Card) int { return cmp.Compare(a.Name, b.Name) })
	draft := protocol.Genesis{Name: cards[0].Network, Params: params}
	for _, card := range cards {
		if card.Network != draft.Name {
			return nil, fmt.Errorf("the card of %s is for network %q, and that of %s for %q", card.Name, card.Network, cards[0].Name, draft.Name)
		}
		for _, earlier := range draft.Operators {
			if shared := clash(earlier, card.Operator); shared != "" {
				return nil, fmt.Errorf("the cards of %s and %s have the same %s", earlier.Name, card.Name, shared)
			}
		}
		draft.Operators, draft.Leaders = append(draft.Operators, card.Operator), append(draft.Leaders, len(draft.Leaders))
	}
	var err error
	if draft.Leaders, err = putFirst(draft.Operators, leaders, draft.Leaders); err != nil {
		return nil, err
	}
	return protocol.NewGenesis(draft)
}

// GenesisHash covers the network ID and the addresses, which the ID leaves out.
// Operators compare it to know that they hold the same genesis.
func GenesisHash(g *protocol.Genesis) protocol.Hash {
	network := g.Network()
	b := append([]byte("tidewater1:file\x00"), network[:]...)
	for _, operator := range g.Operators {
		b = fmt.Appendf(b, "%d:%s%d:%s", len(operator.PeerAddress), operator.PeerAddress, len(operator.ClientURL), operator.ClientURL)
	}
	return sha256.Sum256(b)
}

// WriteJSON saves a public file, such as a card or a genesis, as WriteNew does.
func WriteJSON(path string, value any) error {
	text, err := indent(value)
	if err != nil {
		return err
	}
	return WriteNew(path, text, 0o644)
}

func indent(value any) ([]byte, error) {
	text, err := json.MarshalIndent(value, "", "  ")
	return append(text, '\n'), err
}
