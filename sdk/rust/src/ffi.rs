//! The declarations of `tidewater.h`. Each of its handles is a struct of one `uint64_t`.

use std::ffi::{c_char, c_int, c_void};

use crate::Entry;

#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Id(pub u64);

#[repr(C)]
pub struct Error {
    pub code: [u8; 32],
    pub message: [u8; 480],
}

#[repr(C)]
pub struct Call {
    pub key: Id,
    pub payload: *const u8,
    pub payload_size: usize,
    pub nonce: u64,
}

#[repr(C)]
pub struct Item {
    pub entry: Entry,
    pub account: [u8; 32],
    pub nonce: u64,
    pub payload: *const u8,
    pub payload_size: usize,
}

#[repr(C)]
pub struct Page {
    pub items: *const Item,
    pub count: usize,
    pub next: u64,
}

type Hash = [u8; 32];
type Text = *const c_char;

// A function is `safe` if its types rule out every pointer that the library could misuse.
unsafe extern "C" {
    pub fn free(memory: *mut c_void);
    pub safe fn tw_free(id: u64);
    pub safe fn tw_key_generate(key: &mut Id, error: &mut Error) -> c_int;
    pub safe fn tw_key_from_seed(seed: &Hash, key: &mut Id, error: &mut Error) -> c_int;
    pub fn tw_key_from_pem(text: Text, key: &mut Id, error: &mut Error) -> c_int;
    pub safe fn tw_key_account(key: Id, account: &mut Hash, error: &mut Error) -> c_int;
    pub fn tw_connect(genesis: Text, relays: *const Text, relay_count: usize, timeout_ms: i64, client: &mut Id, error: &mut Error) -> c_int;
    pub fn tw_carry(client: Id, pass: Text, error: &mut Error) -> c_int;
    pub safe fn tw_allowance(client: Id, rate: &mut f64, error: &mut Error) -> c_int;
    pub safe fn tw_stream_open(client: Id, lifetime_ms: u32, stream: &mut Id, error: &mut Error) -> c_int;
    pub fn tw_send(stream: Id, calls: *const Call, count: usize, ticket: &mut Id, error: &mut Error) -> c_int;
    pub fn tw_send_urgent(stream: Id, after: Id, calls: *const Call, count: usize, ticket: &mut Id, error: &mut Error) -> c_int;
    pub fn tw_ticket_nonces(ticket: Id, nonces: *mut u64, count: usize, error: &mut Error) -> c_int;
    pub fn tw_ticket_ids(ticket: Id, ids: *mut Hash, count: usize, error: &mut Error) -> c_int;
    pub fn tw_wait(ticket: Id, timeout_ms: i64, entries: *mut Entry, count: usize, error: &mut Error) -> c_int;
    pub safe fn tw_receipt(ticket: Id, index: usize, json: &mut *mut c_char, error: &mut Error) -> c_int;
    pub safe fn tw_await(client: Id, id: &Hash, timeout_ms: i64, entry: &mut Entry, json: &mut *mut c_char, error: &mut Error) -> c_int;
    pub fn tw_verify_receipt(genesis: Text, json: Text, entry: &mut Entry, error: &mut Error) -> c_int;
    pub safe fn tw_follow(client: Id, from: u64, feed: &mut Id, error: &mut Error) -> c_int;
    pub safe fn tw_select_account(client: Id, account: &Hash, from: u64, feed: &mut Id, error: &mut Error) -> c_int;
    pub safe fn tw_select_topic(client: Id, topic: u16, from: u64, feed: &mut Id, error: &mut Error) -> c_int;
    pub safe fn tw_feed_next(feed: Id, timeout_ms: i64, page: &mut *mut Page, error: &mut Error) -> c_int;
}
