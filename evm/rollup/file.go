package rollup

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"

	settings "tidewater/internal/config"
)

// ErrSlip marks a rollup file that may not mean what it says. Releases up to 0.6.0 read such files in silence.
var ErrSlip = errors.New("the rollup file has a slip")

// ParseConfig reads a Config from JSON, and names the line of the first mistake. With ErrSlip it also
// returns the Config as 0.6.0 read it, which Open takes only for a chain that already ran on that text.
func ParseConfig(text []byte) (config Config, err error) {
	mistake := check(text)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&config)
	isNegative := func(account types.Account) bool { return account.Balance.Sign() < 0 }
	if err != nil || config.ChainID == 0 || config.BaseFee == 0 || slices.ContainsFunc(slices.Collect(maps.Values(config.Alloc)), isNegative) {
		return Config{}, cmp.Or(mistake, err)
	}
	if config.digest = sha256.Sum256(text); mistake != nil {
		config.slip = fmt.Errorf("%w: %w", ErrSlip, mistake)
	}
	return config, config.slip
}

// checker walks a rollup file, which is valid JSON up to the end of its first value.
type checker struct {
	*json.Decoder
	text []byte
	path []string
}

// field checks the value of a key.
type field func() error

func check(text []byte) error {
	if err := json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage)); err != nil {
		return settings.ExplainJSON(text, json.Unmarshal(text, new(json.RawMessage))) // which knows where the text ends too soon
	}
	c := &checker{Decoder: json.NewDecoder(bytes.NewReader(text)), text: text}
	c.UseNumber()
	position := c.value(wholeNumber(0))
	err := c.record(map[string]field{
		"chainId": c.value(wholeNumber(1)), "baseFee": c.value(wholeNumber(1)), "feeRecipient": c.value(isAddress), "alloc": c.alloc,
		"from": position, "rationFrom": position, "rationOnlyFrom": position, "rationOnlyCheck": c.value(isText), "keylessFrom": position,
	}, "chainId", "baseFee", "feeRecipient", "alloc")
	if rest := bytes.TrimSpace(text[c.InputOffset():]); err == nil && len(rest) > 0 {
		return fmt.Errorf("line %d: more text follows the end of the object", c.lineAt(bytes.LastIndex(text, rest)))
	}
	return err
}

func (c *checker) lineAt(offset int) int { return 1 + bytes.Count(c.text[:offset], []byte("\n")) }

// mistake is about the token that was read last.
func (c *checker) mistake(err error) error {
	if len(c.path) > 0 {
		err = fmt.Errorf("%s: %w", strings.Join(c.path, "."), err)
	}
	return fmt.Errorf("line %d: %w", c.lineAt(int(c.InputOffset())), err)
}

// object returns the keys of an object. For each, entry gives one spelling for all that mean the same, and the check of its value.
func (c *checker) object(entry func(key string) (string, field, error)) (keys map[string]bool, err error) {
	if token, _ := c.Token(); token != json.Delim('{') {
		return nil, c.mistake(errors.New("it must be an object in { }"))
	}
	for keys = map[string]bool{}; c.More(); c.path = c.path[:len(c.path)-1] {
		token, _ := c.Token()
		c.path = append(c.path, fmt.Sprint(token))
		key, checkValue, err := entry(fmt.Sprint(token))
		if err == nil && keys[key] {
			err = errors.New("it is given twice")
		}
		if err != nil {
			return nil, c.mistake(err)
		}
		if err := checkValue(); err != nil {
			return nil, err
		}
		keys[key] = true
	}
	_, err = c.Token()
	return keys, err
}

func (c *checker) record(fields map[string]field, required ...string) error {
	names := slices.Sorted(maps.Keys(fields))
	keys, err := c.object(func(key string) (string, field, error) {
		if i := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, key) }); i >= 0 {
			return names[i], fields[names[i]], nil
		}
		return "", nil, fmt.Errorf("the key is unknown; the keys here are %s", strings.Join(names, ", "))
	})
	for _, name := range required {
		if err == nil && !keys[name] {
			err = c.mistake(fmt.Errorf("%s is missing from the object that ends here", name))
		}
	}
	return err
}

func (c *checker) alloc() error {
	account := map[string]field{"balance": c.value(amount(256)), "nonce": c.value(amount(64)), "code": c.value(isCode), "storage": c.storage}
	accounts, err := c.object(func(key string) (string, field, error) {
		return common.HexToAddress(key).Hex(), func() error { return c.record(account, "balance") }, isAddress("0x" + strings.TrimPrefix(key, "0x"))
	})
	if err == nil && len(accounts) == 0 {
		return c.mistake(errors.New("it funds no account, so nobody could ever pay for gas"))
	}
	return err
}

func (c *checker) storage() error {
	_, err := c.object(func(key string) (string, field, error) {
		return common.HexToHash(key).Hex(), c.value(isWord), isWord(key)
	})
	return err
}

func (c *checker) value(check func(json.Token) error) field {
	return func() error {
		token, _ := c.Token()
		if err := check(token); err != nil {
			if text, ok := token.(string); ok {
				return c.mistake(fmt.Errorf("%w, and the file has %.80q", err, text))
			}
			shown, _ := json.Marshal(token)
			if bracket, ok := token.(json.Delim); ok {
				shown = []byte(bracket.String())
			}
			return c.mistake(fmt.Errorf("%w, and the file has %.80s", err, shown))
		}
		return nil
	}
}

func wholeNumber(least uint64) func(json.Token) error {
	return func(token json.Token) error {
		number, _ := token.(json.Number)
		if value, ok := math.ParseUint64(string(number)); !ok || number == "" || value < least {
			return fmt.Errorf("it must be a whole number of %d or more, with no quotes", least)
		}
		return nil
	}
}

func amount(bits int) func(json.Token) error {
	return func(token json.Token) error {
		text := fmt.Sprint(token)
		if value, ok := math.ParseBig256(text); !ok || text == "" || strings.ContainsAny(text, "+-") || value.BitLen() > bits {
			return fmt.Errorf("it must be a whole number of up to %d bits, in plain digits or as 0x and hex", bits)
		}
		return nil
	}
}

func isText(token json.Token) error {
	if text, _ := token.(string); text == "" {
		return errors.New("it must be text in quotes")
	}
	return nil
}

func isAddress(token json.Token) error {
	text, _ := token.(string)
	var address common.Address
	if address.UnmarshalText([]byte(text)) != nil {
		return errors.New("an address must be 0x and 40 hex digits")
	}
	if digits := text[2:]; digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && digits != address.Hex()[2:] {
		return errors.New("the address fails the checksum in its capitals (EIP-55), so a digit may be mistyped")
	}
	return nil
}

func isCode(token json.Token) error {
	text, _ := token.(string)
	if _, err := hexutil.Decode(text); err != nil {
		return errors.New("it must be 0x and pairs of hex digits")
	}
	return nil
}

// isWord needs the 0x of a short one, since 10 could be ten or sixteen.
func isWord(token json.Token) error {
	text, _ := token.(string)
	digits, marked := strings.CutPrefix(text, "0x")
	if word, err := hexutil.Decode("0x" + digits); err != nil || len(word) == 0 || len(word) > common.HashLength || !marked && len(word) < common.HashLength {
		return errors.New("a slot or its value must be 0x and 1 to 32 pairs of hex digits")
	}
	return nil
}
