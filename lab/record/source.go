package record

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

const generatorFile = "generator.json"

// Source is where a folder can be read: its path, or the http:// address of a Handler.
type Source string

func (s Source) open(ctx context.Context, name string) (io.ReadCloser, error) {
	if !strings.HasPrefix(string(s), "http://") {
		return os.Open(filepath.Join(string(s), name))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(string(s), "/")+"/"+name, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, fs.ErrNotExist
	}
	return nil, fmt.Errorf("the server answered %s", response.Status)
}

// Generator reads the description of a generator's folder. It fails with fs.ErrNotExist until the generator is done.
func (s Source) Generator(ctx context.Context) (Generator, error) {
	var generator Generator
	file, err := s.open(ctx, generatorFile)
	if err == nil {
		defer file.Close()
		err = json.NewDecoder(io.LimitReader(file, maxItemBytes)).Decode(&generator)
	}
	if err != nil {
		return generator, fmt.Errorf("%s of %s: %w", generatorFile, s, err)
	}
	return generator, nil
}

// Save marks a generator's folder as finished.
func (g Generator) Save(folder string) error {
	data, err := json.MarshalIndent(g, "", " ")
	if err != nil {
		return err
	}
	path := filepath.Join(folder, generatorFile)
	if err := os.WriteFile(path+".part", data, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".part", path)
}

// Handler serves the files of a record folder for reading, and nothing else: no listing, subfolder or other file.
func Handler(folder string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{name}", func(w http.ResponseWriter, r *http.Request) {
		name := r.PathValue("name")
		if name != filepath.Base(name) || name != generatorFile && filepath.Ext(name) != ".bin" {
			http.NotFound(w, r)
			return
		}
		http.ServeFile(w, r, filepath.Join(folder, name))
	})
	return mux
}
