package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"tidewater/internal/door/section"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// maxSignedSection is more than the JSON of a section takes, with the votes of the largest committee.
const maxSignedSection = 16 << 10

// Sections returns the nodes as sources of signed sections. relays says that they are not simply the operators.
func (n *Nodes) Sections(relays bool) section.Nodes {
	return section.Nodes{URLs: n.urls, Ask: n.signedSection, Relays: relays}
}

func (n *Nodes) signedSection(ctx context.Context, node string, r archive.Range, hops int) (*protocol.SignedSection, error) {
	response, err := get(ctx, &n.sections, strings.TrimSuffix(node, "/")+protocol.SectionCall(r.From, r.To, hops))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		protocol.SignedSection
		Error *protocol.Error `json:"error"`
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxSignedSection))
	switch err = errors.Join(err, json.Unmarshal(text, &answer)); {
	case answer.Error != nil && answer.Error.Code == protocol.CodeMalformed:
		err = protocol.Errorf(protocol.CodeNotEnabled, "it knows no such call, as release 0.6.0 does not")
	case answer.Error != nil:
		err = answer.Error
	case err == nil:
		return &answer.SignedSection, nil
	}
	return nil, fmt.Errorf("%s: %.200w", response.Request.URL.Host, err)
}
