package executor

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"tidewater/executor/internal/flat"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// A snapshot file has the magic line, a section with the state, the cells of each table, and a section with what is kept.
// A section is a u32 length, that much JSON, and its CRC-32. The number in the line rises with each change of the format or of this
// package's rules. The state's hash is the SHA-256 of all before the last section, with the oldMagic as its line.
const snapshotMagic, oldMagic = "tidewater executor 2\n", "tidewater executor 1\n"

func newStateHash() hash.Hash {
	h := sha256.New()
	h.Write([]byte(oldMagic))
	return h
}

// kept is the part of a snapshot that may differ among copies.
type kept struct {
	Hash protocol.Hash `json:"hash"`
	// Logged is the size of the event log.
	Logged int64     `json:"logged"`
	Mail   mailState `json:"mail"`
	// Records are the grants and revocations since the snapshot before. Shelved is the sum of the shelf, once it has them.
	Records map[string][]byte `json:"records"`
	Shelved uint32            `json:"shelved"`

	OldRules *oldRules `json:"old_rules"`
	// RefusedRevocation says that a revocation may have found no room, since the venue took its name.
	RefusedRevocation bool `json:"refused_revocation"`
}

func writeSection(to io.Writer, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	section := append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...)
	_, err = to.Write(binary.BigEndian.AppendUint32(section, crc32.ChecksumIEEE(text)))
	return err
}

func readSection(from io.Reader, limit int64, into any) error {
	var size, sum uint32
	if err := binary.Read(from, binary.BigEndian, &size); err != nil {
		return err
	} else if int64(size) > limit {
		return ErrDamaged
	}
	text := make([]byte, size)
	if _, err := io.ReadFull(from, text); err != nil {
		return err
	}
	if err := binary.Read(from, binary.BigEndian, &sum); err != nil {
		return err
	} else if sum != crc32.ChecksumIEEE(text) {
		return ErrDamaged
	}
	return json.Unmarshal(text, into)
}

// uncached makes files that bypass the page cache, which would cost more processor time than the hash.
type uncached struct{ disk.FS }

func (u uncached) Create(name string) (disk.File, error) {
	file, err := u.FS.Create(name)
	if err == nil {
		file.BypassCache()
	}
	return file, err
}

// write makes a frozen state durable, and then moves its grants to the shelf.
func (x *Executor) write(s *state, k *kept) error {
	if err := x.mail.file.sync(); err != nil {
		return err
	}
	if err := x.config.files.SyncDir(x.config.Dir); err != nil { // the other files may be new
		return err
	}
	err := disk.Replace(uncached{x.config.files}, x.path(snapshotFile), func(to io.Writer) error {
		file, hash := bufio.NewWriterSize(to, 4<<20), newStateHash()
		hashed := io.MultiWriter(file, hash)
		if _, err := file.WriteString(snapshotMagic); err != nil {
			return err
		}
		if err := writeSection(hashed, s); err != nil {
			return err
		}
		for _, region := range x.store.Regions {
			if err := region.WriteFrozen(hashed); err != nil {
				return err
			}
		}
		hash.Sum(k.Hash[:0])
		return errors.Join(writeSection(file, k), file.Flush())
	})
	if err != nil {
		return err
	}
	if err := x.shelf.put(k.Records); err != nil {
		return fmt.Errorf("%s: %w", shelfFile, err)
	}
	return nil
}

// load reads the folder's snapshot, and reports whether it has one.
func (x *Executor) load() (found bool, err error) {
	file, err := x.config.files.Open(x.path(snapshotFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return false, err
	}
	if err = x.read(io.NewSectionReader(file, 0, size)); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = ErrDamaged
	}
	return true, err
}

func (x *Executor) read(file *io.SectionReader) error {
	hash, magic := newStateHash(), make([]byte, len(snapshotMagic))
	hashed := io.TeeReader(file, hash)
	if _, err := io.ReadFull(file, magic); err != nil {
		return err
	} else if x.saver.isOld = string(magic) == oldMagic; string(magic) != snapshotMagic && !x.saver.isOld {
		return fmt.Errorf("it begins with %q, so a later release wrote it, or %w", magic, ErrDamaged)
	}
	var saved state
	if err := readSection(hashed, file.Size(), &saved); err != nil {
		return err
	}
	if saved.Network != x.state.Network {
		return errors.New("it belongs to another network")
	} else if saved.Rules.Name != x.state.Rules.Name && !slices.Contains(x.state.Rules.FormerNames, saved.Rules.Name) {
		return fmt.Errorf("it belongs to the venue %q", saved.Rules.Name)
	}
	for _, table := range saved.Tables {
		if err := x.readTable(table, hashed, saved.Rules.Version != x.state.Rules.Version); err != nil {
			return err
		}
	}
	if err := readSection(file, file.Size(), &x.saver.kept); err != nil {
		return err
	} else if x.saver.kept.Hash != protocol.Hash(hash.Sum(nil)) {
		return ErrDamaged
	}
	x.state = saved
	x.store.Reindex()
	return nil
}

// readTable lets a new version drop a table.
func (x *Executor) readTable(table flat.Shape, from io.Reader, mayDrop bool) error {
	for _, region := range x.store.Regions {
		if region.Name == table.Name {
			return region.Load(table, from)
		}
	}
	if !mayDrop {
		return fmt.Errorf("it has the table %q, which the program has not declared: raise the Version to drop it", table.Name)
	}
	_, err := io.CopyN(io.Discard, from, int64(table.Cells)*int64(table.CellBytes))
	return err
}
