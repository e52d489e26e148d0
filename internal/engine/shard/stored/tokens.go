package stored

import "github.com/edgechase/edgechase/internal/base/codec"

// Command kinds of ended tokens.
const (
	// EndTokens (TokensBody) lists the tokens whose locks have ended since the previous entry.
	EndTokens Kind = 70
	// SetEndedTokens (EndedTokensBody) occurs only in saved states.
	SetEndedTokens Kind = 71
)

// TokensBody is the body of EndTokens.
type TokensBody struct{ Tokens []uint64 }

// Code implements codec.Value. Each token is coded as its XOR with the previous one, which is usually short.
func (b *TokensBody) Code(c *codec.Codec) {
	var previous uint64
	codec.Count(c, &b.Tokens)
	for index := range b.Tokens {
		difference := b.Tokens[index] ^ previous
		codec.Int(c, &difference)
		previous ^= difference
		b.Tokens[index] = previous
	}
}

// TokenRange has the tokens from First through Last.
type TokenRange struct{ First, Last uint64 }

// Code implements codec.Value.
func (r *TokenRange) Code(c *codec.Codec) {
	codec.Int(c, &r.First)
	codec.Int(c, &r.Last)
}

// EndedTokensBody is the body of SetEndedTokens. Each list is sorted, and its ranges are disjoint.
type EndedTokensBody struct{ CurrentEpoch, EarlierEpochs []TokenRange }

// Code implements codec.Value.
func (b *EndedTokensBody) Code(c *codec.Codec) {
	codec.Slice(c, &b.CurrentEpoch, codec.Struct)
	codec.Slice(c, &b.EarlierEpochs, codec.Struct)
}
