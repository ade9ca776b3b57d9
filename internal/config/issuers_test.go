package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/protocol"
)

var sampleIssuer = "[[issuer]]\nkey = \"" + testKey(1).Public().String() + "\"\ncalls = 1000\n"

func writeSettled(t *testing.T, path, text string) {
	must(t, os.WriteFile(path, []byte(text), 0o600))
	must(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute)))
}

func TestTheLastIssuersStandThroughARestartAndAHalfWrittenFile(t *testing.T) {
	t.Chdir(t.TempDir())
	second := strings.ReplaceAll(sampleIssuer, testKey(1).Public().String(), testKey(2).Public().String())
	wantAfterAStart := func(issuers int, warns bool) {
		t.Helper()
		file := &IssuersFile{path: "issuers.toml"}
		must(t, file.recall(note{"note", "note"}))
		if got, err := file.Read(); len(got.List) != issuers || (err != nil) != warns || (file.Warning() != "") != warns {
			t.Fatalf("it gives %v: %v", got, err)
		}
	}
	writeSettled(t, "issuers.toml", sampleIssuer+second)
	wantAfterAStart(2, false)
	must(t, os.Rename("issuers.toml", "away"))
	wantAfterAStart(2, true)
	must(t, os.Rename("away", "issuers.toml"))

	synctest.Test(t, func(t *testing.T) { // in which no time passes
		must(t, os.WriteFile("issuers.toml", []byte(sampleIssuer), 0o600))
		must(t, os.Chtimes("issuers.toml", time.Time{}, time.Now()))
		wantAfterAStart(2, false)
		time.Sleep(settleTime)
		wantAfterAStart(2, true)
	})
	writeSettled(t, "issuers.toml", sampleIssuer+endMark+"\r\n")
	wantAfterAStart(1, false)

	writeSettled(t, "issuers.toml", "issuer = []")
	wantAfterAStart(0, false)
	must(t, os.Remove("issuers.toml"))
	wantAfterAStart(0, false)
}

func TestAnIssuersFileThatStaysCutShutsNoIssuerOut(t *testing.T) {
	file, later := &IssuersFile{path: filepath.Join(t.TempDir(), "issuers.toml")}, testKey(2).Public()
	whole := sampleIssuer + strings.ReplaceAll(sampleIssuer, testKey(1).Public().String(), later.String())
	writeSettled(t, file.path, whole)
	want, err := file.Read()
	if err != nil || !want.Names(later) {
		t.Fatalf("the whole file gives %v: %v", want, err)
	}
	cuts := []string{"free_calls = 3000\n" + sampleIssuer}
	for end := range len(whole) - 1 {
		cuts = append(cuts, whole[:end])
	}
	for _, cut := range cuts {
		writeSettled(t, file.path, cut)
		if got, err := file.Read(); err == nil || !got.Equal(want) {
			t.Fatalf("%q gives %v: %v", cut, got, err)
		}
	}
	writeSettled(t, file.path+".new", sampleIssuer)
	must(t, os.Rename(file.path+".new", file.path))
	if got, err := file.Read(); err != nil || got.Names(later) {
		t.Errorf("a shorter file that was renamed gives %v: %v", got, err)
	}
}

func TestAnIssuersFileThatIsWrongOrGoneOpensNothing(t *testing.T) {
	file := &IssuersFile{path: filepath.Join(t.TempDir(), "issuers.toml")}
	read := func(text string) (*protocol.Issuers, error) {
		writeSettled(t, file.path, text)
		return file.Read()
	}
	if none, err := file.Read(); err != nil || len(none.List) > 0 {
		t.Fatalf("with no file it gives %v: %v", none, err)
	}
	got, err := read("\ufeff" + strings.ReplaceAll(sampleIssuer, "\n", "\r\n"))
	want := &protocol.Issuers{Free: protocol.Quota{Calls: 2000, Bytes: 1_024_000}, List: []protocol.Issuer{{Key: testKey(1).Public(), Total: protocol.Quota{Calls: 1000, Bytes: 512_000}}}}
	if err != nil || !got.Equal(want) {
		t.Fatalf("it gives %v: %v", got, err)
	}
	for text, cause := range map[string]string{
		"":                                      "issuer = []",
		"free_calls = 0\n" + sampleIssuer:       "at least 200 calls",
		"free_calls = -1\n" + sampleIssuer:      "line 1",
		sampleIssuer + "free_calls = 500\n":     `line 4: unknown key "issuer.free_calls"`,
		sampleIssuer + sampleIssuer:             "named twice",
		sampleIssuer + "bytes = 0\n":            "some bytes",
		sampleIssuer + "url = \"a b\"\n":        "no spaces",
		"free_calls = 1e4\n" + sampleIssuer:     "as a whole number",
		sampleIssuer + "url = “a”\n":            "line 4 has U+201C",
		"[[issuer]]\ncalls = 5\n":               "needs a key",
		"[[issuer]]\nkey = \"ab\"\ncalls = 5\n": "64 hex digits",
	} {
		_, err := read(text)
		wantError(t, err, cause)
	}
	must(t, os.Remove(file.path))
	_, err = file.Read()
	wantError(t, err, "no such file")
	if none, err := read("issuer = []"); err != nil || !none.Equal(new(protocol.Issuers)) {
		t.Errorf("with no issuer it gives %v: %v", none, err)
	}
	_, err = (&IssuersFile{path: filepath.Join(t.TempDir(), "issuers.toml"), named: true}).Read()
	wantError(t, err, "no such file")
}

