/* Sends calls to a Tidewater network and reads its feed. It wraps the Go client, and verifies everything against the genesis.
 * docs/clients.md says what each outcome proves.
 *
 * Any thread may call any function, on any handle. No function keeps a pointer that you pass, or calls you back.
 * Your signals are held back while a function works, but not while it waits, and the library's own threads take none. The
 * exceptions are SIGCHLD, SIGURG, SIGPROF and SIGRTMIN, which Go cannot block. Each call adds SA_ONSTACK to their handlers.
 * If you link the whole archive, as --whole-archive does, block your signals in main, and not in a constructor.
 * The library starts threads, so a child of fork() must not use it before exec().
 */
#ifndef TIDEWATER_H
#define TIDEWATER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef enum {
	TW_OK = 0,
	/* The calls never left, so you can safely place them again. */
	TW_NOT_SENT = 1,
	/* Operators have proved that the calls can get no position. You can safely place them again. */
	TW_NEVER = 2,
	/* The wait ended, but the calls may still be ordered. Do not place them again: wait again, or ask tw_await. */
	TW_UNKNOWN = 3,
	/* The feed had no new page in time. */
	TW_TIMEOUT = 4,
	/* An argument is wrong, so trying again cannot help. Nothing was sent. */
	TW_INVALID = 5,
	/* Anything else, such as nodes that cannot be reached, or a pruned position. Nothing was sent. */
	TW_FAILED = 6
} tw_status;

/* A function that does not return TW_OK fills this in, unless it is NULL. Both texts are UTF-8, and end with a zero byte. */
typedef struct {
	char code[32]; /* a name from docs/errors.md, or empty */
	char message[480];
} tw_error;

/* Handles. Pass the id of each to tw_free. One that is zero, freed or of another kind gives TW_INVALID.
 * Up to 4,194,304 can be open at once. */
typedef struct { uint64_t id; } tw_key;
typedef struct { uint64_t id; } tw_client;
typedef struct { uint64_t id; } tw_stream;
typedef struct { uint64_t id; } tw_ticket;
typedef struct { uint64_t id; } tw_feed;

/* Freeing a client closes it, which ends all waits on it. Freeing a ticket or a stream recalls no call. */
void tw_free(uint64_t id);

/* A call's ID, an account's public key or a key's seed. */
typedef struct { uint8_t bytes[32]; } tw_hash;

/* A timeout in milliseconds may be 0, to ask without waiting, or this. */
#define TW_FOREVER (-1)

/* Keys. tw_key_from_pem takes the text of a file that `tidewater keygen` wrote. */
tw_status tw_key_generate(tw_key *key, tw_error *error);
tw_status tw_key_from_seed(const tw_hash *seed, tw_key *key, tw_error *error);
tw_status tw_key_from_pem(const char *text, tw_key *key, tw_error *error);
tw_status tw_key_account(tw_key key, tw_hash *account, tw_error *error);

/* Keep one client for each process. genesis is the text of genesis.json. relays are the URLs of followers to use in place
 * of the operators. With none, each call goes to every operator, as a fair position needs.
 * With a timeout of 0 it connects in the background, and calls that you send meanwhile may reach too few operators. */
tw_status tw_connect(const char *genesis, const char *const *relays, size_t relay_count, int64_t timeout_ms, tw_client *client, tw_error *error);

/* Carries a pass, which a network with issuers asks for. pass is the text that `tidewater pass issue` printed.
 * To renew it, carry its successor at any time. */
tw_status tw_carry(tw_client client, const char *pass, tw_error *error);

/* Gives the calls a second that the nodes allow this client, or 0 if there is no limit. */
tw_status tw_allowance(tw_client client, double *rate, tw_error *error);

/* Keep one stream for each trader. No call takes a position before an earlier call of its stream.
 * A call expires after lifetime_ms, or after 2 s if that is 0. */
tw_status tw_stream_open(tw_client client, uint32_t lifetime_ms, tw_stream *stream, tw_error *error);

