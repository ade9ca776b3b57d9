/* The functions of tidewater.h. Each runs its twin in Go, with the caller's signals held back. */
#include "_cgo_export.h"
#include "signals.h"

#define IN_GO(call) \
	tw_hold_signals(); \
	tw_status status = go_##call; \
	tw_release_signals(); \
	return status

/* Go's runtime aborts on a pointer that is no address, which an empty array may have. */
#define ARRAY(first, count) ((count) ? (first) : NULL), (count)

/* Most linkers take this file from an archive first, and then Go's. Signals are then held only from here, since the release
 * would undo what the program's own constructors block. Elsewhere this file comes last, and only a priority gets before Go. */
static void hold_if_first(void);
CONSTRUCTOR static void (*own_place)(void) = hold_if_first;
extern void (*tw_after_go_starts)(void) __attribute__((weak, visibility("hidden"))); /* weak, or it would be linked before Go */

static bool is_first(void) { return (uintptr_t)&own_place < (uintptr_t)&tw_after_go_starts; }

static void hold_if_first(void) {
	if (is_first()) tw_hold_signals();
}

__attribute__((constructor(101))) static void hold_if_last(void) {
	if (!is_first()) tw_hold_signals();
}

void tw_free(uint64_t id) {
	tw_hold_signals();
	go_tw_free(id);
	tw_release_signals();
}

tw_status tw_key_generate(tw_key *key, tw_error *error) { IN_GO(tw_key_generate(key, error)); }

tw_status tw_key_from_seed(const tw_hash *seed, tw_key *key, tw_error *error) { IN_GO(tw_key_from_seed(seed, key, error)); }

tw_status tw_key_from_pem(const char *text, tw_key *key, tw_error *error) { IN_GO(tw_key_from_pem(text, key, error)); }

tw_status tw_key_account(tw_key key, tw_hash *account, tw_error *error) { IN_GO(tw_key_account(key, account, error)); }

tw_status tw_connect(const char *genesis, const char *const *relays, size_t relay_count, int64_t timeout_ms, tw_client *client, tw_error *error) {
	IN_GO(tw_connect(genesis, ARRAY(relays, relay_count), timeout_ms, client, error));
}

tw_status tw_carry(tw_client client, const char *pass, tw_error *error) { IN_GO(tw_carry(client, pass, error)); }

tw_status tw_allowance(tw_client client, double *rate, tw_error *error) { IN_GO(tw_allowance(client, rate, error)); }

tw_status tw_stream_open(tw_client client, uint32_t lifetime_ms, tw_stream *stream, tw_error *error) {
	IN_GO(tw_stream_open(client, lifetime_ms, stream, error));
}

tw_status tw_send(tw_stream stream, const tw_call *calls, size_t count, tw_ticket *ticket, tw_error *error) {
	IN_GO(tw_send(stream, ARRAY(calls, count), ticket, error));
}

tw_status tw_send_urgent(tw_stream stream, tw_ticket after, const tw_call *calls, size_t count, tw_ticket *ticket, tw_error *error) {
	IN_GO(tw_send_urgent(stream, after, ARRAY(calls, count), ticket, error));
}

tw_status tw_ticket_nonces(tw_ticket ticket, uint64_t *nonces, size_t count, tw_error *error) {
	IN_GO(tw_ticket_nonces(ticket, ARRAY(nonces, count), error));
}

tw_status tw_ticket_ids(tw_ticket ticket, tw_hash *ids, size_t count, tw_error *error) { IN_GO(tw_ticket_ids(ticket, ARRAY(ids, count), error)); }

tw_status tw_wait(tw_ticket ticket, int64_t timeout_ms, tw_entry *entries, size_t count, tw_error *error) {
	IN_GO(tw_wait(ticket, timeout_ms, ARRAY(entries, count), error));
}

tw_status tw_receipt(tw_ticket ticket, size_t index, char **json, tw_error *error) { IN_GO(tw_receipt(ticket, index, json, error)); }

tw_status tw_await(tw_client client, const tw_hash *id, int64_t timeout_ms, tw_entry *entry, char **json, tw_error *error) {
	IN_GO(tw_await(client, id, timeout_ms, entry, json, error));
}

tw_status tw_verify_receipt(const char *genesis, const char *json, tw_entry *entry, tw_error *error) {
	IN_GO(tw_verify_receipt(genesis, json, entry, error));
}

tw_status tw_follow(tw_client client, uint64_t from, tw_feed *feed, tw_error *error) { IN_GO(tw_follow(client, from, feed, error)); }

tw_status tw_select_account(tw_client client, const tw_hash *account, uint64_t from, tw_feed *feed, tw_error *error) {
	IN_GO(tw_select_account(client, account, from, feed, error));
}

tw_status tw_select_topic(tw_client client, uint16_t topic, uint64_t from, tw_feed *feed, tw_error *error) {
	IN_GO(tw_select_topic(client, topic, from, feed, error));
}

tw_status tw_feed_next(tw_feed feed, int64_t timeout_ms, tw_page **page, tw_error *error) { IN_GO(tw_feed_next(feed, timeout_ms, page, error)); }
