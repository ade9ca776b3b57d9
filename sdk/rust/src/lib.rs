//! Sends calls to a Tidewater network, and reads its feed. It wraps the Go client, which verifies everything against the genesis.
//! `docs/clients.md` says what each outcome proves.
//!
//! ```no_run
//! use std::time::Duration;
//! use tidewater::{Call, Client, Key};
//!
//! let client = Client::connect(&std::fs::read_to_string("localnet/genesis.json")?, Duration::from_secs(10))?;
//! let (key, stream) = (Key::generate()?, client.stream()?);
//! let order = stream.send(&[Call::new(&key, "buy 10 at 99")])?;
//! let cancel = stream.send_after(&order, &[Call::new(&key, &format!("cancel {}", order.nonces()[0]))])?;
//! println!("the cancel is at {}", cancel.wait()?[0].position);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! Every type can be shared among threads. Sending does not block, but waits do, so give them a thread in an async program.

mod client;
mod error;
mod feed;
mod ffi;
mod handle;
mod key;
mod receipt;
mod stream;

pub use client::Client;
pub use error::{Error, ErrorKind, Result};
pub use feed::{Feed, Item, Page};
pub use key::Key;
pub use receipt::{Entry, Receipt};
pub use stream::{Call, Stream, Ticket};
