package main

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"tidewater/evm/rollup"
)

func TestARollupFileMayBeSavedAsWindowsDoes(t *testing.T) {
	path, text := filepath.Join(t.TempDir(), "rollup.json"), bytes.ReplaceAll(localRollup, []byte("\n"), []byte("\r\n"))
	for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)} {
		must(0, os.WriteFile(path, must(form.NewEncoder().Bytes(text)), 0o644))
		if got, err := readRollup(path); !reflect.DeepEqual(got, must(rollup.ParseConfig(text))) {
			t.Errorf("in %v it gives %+v: %v", form, got, err)
		}
	}
}

func TestTheExampleHasTheUsualCREATE2Factory(t *testing.T) {
	if code := must(rollup.ParseConfig(localRollup)).Alloc[params.DeterministicFactoryAddress].Code; !bytes.Equal(code, params.DeterministicFactoryCode) {
		t.Errorf("its code is %x", code)
	}
}
