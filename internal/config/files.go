package config

import (
	"bytes"
	"crypto/x509"
	"encoding"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater/protocol"
)

// maxText bounds every file that this package reads, but for a genesis, which grows with each handover.
const (
	maxText    = 1 << 20
	maxGenesis = 64 << 20
)

// ReadText returns a small text file as UTF-8, without any byte order mark. The
// path "-" is standard input.
func ReadText(path string) ([]byte, error) { return ReadTextUpTo(path, maxText) }

// ReadTextUpTo is ReadText for a file that may be larger.
func ReadTextUpTo(path string, limit int) ([]byte, error) {
	file := os.Stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), int64(limit)+1))
	if len(text) > limit {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, limit)
	}
	return text, err
}

// WriteNew writes a file durably. It never replaces one.
func WriteNew(path string, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s already exists; move it away or choose another name", path)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// ReadGenesis reads and validates a genesis file.
func ReadGenesis(path string) (*protocol.Genesis, error) {
	text, err := ReadTextUpTo(path, maxGenesis)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("there is no genesis file at %s; name one with --genesis or TIDEWATER_GENESIS", path)
	}
	if err != nil {
		return nil, err
	}
	g, err := protocol.ParseGenesis(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, ExplainJSON(text, err))
	}
	// Control characters would let the file's author fake the screen on which the
	// file is checked.
	texts := []string{g.Name}
	for _, operator := range g.Operators {
		texts = append(texts, operator.Name, operator.PeerAddress, operator.ClientURL)
	}
	for _, text := range texts {
		if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsGraphic(r) }) {
			return nil, fmt.Errorf("%s: the name or address %q has a control character", path, text)
		}
	}
	return g, nil
}

// ExplainJSON adds what a person needs to find a JSON decoder's error in text.
func ExplainJSON(text []byte, err error) error {
	if len(bytes.TrimSpace(text)) == 0 {
		return errors.New("the file is empty")
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		line := 1 + bytes.Count(text[:min(int(syntax.Offset), len(text))], []byte("\n"))
		return fmt.Errorf("line %d is not valid JSON: %w", line, err)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && wrong.Field != "" {
		field := wrong.Field[strings.LastIndex(wrong.Field, ".")+1:] // the rest names Go types
		if value := reflect.Zero(wrong.Type); (value.CanInt() || value.CanUint()) && !reflect.PointerTo(wrong.Type).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
			return fmt.Errorf("%s must be a whole number, and the file has: %s", field, wrong.Value)
		}
		return fmt.Errorf("%s has the wrong kind of value: %s", field, wrong.Value)
	}
	return err
}

// WriteKey saves key as PKCS #8 PEM that only its owner can read, and marks it as one that has never run.
func WriteKey(path string, key *protocol.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key.Std())
	if err != nil {
		return err
	}
	marker := path + markerSuffix
	if _, err := readMarker(marker); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; move it away or choose another name", err)
	}
	if err := WriteNew(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600); err != nil {
		return err
	}
	return writeMarker(marker, key.Public())
}

// ReadKey reads what WriteKey wrote. It refuses a file that other users can read,
// and its errors never quote the file's content.
func ReadKey(path string) (*protocol.PrivateKey, error) {
	text, err := readSecret(path, allAccounts)
	if err != nil {
		return nil, err
	}
	key, err := protocol.KeyFromPEM(text)
	if err != nil {
		return nil, fmt.Errorf("%s is %w", path, err)
	}
	return key, nil
}