typedef struct {
	tw_key key;
	const void *payload;
	size_t payload_size;
	uint64_t nonce; /* 0 takes the default, which rises with each call */
} tw_call;

/* Sends calls after all earlier ones, and returns at once. They take consecutive positions or none, and must fit in one
 * bundle: 1,024 calls and 256 KiB. If it fails, none was sent. ticket may be NULL. */
tw_status tw_send(tw_stream stream, const tw_call *calls, size_t count, tw_ticket *ticket, tw_error *error);

/* tw_send for cancels. The calls leave at once, even in an overload, and are not part of the stream's order.
 * They come after the calls of the ticket `after`, whose id may be 0 if that order already has its position. */
tw_status tw_send_urgent(tw_stream stream, tw_ticket after, const tw_call *calls, size_t count, tw_ticket *ticket, tw_error *error);

/* In these, count is the number of the ticket's calls, and the array has room for that many.
 * An ID depends on the whole bundle, so tw_ticket_ids sends calls that are still gathering. So does a tw_wait that times out. */
tw_status tw_ticket_nonces(tw_ticket ticket, uint64_t *nonces, size_t count, tw_error *error);
tw_status tw_ticket_ids(tw_ticket ticket, tw_hash *ids, size_t count, tw_error *error);

/* A verified, final position. */
typedef struct {
	uint64_t position;
	uint64_t batch;
	int64_t time_ms; /* the agreed Unix time */
	tw_hash id;
	/* Set only by tw_wait: too many operators did not get the call from you in time, so the position may not be fair. */
	bool reached_too_few;
} tw_entry;

/* Waits for the one outcome of a ticket's calls. A timeout gives TW_UNKNOWN, and recalls nothing. */
tw_status tw_wait(tw_ticket ticket, int64_t timeout_ms, tw_entry *entries, size_t count, tw_error *error);

/* Gives the receipt of one call of an ordered ticket, as the JSON that `tidewater verify` reads. Pass it to free(). */
tw_status tw_receipt(tw_ticket ticket, size_t index, char **json, tw_error *error);

/* Waits for the outcome of any ID, whoever sent it. Unless json is NULL, it gets the receipt as from tw_receipt.
 * After a timeout the client goes on looking, for up to 16,384 IDs, so you can poll. */
tw_status tw_await(tw_client client, const tw_hash *id, int64_t timeout_ms, tw_entry *entry, char **json, tw_error *error);

/* Checks a saved receipt with no network. */
tw_status tw_verify_receipt(const char *genesis, const char *json, tw_entry *entry, tw_error *error);

typedef struct {
	tw_entry entry;
	tw_hash account;
	uint64_t nonce;
	const uint8_t *payload;
	size_t payload_size;
} tw_item;

/* Verified calls of the feed. Pass the page to free(), which frees its items and payloads too. */
typedef struct {
	const tw_item *items;
	size_t count;
	uint64_t next; /* the position to resume from */
} tw_page;

/* Reads every position from one on, with no gap or repeat, through failures and outages. It reads only a few pages ahead of you. */
tw_status tw_follow(tw_client client, uint64_t from, tw_feed *feed, tw_error *error);

/* These read only the calls of one account, or those whose payloads begin with a topic's two bytes, big-endian.
 * They prove that none is missing. The client's relays must be followers. A page may have no items, and only move next. */
tw_status tw_select_account(tw_client client, const tw_hash *account, uint64_t from, tw_feed *feed, tw_error *error);
tw_status tw_select_topic(tw_client client, uint16_t topic, uint64_t from, tw_feed *feed, tw_error *error);

/* Gives the next page. After TW_TIMEOUT, ask again. After TW_FAILED, the feed has ended. */
tw_status tw_feed_next(tw_feed feed, int64_t timeout_ms, tw_page **page, tw_error *error);

#ifdef __cplusplus
}
#endif
#endif
