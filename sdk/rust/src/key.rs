use std::ffi::c_int;

use crate::error::{Result, ask, c_text};
use crate::{ffi, handle::Handle};

/// An account's Ed25519 key.
#[derive(Debug)]
pub struct Key {
    pub(crate) handle: Handle,
    account: [u8; 32],
}

impl Key {
    /// Makes a random key.
    pub fn generate() -> Result<Key> {
        Key::open(|id, error| ffi::tw_key_generate(id, error))
    }

    /// Makes the key that RFC 8032 derives from a seed.
    pub fn from_seed(seed: &[u8; 32]) -> Result<Key> {
        Key::open(|id, error| ffi::tw_key_from_seed(seed, id, error))
    }

    /// Reads the text of a file that `tidewater keygen` wrote.
    pub fn from_pem(text: &str) -> Result<Key> {
        let text = c_text("the key", text)?;
        // SAFETY: the text ends with a zero byte.
        Key::open(|id, error| unsafe { ffi::tw_key_from_pem(text.as_ptr(), id, error) })
    }

    /// Gives the public half.
    pub fn account(&self) -> [u8; 32] {
        self.account
    }

    fn open(function: impl FnOnce(&mut ffi::Id, &mut ffi::Error) -> c_int) -> Result<Key> {
        let handle = Handle::open(None, function)?;
        Ok(Key { account: ask([0; 32], |account, error| ffi::tw_key_account(handle.id, account, error))?, handle })
    }
}