func FuzzIssuersFile(f *testing.F) {
	f.Add([]byte("free_calls = 300\n" + sampleIssuer + "url = \"https://a\"\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if issuers, err := parseIssuers(text); err == nil {
			if r := protocol.NewReader(issuers.Append(nil)); !r.Issuers().Equal(issuers) || r.Finish() != nil {
				t.Fatalf("peers cannot read %v", issuers)
			}
		}
	})
}

func TestHalfWrittenIssuersOpenNothingAndAHalfWrittenPassIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	eachCut := func(text string, check func(cut string)) {
		for end := range len(text) {
			for _, cut := range []string{text[:end], text[:end] + strings.Repeat("\x00", len(text)-end)} { // a power cut can leave zeros
				must(t, os.WriteFile(path, []byte(cut), 0o600))
				check(cut)
			}
		}
	}
	text := "free_calls = 300\nfree_bytes = 200000\n" + sampleIssuer + strings.ReplaceAll(sampleIssuer, testKey(1).Public().String(), testKey(2).Public().String())
	eachCut(text, func(cut string) {
		got, err := (&IssuersFile{path: path}).Read()
		if err == nil && (!got.Names(testKey(1).Public()) || got.Free != protocol.Quota{Calls: 300, Bytes: 200_000}) {
			t.Errorf("%q gives %v", cut, got)
		}
	})
	pass := protocol.SignPass(protocol.Hash{1}, testKey(1), testKey(2).Public(), protocol.LeastFree, protocol.Second)
	eachCut(pass.String(), func(string) {
		_, err := ReadPass(path, protocol.Hash{1})
		wantError(t, err, path)
	})
}

func TestAnIssuerThatARenamedFileLeavesOutIsRemoved(t *testing.T) {
	later := testKey(2).Public()
	whole := sampleIssuer + strings.ReplaceAll(sampleIssuer, testKey(1).Public().String(), later.String())
	rename := func(t *testing.T, text string) {
		writeSettled(t, "new", text)
		must(t, os.Rename("new", "issuers.toml"))
	}
	start := func(t *testing.T) *IssuersFile {
		file := &IssuersFile{path: "issuers.toml"}
		must(t, file.recall(note{"note", "note"}))
		return file
	}
	want := func(t *testing.T, file *IssuersFile, named, warns bool) {
		t.Helper()
		if got, err := file.Read(); got.Names(later) != named || (err != nil) != warns {
			t.Fatalf("it gives %v: %v", got, err)
		}
	}
	for name, change := range map[string]func(*testing.T, *IssuersFile){
		"while it is stopped": func(t *testing.T, _ *IssuersFile) {
			rename(t, sampleIssuer)
			want(t, start(t), false, false)
		},
		"after a start with a cut file": func(t *testing.T, file *IssuersFile) {
			rename(t, whole) // The note must follow, though the text is the same.
			want(t, file, true, false)
			writeSettled(t, "issuers.toml", sampleIssuer)
			file = start(t)
			want(t, file, true, true)
			rename(t, sampleIssuer)
			want(t, file, false, false)
		},
		"twice, so that the inode may be the same": func(t *testing.T, file *IssuersFile) {
			if first, err := originOf("issuers.toml"); err != nil || first.born.Unix() == 0 {
				t.Skip("the file system keeps no time of birth")
			}
			rename(t, whole)
			rename(t, sampleIssuer)
			want(t, file, false, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			rename(t, whole)
			file := start(t)
			want(t, file, true, false)
			time.Sleep(50 * time.Millisecond) // Times of birth are coarse.
			change(t, file)
		})
	}
}
