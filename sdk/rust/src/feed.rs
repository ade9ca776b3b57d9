use std::time::Duration;
use std::{ptr, slice};

use crate::error::{Result, ask};
use crate::handle::{Handle, millis};
use crate::{Entry, ffi};

/// A reader of the feed. It reads only a few pages ahead of you.
#[derive(Debug)]
pub struct Feed(pub(crate) Handle);

impl Feed {
    /// Waits for the next page. After an error the feed has ended.
    pub fn page(&self) -> Result<Page> {
        self.page_timeout(Duration::MAX)
    }

    /// Waits for at most `timeout`. The error is then [`Timeout`](crate::ErrorKind::Timeout), and you may ask again.
    pub fn page_timeout(&self, timeout: Duration) -> Result<Page> {
        ask(ptr::null_mut(), |page, error| ffi::tw_feed_next(self.0.id, millis(timeout), page, error)).map(Page)
    }
}

/// Verified calls, in order. One of an account or a topic may have none.
#[derive(Debug)]
pub struct Page(*mut ffi::Page);

// SAFETY: the page owns its memory, which nothing changes.
unsafe impl Send for Page {}
// SAFETY: as above.
unsafe impl Sync for Page {}

/// One position of the feed, with its call.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Item<'a> {
    /// The position.
    pub entry: Entry,
    /// The key that signed the call.
    pub account: [u8; 32],
    /// The call's nonce.
    pub nonce: u64,
    /// What the call says.
    pub payload: &'a [u8],
}

impl Page {
    /// Gives its calls.
    pub fn items(&self) -> impl ExactSizeIterator<Item = Item<'_>> {
        // SAFETY: the items and their payloads lie in the page's allocation, even if they are empty.
        unsafe {
            slice::from_raw_parts((*self.0).items, (*self.0).count).iter().map(|item| Item {
                entry: item.entry,
                account: item.account,
                nonce: item.nonce,
                payload: slice::from_raw_parts(item.payload, item.payload_size),
            })
        }
    }

    /// Gives the position to resume from.
    pub fn next(&self) -> u64 {
        // SAFETY: the page lives until it is dropped.
        unsafe { (*self.0).next }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        // SAFETY: the page came from calloc, and nothing borrows from it now.
        unsafe { ffi::free(self.0.cast()) }
    }
}
