use std::ffi::{CStr, c_char, c_int};
use std::ptr;

use crate::error::{Result, ask, c_text};
use crate::ffi;

/// A verified, final position.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Entry {
    /// The place in the feed.
    pub position: u64,
    /// Calls of one batch were too close to tell apart.
    pub batch: u64,
    /// The agreed Unix time.
    pub time_ms: i64,
    /// The call's ID.
    pub id: [u8; 32],
    /// Set only by a ticket's wait: too many operators did not get the call from you in time, so the position may not be fair.
    pub reached_too_few: bool,
}

/// Proves a position to anyone who has the genesis.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Receipt {
    /// What it proves.
    pub entry: Entry,
    /// The proof, as `tidewater verify` reads it.
    pub json: String,
}

impl Receipt {
    /// Checks a saved receipt with no network.
    pub fn verify(genesis: &str, json: &str) -> Result<Receipt> {
        let (genesis, text) = (c_text("the genesis", genesis)?, c_text("the receipt", json)?);
        // SAFETY: both texts end with a zero byte.
        let entry = ask(Entry::default(), |entry, error| unsafe { ffi::tw_verify_receipt(genesis.as_ptr(), text.as_ptr(), entry, error) })?;
        Ok(Receipt { entry, json: json.to_owned() })
    }
}

/// Calls `tw_receipt` or `tw_await`, and takes over the text that it allocates.
pub(crate) fn take_json(function: impl FnOnce(&mut *mut c_char, &mut ffi::Error) -> c_int) -> Result<String> {
    let text = ask(ptr::null_mut(), function)?;
    // SAFETY: on success those functions give a text from malloc, which is ours to free.
    unsafe {
        let json = CStr::from_ptr(text).to_string_lossy().into_owned();
        ffi::free(text.cast());
        Ok(json)
    }
}
